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

func (gs *groups) of(source string, now time.Duration) *group {
	process, _, _ := strings.Cut(source, "#") // whatever its generation
	hash := maphash.String(hashSeed, process)
	g := gs.bySource[hash]
	if g == nil {
		g = &group{at: now}
		gs.bySource[hash] = g
	}
	return g.whole(now)
}

// isModest counts a new batch, and reports whether its group is.
func (gs *groups) isModest(b *batch, calm bool) bool {
	if gs.bySource == nil || len(gs.bySource) >= maxSources || calm && b.since-gs.since >= groupsLast {
		*gs = groups{bySource: map[uint64]*group{}, largest: &group{}, since: b.since}
	}
	now, source := b.since, b.Events[0].Source
	g := gs.of(source, now)
	join := func(other string) {
		if other == source {
			return
		}
		if o := gs.of(other, now); o != g {
			o.events, g.into, g = o.events+g.events, o, o
		}
	}
	for i := range min(len(b.Events), edgeSamples) {
		e := &b.Events[i]
		if join(e.Source); len(e.After) > 0 {
			join(e.After[0].Source)
		}
	}
	if g.events += float64(len(b.Events)); g.events >= gs.largest.whole(now).events {
		gs.largest = g
	}
	return modestShare*g.events < gs.largest.whole(now).events
}
