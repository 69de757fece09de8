package replay

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// cutStart is how much later than recorded all of a span's times may be, if its start was cut to the millisecond.
// OpenTelemetry's JavaScript SDK does that, and adds exact durations. A clock with longer ticks
// needs no more, since two of its times are either equal or at least that far apart.
const cutStart = time.Millisecond

// findCutStarts sets the slack of all spans of each process in which most start or end on a whole millisecond.
// Where a program gives JavaScript's SDK a span's start, it is the end that is cut, or the start less a moment.
func findCutStarts(nodes []*spanNode) {
	whole := map[string]int{}
	for _, n := range nodes {
		switch {
		case n.start.IsZero():
		case isWhole(n.start, cutStart), !n.end.IsZero() && isWhole(n.end, cutStart):
			whole[n.process]++
		case !n.end.Equal(n.start): // an end that was cut to before the start is moved up to it
			whole[n.process]--
		}
	}
	for _, n := range nodes {
		if whole[n.process] > 0 {
			n.slack = cutStart
		}
	}
}

func isWhole(at time.Time, unit time.Duration) bool { return at.Truncate(unit).Equal(at) }

// tick is how far the span's duration may be off, because its end was cut too.
func (s *span) tick() time.Duration {
	for _, unit := range []time.Duration{time.Second, time.Millisecond} {
		if s.slack > 0 && isWhole(s.end, unit) && (unit == cutStart || isWhole(s.start, unit)) {
			return unit
		}
	}
	return 0
}

// latest is the last time at which the point can have happened.
func (p *point) latest() time.Time { return p.at.Add(p.span.slack) }

// mayPrecede reports whether p can have happened no later than a point of another span in its process.
func (p *point) mayPrecede(other *point) bool {
	return p.at.Before(other.latest()) || p.at.Equal(other.at)
}

// interval is a child in the same process, or a mark, which is first and last at once.
type interval struct{ first, last *point }

func (s interval) isMark() bool { return s.first == s.last }

// precedes reports whether s surely ended before an interval that is sorted after it began. The marks of a span share its slack, and are listed in order.
func (s interval) precedes(next interval) bool {
	return s.isMark() && next.isMark() || s.first.at.Before(next.first.at) && !s.last.latest().After(next.first.at)
}

// orderByClock orders a span's marks and local children among themselves, and before its end.
func (g *spanGraph) orderByClock(n *spanNode, local []interval) {
	local = slices.DeleteFunc(local, func(s interval) bool { return s.first.at.IsZero() })
	endOf := func(s interval) time.Time { return cmp.Or(s.last, s.first).at }
	slices.SortStableFunc(local, func(a, b interval) int { return cmp.Or(a.first.at.Compare(b.first.at), endOf(a).Compare(endOf(b))) })
	var open []interval // those so far that the next to start might directly follow
	for _, next := range local {
		var latest *interval // of those that ended, the last to start
		for _, s := range open {
			if s.precedes(next) {
				next.first.follow(s.last)
				latest = &s
			}
		}
		if latest != nil {
			open = slices.DeleteFunc(open, func(s interval) bool { return s.last.latest().Before(latest.first.at) })
		}
		if next.last != nil {
			open = append(open, next)
			g.orderEnd(n, next)
		}
	}
	g.weighCloseCalls(local)
}

// orderEnd puts a span's end after a mark or a child that ended within it. One that ended in the same tick did, as far as the record goes.
func (g *spanGraph) orderEnd(n *spanNode, s interval) {
	switch {
	case n.last == nil:
	case !s.last.latest().After(n.end), s.last.at.Equal(n.end) && !g.strict, s.isMark() && s.last.at.Before(n.end):
		n.last.follow(s.last)
	case !s.isMark() && s.last.mayPrecede(n.last):
		g.followIfAwaited(n.last, s.last)
	}
}

// weighCloseCalls finds the intervals that may or may not have begun after another had ended.
func (g *spanGraph) weighCloseCalls(local []interval) {
	ended := slices.DeleteFunc(slices.Clone(local), func(s interval) bool { return s.last == nil })
	slices.SortStableFunc(ended, func(a, b interval) int { return a.last.at.Compare(b.last.at) })
	for _, next := range local {
		from := sort.Search(len(ended), func(i int) bool { return !ended[i].last.at.Add(cutStart).Before(next.first.at) })
		for _, s := range ended[from:] {
			switch {
			case s == next, s.precedes(next):
			case !s.last.mayPrecede(next.first):
			case next.last != nil && next.last.mayPrecede(s.first):
				next.first.unsure = true
			default:
				g.followIfAwaited(next.first, s.last)
			}
			if next.first.unsure || s.last.at.After(next.first.latest()) {
				break
			}
		}
	}
}

// followIfAwaited is for two points that are too close for their clock to show whether the earlier one came first.
func (g *spanGraph) followIfAwaited(p, earlier *point) {
	if g.Awaited {
		p.follow(earlier)
	} else {
		p.unsure = true
	}
}
