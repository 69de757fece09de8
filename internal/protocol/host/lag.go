package host

import "time"

const (
	// A sender weighs 1, and the square of the weightSteps that other events wait for its own.
	// So one that needs a hundred times the share of another is only 5 s behind it.
	weightStep = 500 * time.Millisecond
	maxLag     = 64 * weightStep
	// What a sender weighs beyond 1 halves in so many rounds of the queue, unless more of its events turn out to be late.
	weightLasts = 10
	// A host weighs 1, and the square of its lag in hostSteps. All hosts are a little behind in an overload, and that must not slow every commit.
	hostStep = 3 * time.Second
	// A host's lag counts in full if one of its events in awaitedShare was waited for.
	awaitedShare = 16
)

// lag is how far a host's senders are behind those of other hosts. No sender says how old an event is,
// but one that comes late finds others waiting for it. Equal shares of an overloaded cluster would leave
// the whole backlog with the busiest senders, until those waits ran out. See journal/overload.md.
type lag struct {
	behind time.Duration
	// These count since behind last changed.
	acked   int
	awaited timings
}

func weightOf(behind, step time.Duration) float64 {
	steps := float64(behind) / float64(step)
	return 1 + steps*steps
}

// noteLag learns from an event that is being acknowledged.
func (h *Host) noteLag(w *waiting) {
	a, awaited := &h.limiter.lag, min(w.awaited, maxLag)
	a.acked++
	if awaited == 0 {
		return
	}
	a.awaited.add(awaited)
	if s := w.batch.sender; s != nil {
		s.weight = max(s.weight, weightOf(awaited, weightStep))
	}
}

// endRound returns the host's weight.
func (a *lag) endRound() float64 {
	if a.acked >= awaitedShare {
		mean := a.awaited.total / time.Duration(max(a.awaited.count, a.acked/awaitedShare))
		*a = lag{behind: (3*a.behind + mean) / 4}
	}
	return weightOf(a.behind, hostStep)
}
