package replay

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	"rove.example/rove/internal/model/event"
)

// stamped is a logged event and its vector clock.
type stamped struct {
	line  int
	host  string
	clock map[string]uint64
	count uint64 // the host's own entry
}

// follows reports whether the clocks put a before s, or a is s.
func (s *stamped) follows(a *stamped) bool { return s.clock[a.host] >= a.count }

// timelines holds a set of events by host. After sort, each list is in its host's order.
type timelines map[string][]*stamped

func (t timelines) add(s *stamped) { t[s.host] = append(t[s.host], s) }

func (t timelines) sort() {
	for _, events := range t {
		slices.SortStableFunc(events, func(a, b *stamped) int { return cmp.Compare(a.count, b.count) })
	}
}

// keyTimelines holds the events of each key.
type keyTimelines map[string]timelines

func (k keyTimelines) add(key string, s *stamped) {
	if k[key] == nil {
		k[key] = timelines{}
	}
	k[key].add(s)
}

func (k keyTimelines) sort() {
	for _, t := range k {
		t.sort()
	}
}

// upTo is how many of a host's events have a count of at most the given one.
func (t timelines) upTo(host string, count uint64) int {
	events := t[host]
	return sort.Search(len(events), func(i int) bool { return events[i].count > count })
}

// news returns the event before s on its host, or nil, and for every other host
// the latest event that s follows and that one does not.
func (t timelines) news(s *stamped) (previous *stamped, latest []*stamped) {
	if n := t.upTo(s.host, s.count-1); n > 0 {
		previous = t[s.host][n-1]
	}
	for host, count := range s.clock {
		if host == s.host || previous != nil && previous.clock[host] >= count {
			continue
		}
		if n := t.upTo(host, count); n > 0 && (previous == nil || !previous.follows(t[host][n-1])) {
			latest = append(latest, t[host][n-1])
		}
	}
	slices.SortFunc(latest, func(a, b *stamped) int { return cmp.Compare(a.line, b.line) })
	return previous, latest
}

// place gives s its identity and direct predecessors within this set of events.
// A vector clock covers the whole past, so order that runs through events
// outside the set is kept.
func (t timelines) place(s *stamped) (id event.ID, after []event.ID) {
	idOf := func(s *stamped) event.ID { return event.ID{Source: s.host, Seq: uint64(t.upTo(s.host, s.count))} }
	_, latest := t.news(s)
	var direct []*stamped                       // those so far that no other follows
	for _, a := range slices.Backward(latest) { // later lines tend to imply earlier ones
		if !slices.ContainsFunc(direct, func(b *stamped) bool { return b.follows(a) }) {
			direct = append(slices.DeleteFunc(direct, a.follows), a)
		}
	}
	for _, a := range slices.Backward(direct) {
		after = append(after, idOf(a))
	}
	return idOf(s), after
}

// verifyUnique checks that no other event has the host and count of s.
func (t timelines) verifyUnique(s *stamped) error {
	if first := t[s.host][t.upTo(s.host, s.count-1)]; first != s {
		return fmt.Errorf("lines %d and %d are both event %d of host %q: if the file holds several runs, split them with --runs",
			first.line, s.line, s.count, s.host)
	}
	return nil
}

// orPartial ends a refusal of a log that lacks events.
const orPartial = "or pass --partial to judge the rest as if no rule could match what is missing"

// verifyPast checks that the log has every event that s follows. A rule might match one that is missing.
func (t timelines) verifyPast(s *stamped) error {
	var lacking []string
	for host, count := range s.clock {
		if events := t[host]; count > uint64(len(events)) || count > 0 && events[count-1].count != count {
			lacking = append(lacking, host)
		}
	}
	if len(lacking) == 0 {
		return nil
	}
	host := slices.Min(lacking)
	return fmt.Errorf("line %d comes after %d events of host %q, and the log has only %d of them: add the rest of that host's log, %s",
		s.line, s.clock[host], host, t.upTo(host, s.clock[host]), orPartial)
}

// verifyOrder checks that the clocks around s describe a partial order, which place relies on.
func (t timelines) verifyOrder(s *stamped) error {
	previous, before := t.news(s)
	if previous != nil {
		before = append(before, previous)
	}
	for _, a := range before {
		if a.follows(s) {
			return fmt.Errorf("the clocks on lines %d and %d each come after the other", a.line, s.line)
		}
		if !s.covers(a) {
			hosts := slices.Sorted(maps.Keys(a.clock))
			host := hosts[slices.IndexFunc(hosts, func(h string) bool { return a.clock[h] > s.clock[h] })]
			return fmt.Errorf("line %d comes after line %d, but its clock has %d for host %q where that one has %d",
				s.line, a.line, s.clock[host], host, a.clock[host])
		}
	}
	return nil
}

func (s *stamped) covers(a *stamped) bool {
	for host, count := range a.clock {
		if count > s.clock[host] {
			return false
		}
	}
	return true
}
