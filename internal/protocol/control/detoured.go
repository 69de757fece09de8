package control

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// While a cut spreads over a zone, its nodes stay up by detours for seconds, and ever fewer hosts find a way to them.
// So the leader's detours count toward a failing zone as deaths do. See journal/one-forwarding-layer.md.

// notesDetoursFrom is the first format whose views say so.
const notesDetoursFrom = 6

// fewDetours to one zone are no accident.
const fewDetours = 2

// SetDetoured names the nodes that this one reaches only through a third.
func (c *Control) SetDetoured(nodes []cluster.NodeID) {
	if l := c.leader; l != nil && !slices.Equal(nodes, l.detoured) {
		l.detoured, l.changed = nodes, true
	}
}

// noteDetours marks none unless that makes a zone fail, so a few cut links change no view.
func (l *leader) noteDetours(v *cluster.View, now time.Duration) {
	if v.Format < notesDetoursFrom {
		return
	}
	for i := range v.Nodes {
		if n := &v.Nodes[i]; !slices.Contains(l.detoured, n.ID) {
			n.DetouredAt = 0
		}
	}
	if len(l.detoured) == 0 {
		return
	}
	marked := cluster.View{Nodes: slices.Clone(v.Nodes)}
	for _, id := range l.detoured {
		if n := marked.Node(id); n != nil {
			n.DetouredAt = cmp.Or(n.DetouredAt, now)
		}
	}
	if marked.FailingZone(now) != v.FailingZone(now) {
		copy(v.Nodes, marked.Nodes)
	}
}

// inFailingZone reports whether this leader is losing its links to two other zones, which means that its own is being cut off.
// It would go on to call the nodes down that are to survive, so it hands over to one of those.
func (l *leader) inFailingZone() bool {
	if len(l.detoured) < 2*fewDetours {
		return false
	}
	own, lost, zones := l.state.Node(l.appointment().Node).Zone, map[string]int{}, 0
	for _, id := range l.detoured {
		if n := l.state.Node(id); n != nil {
			if lost[n.Zone]++; lost[n.Zone] == fewDetours {
				zones++
			}
		}
	}
	return zones >= 2 && lost[own] == 0
}
