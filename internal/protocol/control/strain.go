package control

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A process is strained while it has had strainedStalls stalls in the last strainMemory. One or two may be pauses.
	strainedStalls, strainMemory = 3, 20 * time.Second
	// The strain ends once it has run for wellAfter with none.
	wellAfter = 5 * time.Second
	// Until then it asks to be waited for patienceFactor times the least of those longest stalls, up to mostPatience.
	patienceFactor, mostPatience = 4, 3 * time.Second
)

// strain knows whether this process is short of CPU. Its death and return would give most shards a new epoch,
// and the work of that would get it, or the next node, declared down again.
type strain struct {
	tickedAt time.Duration
	stalls   []stall       // the longest first
	allowed  time.Duration // the most patience that any process gets, as the last leader had it
}

type stall struct{ at, length time.Duration }

func (s *strain) tick(now time.Duration) {
	gap := now - cmp.Or(s.tickedAt, now)
	s.tickedAt = now
	s.stalls = slices.DeleteFunc(s.stalls, func(old stall) bool { return now-old.at >= strainMemory })
	if gap > ownStall {
		s.stalls = append(s.stalls, stall{now, gap})
		slices.SortStableFunc(s.stalls, func(a, b stall) int { return cmp.Compare(b.length, a.length) })
	}
}

// patience is how much longer than a well process this one may be silent.
func (s *strain) patience() time.Duration { return min(s.asks(), s.allowed) }

func (s *strain) asks() time.Duration {
	recent := func(st stall) bool { return s.tickedAt-st.at < wellAfter }
	if len(s.stalls) < strainedStalls || !slices.ContainsFunc(s.stalls, recent) {
		return 0
	}
	return min(patienceFactor*s.stalls[strainedStalls-1].length, mostPatience)
}

// allowPatience grants no more than two processes ask for. One that is late alone is a single failure,
// which may hold keys up for only a second, and the others can afford the work of its death.
func (l *leader) allowPatience() {
	var most, second time.Duration
	for _, p := range l.peers {
		if p.answered != 0 && l.now-p.answered < strainMemory {
			most, second = max(most, p.patience), max(second, min(most, p.patience))
		}
	}
	if l.now-l.elected < mostPatience { // it may not have heard them yet
		second = max(second, l.strain.allowed)
	}
	l.strain.allowed = second
}

// votersPatience is the most that any voter gets.
func (l *leader) votersPatience() (most time.Duration) {
	for _, v := range l.state.Voters {
		if p := l.peers[v.Node]; p != nil {
			most = max(most, p.patience)
		}
	}
	return min(most, l.strain.allowed)
}
