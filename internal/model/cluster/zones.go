package cluster

import (
	"cmp"
	"iter"
	"slices"
	"time"
)

// minZones is how many zones it takes for a quorum to outlive any one. Fewer are ignored.
const minZones = 3

// Zones numbers, from 1, the named zones of the nodes that may hold shards and that count.
// Each other such node is a zone to itself, and has no entry. The result is nil if there are too few zones.
func (v *View) Zones(counts func(*Node) bool) map[NodeID]int {
	if !v.spansZones(counts) {
		return nil
	}
	zones, numbers := map[NodeID]int{}, map[string]int{}
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Holds && n.Zone != "" && counts(n) {
			numbers[n.Zone] = cmp.Or(numbers[n.Zone], len(numbers)+1)
			zones[n.ID] = numbers[n.Zone]
		}
	}
	return zones
}

// spansZones reports whether there are enough for that. It looks no further than it must.
// Nodes with no zone add up only if they have run side by side, since one that has followed another adds no machine.
func (v *View) spansZones(counts func(*Node) bool) bool {
	named, unnamed := make([]string, 0, minZones), 0
	var seenThrough NodeID // the highest id that was given while one of those still worked
	for i := range v.Nodes {
		switch n := &v.Nodes[i]; {
		case !n.Holds || !counts(n):
		case n.Zone == "":
			if unnamed == 0 || n.ID <= seenThrough {
				unnamed++
			}
			if seenThrough = max(seenThrough, n.DownAfter); n.State != Down || n.DownAfter == 0 {
				seenThrough = ^NodeID(0)
			}
		case !slices.Contains(named, n.Zone):
			named = append(named, n.Zone)
		}
		if len(named) > 0 && len(named)+unnamed >= minZones {
			return true
		}
	}
	return false
}

// HasZones reports whether the cluster is laid out to outlive a zone. Nodes that are down count, and those that have left or were removed don't.
func (v *View) HasZones() bool {
	return v.spansZones(func(n *Node) bool { return n.Working() || n.State == Down && !n.Removed }) &&
		slices.ContainsFunc(v.Nodes, func(n Node) bool { return n.Working() && n.Zone != "" })
}

// CommitZones has the zones of the nodes that name one, if each commit must reach two zones. Otherwise it is nil.
// A node that leaves makes up the three only if its handover can't be finished. Otherwise its zone is about to be none of the cluster's.
func (v *View) CommitZones() map[NodeID]string {
	counts := func(n *Node) bool { return n.State == Up || !n.Removed && (n.State == Down || v.staysNeeded(n)) }
	if v.Format < SeventhFormat || v.LoneZone || !v.spansZones(counts) {
		return nil
	}
	zones := map[NodeID]string{}
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Zone != "" {
			zones[n.ID] = n.Zone
		}
	}
	return zones
}

// staysNeeded reports whether shards count on the disk of a node that is leaving or has left, and too few holders are up to free it.
func (v *View) staysNeeded(n *Node) bool {
	takers := 0
	for i := 0; i < len(v.Nodes) && takers < FullQuorum; i++ {
		if v.Nodes[i].Holds && v.Nodes[i].State == Up {
			takers++
		}
	}
	return takers > 0 && takers < FullQuorum && slices.ContainsFunc(v.Shards, func(s Shard) bool {
		return s.Member(n.ID) != nil || slices.Contains(s.Former, n.ID)
	})
}

// AwaitsAZone reports whether nothing can be committed, since all holders that work are in one zone.
func (v *View) AwaitsAZone() bool { return v.worksInOneZone() && v.CommitZones() != nil }

// AwaitsAZoneThatStays reports whether that will be so once the leaving nodes have gone. No handover can then be committed.
func (v *View) AwaitsAZoneThatStays() bool {
	return v.holdersInOneZone(func(n *Node) bool { return n.State == Up }) && v.CommitZones() != nil
}

// NoteLoneZone keeps LoneZone up to date in a draft. With acceptLoss, an operator has given the missing machines up.
func (v *View) NoteLoneZone(acceptLoss bool) {
	v.LoneZone = v.LoneZone && v.worksInOneZone() || acceptLoss && v.AwaitsAZone()
}

func (v *View) worksInOneZone() bool { return v.holdersInOneZone((*Node).Working) }

func (v *View) holdersInOneZone(counts func(*Node) bool) bool {
	return inOneZone(func(yield func(*Node) bool) {
		for i := range v.Nodes {
			if n := &v.Nodes[i]; n.Holds && counts(n) && !yield(n) {
				return
			}
		}
	})
}

// lacksSecondZone reports whether a shard must commit in two zones, and its acceptors that work are in one.
func (v *View) lacksSecondZone(s *Shard) bool {
	return inOneZone(func(yield func(*Node) bool) {
		for _, m := range s.Members {
			if !m.Away && !yield(v.Node(m.Node)) {
				return
			}
		}
	}) && v.CommitZones() != nil
}

// inOneZone reports whether some of the nodes work, and all that do name the same zone.
func inOneZone(nodes iter.Seq[*Node]) bool {
	zone := ""
	for n := range nodes {
		if !n.Working() {
			continue
		}
		if zone = cmp.Or(zone, n.Zone); n.Zone != zone || zone == "" {
			return false
		}
	}
	return zone != ""
}

// LacksZones reports whether so many zones are down, or store nothing, that shards can't be spread over the others.
func (v *View) LacksZones() bool {
	named, holderNamesOne := map[string]bool{}, false
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Working() && n.Zone != "" {
			named[n.Zone], holderNamesOne = true, holderNamesOne || n.Holds
		}
	}
	return (v.HasZones() || holderNamesOne && len(named) >= minZones) && !v.spansZones((*Node).Working)
}

// ZoneIsDown reports whether a zone is named, and none of its holders works.
func (v *View) ZoneIsDown(zone string) bool {
	return zone != "" && !slices.ContainsFunc(v.Nodes, func(n Node) bool { return n.Zone == zone && n.Holds && n.Working() })
}

// Exposure tells which shards would not outlive a zone, although there are enough zones for that.
type Exposure struct {
	zones map[NodeID]int
}

// Exposure goes by the nodes that are up, since no others can take a copy.
func (v *View) Exposure() Exposure {
	return Exposure{v.Zones(func(n *Node) bool { return n.State == Up })}
}

// Has reports whether the shard's keepers are in under three zones, its states in one, or a quorum of its acceptors in one.
func (e Exposure) Has(s *Shard) bool {
	if e.zones == nil {
		return false
	}
	acceptors, keepers, holders := map[int]int{}, map[int]bool{}, map[int]bool{}
	quorum := s.Present().Quorum
	for _, m := range s.Members {
		zone := cmp.Or(e.zones[m.Node], -int(m.Node))
		if !m.Away {
			acceptors[zone]++
		}
		if acceptors[zone] >= quorum {
			return true
		}
		if m.Trusted() {
			keepers[zone] = true
		}
		if m.Trusted() && m.Has == States {
			holders[zone] = true
		}
	}
	return len(keepers) < minZones || len(holders) < 2
}

// A zone is failing while more than leastFailing of its nodes, and than one in failingShare, have failed or needed a detour within failingFor.
const leastFailing, failingShare, failingFor = 2, 32, 10 * time.Second

// FailingZone names the zone that has most of such failures, or is "". Its other nodes are likely to follow, and can reach ever fewer meanwhile.
func (v *View) FailingZone(now time.Duration) (zone string) {
	sizes, failed, all := map[string]int{}, map[string]int{}, 0
	for i := range v.Nodes {
		n := &v.Nodes[i]
		if sizes[n.Zone]++; n.State == Down && !n.Restarting && now-n.GoneAt < failingFor || n.DetouredAt != 0 && now-n.DetouredAt < failingFor {
			all++
			if failed[n.Zone]++; failed[n.Zone] > failed[zone] {
				zone = n.Zone
			}
		}
	}
	if failed[zone] <= max(leastFailing, sizes[zone]/failingShare, all*2/3) {
		return ""
	}
	return zone
}
