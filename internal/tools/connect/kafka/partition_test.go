package kafka

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestARewindIsABreakOnlyIfTheLogHasChanged(t *testing.T) {
	for _, epoch := range []int32{0, 1} {
		p, done := resume(0, new("{}")), make(chan struct{})
		close(done)
		p.sent(done, &kgo.Record{Offset: 9})
		earlier := &kgo.Record{Offset: 8}
		if cause, _ := p.findBreak(&kgo.FetchPartition{Records: []*kgo.Record{earlier}}, shape{}); cause != "" || p.diverges(earlier) || !p.rereading {
			t.Fatalf("a rewind was judged too soon: %q", cause)
		}
		p.sent(done, earlier)
		if acked, _, _ := p.progress(); acked.Offset != 10 {
			t.Errorf("the offset went back to %d, which would hide the rewind from the next reader", acked.Offset)
		}
		if got := p.diverges(&kgo.Record{Offset: 9, LeaderEpoch: epoch}); got != (epoch == 1) || p.rereading {
			t.Errorf("with a record of epoch %d in the place of one of epoch 0, diverges gave %v", epoch, got)
		}
	}
}

func TestAStalledBatchHoldsTheOffsetButNotMemory(t *testing.T) {
	p, stalled, done := resume(0, nil), make(chan struct{}), make(chan struct{})
	close(done)
	p.sent(done, &kgo.Record{Offset: 0})
	p.sent(stalled, &kgo.Record{Offset: 1})
	for offset := int64(2); offset < 1000; offset++ {
		p.sent(done, &kgo.Record{Offset: offset})
	}
	if acked, _, _ := p.progress(); acked.Offset != 1 || len(p.marks) != 2 {
		t.Errorf("it stands at %d, with %d marks", acked.Offset, len(p.marks))
	}
	close(stalled)
	if acked, _, _ := p.progress(); acked.Offset != 1000 {
		t.Errorf("it stands at %d", acked.Offset)
	}
}
