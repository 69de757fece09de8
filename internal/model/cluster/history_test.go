package cluster

import (
	"testing"
	"time"
)

func TestAResetLapsesOnlyByARetentionThatIsKnown(t *testing.T) {
	v := &View{Shards: []Shard{{Resets: 1, ResetAt: time.Minute}}}
	if at := v.LapsedReset(time.Hour); at != 0 {
		t.Errorf("in a view of format 1, the reset at %v has lapsed", at)
	}
	v.Timeouts = Timeouts{Retain: time.Minute, RetainIdle: time.Minute}
	if at := v.LapsedReset(time.Hour); at != time.Minute {
		t.Errorf("past the retention, the last reset that has lapsed is at %v", at)
	}
}

func TestTheLongestRetentionDoesNotWrapTheMarkingAround(t *testing.T) {
	v := &View{Shards: []Shard{{Resets: 1, ResetAt: 100 * time.Hour}}}
	v.Timeouts = Timeouts{Retain: time.Minute, RetainIdle: 2562047 * time.Hour}
	for _, now := range []time.Duration{time.Hour, 1000 * time.Hour} {
		if !v.MarksNewKeys(&v.Shards[0], now) || v.LapsedReset(now) != 0 {
			t.Errorf("at %v, the marking has ended", now)
		}
	}
}
