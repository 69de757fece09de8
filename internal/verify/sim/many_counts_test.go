package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

const manyRules, manyShards, manyKeys = 300, 1024, 3000

// stageOfManyCounts has one violation of each rule on each key.
func stageOfManyCounts(t *testing.T) *stage {
	t.Helper()
	s := newStage(t, 3, manyShards)
	text := strings.Builder{}
	text.WriteString("entity: " + Entity + "\nrules:\n")
	for i := range manyRules {
		fmt.Fprintf(&text, "  - {name: rule-%d, when: b, require: a}\n", i)
	}
	s.putRules(text.String())
	var events []event.Event
	for i := range manyKeys {
		events = append(events, ev(fmt.Sprint("k", i), "b", "s", 1))
	}
	s.ack(s.home, events...)
	return s
}

func (s *stage) wantManyCounts(got request.Survey) {
	s.t.Helper()
	if len(got.Counts) != manyRules || got.Missing != 0 {
		s.t.Fatalf("there are %d counts, and %d shards are missing", len(got.Counts), got.Missing)
	}
	for kind, n := range got.Counts {
		if n != manyKeys {
			s.t.Fatalf("%v has %d verdicts, not %d", kind, n, manyKeys)
		}
	}
}

func TestCountingManyRules(t *testing.T) {
	t.Parallel()
	s := stageOfManyCounts(t)
	all := request.Filter{Outcomes: verdict.AllOutcomes}

	bytes := 0
	s.Net.Dropped = func(_, _ *Node, message []byte) bool {
		if kindOf(message) == peerproto.KindSurveyed {
			bytes += len(message)
		}
		return false
	}
	s.wantManyCounts(s.survey(all, 0))
	if most := manyRules * manyShards; bytes > most {
		t.Errorf("the counts took %d bytes, which is over one for each rule and shard", bytes)
	}

	// The first answers come after the question has been sent again.
	release := s.holdKind(peerproto.KindSurveyed)
	s.After(400*time.Millisecond, release)
	s.wantManyCounts(s.survey(all, 0))

	got := s.survey(request.Filter{Entity: Entity, Outcomes: violations}, 1000)
	if s.wantManyCounts(got); len(got.Newest) != 1000 {
		t.Errorf("%d of the newest are listed", len(got.Newest))
	}
}
