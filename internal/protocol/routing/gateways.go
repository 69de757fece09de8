package routing

import (
	"cmp"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// forwardsFrom is the first format whose nodes all know the records of gateways.
const forwardsFrom = 6

// planes is how many copies of a frame are forwarded. No gateway is in two planes, so no one node or link can hold up both.
const planes = 2

// With under fewestGateways, a host's messages share frames anyway, and a stride would be long.
const fewestGateways = 8

// frameTime is what a slow machine's network may take of a core to send a frame and to get one.
const frameTime = 150 * time.Microsecond

// gateways is a node's way into each plane. A gateway is its own in one.
type gateways [planes]cluster.NodeID

// overlay is the shape of the forwarding layer under one view.
type overlay struct {
	// degree is the most neighbours that a gateway has. It is 0 if the cluster has too few.
	degree int
}

// stride is the time between two bundles on a link. So a gateway spends at most a core on its packets, and a host far less.
func (o overlay) stride() time.Duration {
	const grain = 500 * time.Microsecond // so that few views change it
	return (time.Duration(o.degree)*frameTime + grain/2).Truncate(grain)
}

// studyView is due for each new one.
func (r *Router) studyView() {
	r.noteLostGateways()
	view, fewest := r.env.View, fewestGateways
	r.self, r.overlay = r.link(r.env.Self()), overlay{}
	self := view.Node(r.self.id)
	if self == nil || !r.env.IsLarge() || view.Format < forwardsFrom {
		return
	}
	if r.density.limit = hostFrames; self.Stores() {
		r.density.limit = holderFrames
	}
	if r.env.ForwardByTurns {
		fewest = planes
	}
	r.overlay = dealGateways(view.Nodes, fewest, func(id cluster.NodeID, ways gateways) { r.link(id).gateways = ways })
}

// dealGateways gives each of n nodes its gateways. Those are up to 2√n holders, since these are the strong and lasting machines,
// and a frame for one of them then takes only two legs. They are in the node's own zone if that has any, so a frame crosses
// between zones once, and a lost zone takes no other's. A node that is down gets some too, since it may only be swamped.
func dealGateways(nodes []cluster.Node, fewest int, put func(cluster.NodeID, gateways)) overlay {
	sizes, fit, working := map[string]int{}, []*cluster.Node(nil), 0
	for i := range nodes {
		n := &nodes[i]
		if n.Working() {
			sizes[n.Zone]++
			working++
		}
		if n.Stores() && n.Prompt() && n.State == cluster.Up && !n.Restarting {
			fit = append(fit, n)
		}
	}
	slices.SortStableFunc(fit, func(a, b *cluster.Node) int { return cmp.Compare(a.Zone, b.Zone) })

	var everywhere [planes]rota
	local, planeOf := map[string]*[planes]rota{}, map[cluster.NodeID]int{}
	for _, n := range fit {
		if local[n.Zone] == nil {
			local[n.Zone] = new([planes]rota)
		}
		own, plane := local[n.Zone], len(planeOf)%planes
		if taken := len(own[0].ids) + len(own[1].ids); taken < planes || float64(taken)*math.Sqrt(float64(working)) < planes*float64(sizes[n.Zone]) {
			own[plane].ids, everywhere[plane].ids, planeOf[n.ID] = append(own[plane].ids, n.ID), append(everywhere[plane].ids, n.ID), plane
		}
	}
	if len(planeOf) < fewest {
		return overlay{}
	}

	clients, most := map[cluster.NodeID]int{}, 0
	for i := range nodes {
		n := &nodes[i]
		ways := gateways{n.ID, n.ID}
		for plane := range planes {
			if own, isGateway := planeOf[n.ID]; isGateway && own == plane {
				continue
			}
			from := &everywhere[plane]
			if own := local[n.Zone]; own != nil && len(own[plane].ids) > 0 {
				from = &own[plane]
			}
			if ways[plane] = from.next(); n.Working() {
				clients[ways[plane]]++
				most = max(most, clients[ways[plane]])
			}
		}
		put(n.ID, ways)
	}
	return overlay{most + len(everywhere[0].ids)}
}

// rota deals some gateways out in turn.
type rota struct {
	ids   []cluster.NodeID
	dealt int
}

func (r *rota) next() cluster.NodeID {
	r.dealt++
	return r.ids[r.dealt%len(r.ids)]
}
