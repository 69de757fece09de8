package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

func TestVerdictsWaitForNoCompanyOnBusyNodes(t *testing.T) {
	const delay = 100 * time.Microsecond
	s := newStage(t, 7, 1)
	s.Net.Delay, s.Net.Jitter, s.SyncTime = delay, 0, 0
	reader := s.NewReader(verdict.AllOutcomes, true)
	reader.Connect(s.others[2])
	for i := range 2000 { // these make every node busy
		s.After(time.Duration(i)*2*delay, func() {
			for _, n := range s.Nodes {
				s.submit(n, ev(fmt.Sprint("other", n.Name, i), "x", "other", 1))
			}
		})
	}
	s.Run(100 * ms)

	var ackedAt, heardAt, acking time.Duration
	reader.OnVerdict = func(verdict.Verdict) { heardAt = s.Now }
	const keys = 10
	for i := range keys {
		key, began := fmt.Sprint(i), s.Now
		s.others[0].Submit(ev(key, "a", "first", 1), func(request.Result) { ackedAt = s.Now })
		s.Run(10 * ms)
		acking += ackedAt - began

		began = s.Now
		s.submit(s.others[1], ev(key, "c", "second", 1, event.ID{Source: "first", Seq: 1}))
		s.Run(10*ms + delay/3)
		const crossings = 6 // the request, the grant, the commit, the entry, its answer and the page
		if took := heardAt - began; took != crossings*delay {
			t.Errorf("the verdict on %s took %v", key, took)
		}
	}
	if mean := acking / keys; mean < 8*delay {
		t.Errorf("other events took only %v, so their frames did not gather", mean)
	}
}
