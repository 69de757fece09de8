package shard

import "time"

const (
	// leastFires and mostFires bound a node's window.
	leastFires, mostFires = 48, 2048
	// promptCommit is so quick that no flood need slow down for it.
	promptCommit = 3 * time.Millisecond
	// Commits may take as long again for each pressingAfter that deadlines are late, up to mostUrgency times. So no load puts them off for long.
	pressingAfter, mostUrgency = time.Second, 1000
)

// fireWindow bounds the timers that have fired and are not committed, since other keys' entries queue behind those on three machines.
// It grows while commits stay about as quick as they were, so a flood takes the room that live traffic leaves.
// See journal/deadlines-that-yield.md.
type fireWindow struct {
	size       int
	calm       time.Duration // a little more than a commit took before the flood
	measuredAt time.Duration
	filled     bool // since it was last adjusted
}

// measure is due before a flood, which is only the deadlines that have fallen due by then.
// A steady stream of them never pauses, and would otherwise yield for good once commits have slowed down for another reason.
func (w *fireWindow) measure(usualWait, now time.Duration) { w.calm, w.measuredAt = usualWait/2, now }

// allowed is how long the commit of a deadline that is so late may take.
func (w *fireWindow) allowed(late time.Duration) time.Duration {
	urgency := min(float64(max(late, 0))/float64(pressingAfter), mostUrgency)
	return time.Duration(float64(max(w.calm, promptCommit)) * (1 + urgency))
}

// adjust is due about once in a commit's time.
func (w *fireWindow) adjust(slow bool) {
	if slow {
		w.size -= (w.size + 7) / 8
	} else if w.filled {
		w.size += (w.size + 3) / 4
	}
	w.filled = false
}

// timedCommit is the one deadline's entry by which the window will next be adjusted, if it has a home.
type timedCommit struct {
	home  *home
	index uint64
	due   time.Duration
}

// check adjusts the window once the entry is applied or overdue.
func (c *timedCommit) check(w *fireWindow, now time.Duration) {
	if slow := now > c.due; c.home != nil && (slow || c.home.replica.Applied() >= c.index) {
		w.adjust(slow)
		c.home = nil
	}
}
