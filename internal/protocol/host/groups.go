package host

import (
	"hash/maphash"
	"math"
	"strings"
	"time"
)

const (
	// A group is modest while the largest has modestShare times its events, over about groupTime.
	modestShare, groupTime = 2, time.Second
	// Only so many of a batch's first events are looked at for their edges.
	edgeSamples = 8
	// Once a process has shown so many edges in a row that join nothing, its next are looked at only after sampleEvery.
	dullSamples, sampleEvery = 32, 500 * time.Millisecond
	// The groups are found anew after groupsLast, or past maxSources, which take about 2 MB.
	groupsLast, maxSources = 10 * time.Minute, 1 << 15
)

// groups divides a host's senders by who follows whom. A sender's verdicts wait for the slowest in its
// group, so only a whole group can be spared an overload. See journal/groups-of-senders.md.
type groups struct {
	bySource map[uint64]*group
	largest  *group
	since    time.Duration
}

type group struct {
	into   *group // once it has been merged
	events float64
	at     time.Duration
}

func (g *group) whole(now time.Duration) *group {
	for ; g.into != nil; g = g.into {
		if g.into.into != nil {
			g.into = g.into.into
		}
	}
	if g.at != now {
		g.events, g.at = g.events*math.Exp(float64(g.at-now)/float64(groupTime)), now
	}
	return g
}

// membership is what a sender knows of the group of the process that it last sent for.
type membership struct {
	process   uint64
	group     *group
	sampledAt time.Duration
	dull      int
}

func processOf(source string) uint64 {
	process, _, _ := strings.Cut(source, "#") // whatever its generation
	return maphash.String(hashSeed, process)
}

func (gs *groups) of(process uint64, now time.Duration) *group {
	g := gs.bySource[process]
	if g == nil {
		g = &group{at: now}
		gs.bySource[process] = g
	}
	return g.whole(now)
}

// isModest counts a new batch, and reports whether its group is.
func (gs *groups) isModest(b *batch, calm bool) bool {
	if gs.bySource == nil || len(gs.bySource) >= maxSources || calm && b.since-gs.since >= groupsLast {
		*gs = groups{bySource: map[uint64]*group{}, largest: &group{}, since: b.since}
	}
	now, m := b.since, &b.sender.membership
	if process := processOf(b.Events[0].Source); process != m.process || m.sampledAt <= gs.since {
		*m = membership{process: process, group: gs.of(process, now)}
	}
	if m.group = m.group.whole(now); m.dull < dullSamples || now-m.sampledAt >= sampleEvery {
		gs.sample(m, b)
	}
	g := m.group
	if g.events += float64(len(b.Events)); g.events >= gs.largest.whole(now).events {
		gs.largest = g
	}
	return modestShare*g.events < gs.largest.whole(now).events
}

// sample joins a process's group with those that a batch's first events follow.
func (gs *groups) sample(m *membership, b *batch) {
	join := func(source string) {
		if source == b.Events[0].Source {
			return
		}
		m.dull++
		if g, other := m.group, gs.of(processOf(source), b.since); other != g {
			other.events, g.into, m.group, m.dull = other.events+g.events, other, other, 0
		}
	}
	for i := range min(len(b.Events), edgeSamples) {
		e := &b.Events[i]
		if join(e.Source); len(e.After) > 0 {
			join(e.After[0].Source)
		}
	}
	m.sampledAt = b.since
}
