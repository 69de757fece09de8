package host

import "time"

const (
	// A sender weighs 1, and 1 more for each weightStep that other events wait for its own.
	weightStep = 500 * time.Millisecond
	maxArrears = 31 * weightStep
	// A host's arrears count in full if one of its events in awaitedShare was waited for.
	awaitedShare = 16
)

// Laggard is a request.Sink that can favour a sender that has fallen behind others.
type Laggard interface {
	// Behind is called before the Done of an event that others had long waited for.
	// Its sender deserves weight times the share of one that is not behind.
	Behind(weight int)
}

// arrears is how far a host's senders are behind those of other hosts. No sender says how old an event is,
// but one that comes late finds others waiting for it. Equal shares of an overloaded cluster would leave
// the whole backlog with the busiest senders, until those waits ran out. See journal/overload.md.
type arrears struct {
	behind time.Duration
	// These count since behind last changed.
	acked   int
	awaited timings
}

func weightOf(behind time.Duration) float64 { return 1 + float64(behind)/float64(weightStep) }

// noteArrears learns from an event that is being acknowledged.
func (h *Host) noteArrears(w *waiting) {
	a, awaited := &h.window.arrears, min(w.awaited, maxArrears)
	if a.acked++; awaited > 0 {
		a.awaited.add(awaited)
	}
	if awaited >= weightStep {
		if l, ok := w.batch.Sink.(Laggard); ok {
			l.Behind(int(weightOf(awaited)))
		}
	}
}

// endRound returns the host's weight.
func (a *arrears) endRound() float64 {
	if a.acked >= awaitedShare {
		mean := a.awaited.total / time.Duration(max(a.awaited.count, a.acked/awaitedShare))
		*a = arrears{behind: (3*a.behind + mean) / 4}
	}
	return weightOf(a.behind)
}
