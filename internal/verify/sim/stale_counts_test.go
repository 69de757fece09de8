package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

func TestADeposedHomeGivesNoCounts(t *testing.T) {
	t.Parallel()
	for name, ask := range map[string]func(*core.Core, func(request.Survey)){
		"verdicts": func(c *core.Core, done func(request.Survey)) { c.Calls().Survey(request.Filter{}, 0, done) },
		"monitors": func(c *core.Core, done func(request.Survey)) { c.Calls().Census(done) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 5, 1)
			s.home.Cut(true, true)
			s.await(5*time.Second, "another node is the home", func() bool { return s.homeNow() != s.home })
			s.ack(s.backup, ev("k", "c", "s", 1))
			var got *request.Survey
			s.home.Do(func(c *core.Core) { ask(c, func(survey request.Survey) { got = &survey }) })
			s.await(clientTimeout, "the survey ends", func() bool { return got != nil })
			if got.Missing != 1 {
				t.Errorf("the old home answered with %+v", *got)
			}
		})
	}
}
