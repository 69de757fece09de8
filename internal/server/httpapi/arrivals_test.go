package httpapi

import (
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

func TestEventsThatGoBackUnsubmittedAreNotedAsWaiting(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) { s.Ready, s.Why = false, "it gets no answer" })
	h.contains(h.post(line("A", "paid"), 503), "not_ready")
	h.change(func(s *Standing) { s.Ready, s.Rules = true, nil })
	h.post(line("refused for good", "paid"), 400)
	h.locked(func() { h.confirm = func() error { return request.ErrUnavailable } })
	h.post(line("B", "paid"), 503)
	h.locked(func() {
		if !slices.Equal(h.noted, []string{"A", "B"}) {
			t.Errorf("the waiting keys are %q", h.noted)
		}
	})
}

func TestABodysAgeIncludesItsWaitForTheRules(t *testing.T) {
	h := start(t)
	const wait = 100 * time.Millisecond
	rules := h.Standing().Rules
	h.change(func(s *Standing) { s.Rules = nil })
	h.locked(func() {
		h.slow, h.confirm = wait, func() error { h.change(func(s *Standing) { s.Rules = rules }); return nil }
	})
	h.post(line("A", "paid"), 200)
	h.locked(func() {
		if h.age < wait {
			t.Errorf("its age is %v", h.age)
		}
	})
}

func TestANodeThatIsAloneRefusesABodyAtOnceAndKeepsItsEvents(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) { s.Ready, s.Alone, s.Why = false, true, "it gets no answer" })
	h.contains(h.post(line("A", "stall"), 503), "not_ready")
	if h.waiting() != 1 {
		t.Error("the core does not have the event")
	}
	h.release()
}
