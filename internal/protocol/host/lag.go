package host

import "math"

const (
	// A host weighs 1, and 2 to the power of weightDoublings if others only wait for it.
	// It never weighs under minWeight, since one dead sender makes events wait at every host.
	weightDoublings, minWeight = 3, 0.5
	// A host's lag counts by half if one of its events in awaitedShare was waited for.
	awaitedShare = 16
)

// lag is how far a host's senders are behind those of other hosts. No sender says how old an event is, but one that
// comes late finds others waiting for it, and one that comes early must wait. Equal shares of an overloaded
// cluster would leave the whole backlog at the busiest hosts, until those waits ran out. See journal/overload.md.
type lag struct {
	behind float64 // from -1 if its events only wait, to 1 if they are only waited for
	// These count events since behind last changed.
	folded, early, released int
}

// noteFolded learns from the events of a new commit.
func (h *Host) noteFolded(s *resident) {
	a := &h.limiter.lag
	for i := range s.events[:s.folded] {
		if w := &s.events[i]; w.batch.Sink != nil {
			a.folded, a.early, a.released = a.folded+1, a.early+max(0, w.moreWaiting), a.released+max(0, -w.moreWaiting)
			if w.batch.sender != nil {
				w.batch.sender.noteFolded(s, w.moreWaiting, h.env.Now)
			}
		}
	}
}

// endRound returns the host's weight.
func (a *lag) endRound() float64 {
	if a.folded >= awaitedShare {
		behind := float64(a.released-a.early) / float64(a.released+a.early+a.folded/awaitedShare)
		*a = lag{behind: (3*a.behind + behind) / 4}
	}
	return max(minWeight, math.Exp2(weightDoublings*a.behind))
}
