package placement

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// The seats of a team, after the home.
const (
	backupSeat = iota
	witnessSeat
	firstSpareSeat
	secondSpareSeat
	teamSeats
)

// vacant is the peer of a seat that nobody has, and barred the cost of a node that can't take a seat.
const vacant, barred = -1, 1 << 30

// draw chooses every home's peers, one seat at a time. It calls nodes by their positions in the ring.
type draw struct {
	ring    ring
	homes   []int
	peers   [][teamSeats]int // by home
	demoted []int            // by home: the backup that it had, which can become its witness with no copy
	seat    int
	load    []int // by node: its seats as a keeper, or later as a spare
}

// drawTeams puts a team for each home in a draft. Zones come first, then health, then even load.
// A peer keeps its seat unless one of those gains by a change, so that few shards are copied.
func (r ring) drawTeams(v *cluster.View) {
	d := draw{ring: r, peers: make([][teamSeats]int, len(r)), load: make([]int, len(r))}
	for i, n := range r {
		if !n.avoided {
			d.homes = append(d.homes, i)
		}
		backup, _ := r.find(v.Node(n.id).Team.Backup)
		d.demoted = append(d.demoted, backup)
	}
	for d.seat = range teamSeats {
		if d.seat == firstSpareSeat {
			clear(d.load)
		}
		d.keepSeats(v)
		d.fillSeats()
		d.evenOut()
	}
	for i := range v.Nodes {
		v.Nodes[i].Team = cluster.Team{}
	}
	for _, home := range d.homes {
		var ids [teamSeats]cluster.NodeID
		for seat, peer := range d.peers[home] {
			if peer != vacant {
				ids[seat] = r[peer].id
			}
		}
		v.Node(r[home].id).Team = cluster.Team{Backup: ids[backupSeat], Witness: ids[witnessSeat], FirstSpare: ids[firstSpareSeat], SecondSpare: ids[secondSpareSeat]}
	}
}

// cost is 0 for a node that is right for a home's present seat.
func (d *draw) cost(home, node int) int {
	if node == vacant || node == home {
		return barred
	}
	zone, beside := d.ring[node].zone, 0
	if d.ring[home].zone == zone {
		beside++
	}
	for _, peer := range d.peers[home][:d.seat] {
		if peer == node {
			return barred
		}
		if peer != vacant && d.ring[peer].zone == zone {
			beside++
		}
	}
	cost := 0
	switch {
	case d.seat < firstSpareSeat:
		cost = 2 * beside
	case beside >= maxPerZone:
		return barred
	}
	if d.ring[node].avoided {
		cost++
	}
	return cost
}

func (d *draw) assign(home, node int) {
	if was := d.peers[home][d.seat]; was != vacant {
		d.load[was]--
	}
	d.peers[home][d.seat] = node
	d.load[node]++
}

func (d *draw) keepSeats(v *cluster.View) {
	for _, home := range d.homes {
		d.peers[home][d.seat] = vacant
		if node, found := d.ring.find(v.Node(d.ring[home].id).Team.Peers()[d.seat]); found && d.cost(home, node) != barred {
			d.assign(home, node)
		}
	}
}

// fillSeats takes the node with the least cost, then with the least load, and then the next in the ring.
func (d *draw) fillSeats() {
	for _, home := range d.homes {
		had := d.cost(home, d.peers[home][d.seat])
		best, least := vacant, had
		for step := 1; had > 0 && step < len(d.ring); step++ {
			node := (home + step) % len(d.ring)
			if cost := d.cost(home, node); cost < least || cost == least && best != vacant && d.load[node] < d.load[best] {
				best, least = node, cost
			}
		}
		if best != vacant {
			d.assign(home, best)
		}
	}
}

// evenOut relieves the fullest nodes, for as long as any can be.
func (d *draw) evenOut() {
	settled := make([]bool, len(d.ring))
	for {
		fullest, least := vacant, barred
		for node, load := range d.load {
			if !settled[node] && (fullest == vacant || load > d.load[fullest]) {
				fullest = node
			}
			least = min(least, load)
		}
		if fullest == vacant || d.load[fullest] <= least+1 {
			return
		}
		d.relieve(fullest, settled)
	}
}

// relieve looks for the shortest chain of seats that, each passed on, take one from a node and give one to a node
// with at least two fewer. If there is none, every node that a chain reaches is settled.
func (d *draw) relieve(from int, settled []bool) {
	served := make([][]int, len(d.ring)) // by node: the homes whose seat it has
	for _, home := range d.homes {
		if node := d.peers[home][d.seat]; node != vacant {
			served[node] = append(served[node], home)
		}
	}
	reached, offered := slices.Clone(settled), make([]int, len(d.ring)) // by node: the home whose seat it would take
	reached[from] = true
	for queue := []int{from}; len(queue) > 0; queue = queue[1:] {
		for _, home := range served[queue[0]] {
			cost := d.cost(home, queue[0])
			for step := range d.ring {
				node := (d.demoted[home] + step) % len(d.ring)
				if reached[node] || d.cost(home, node) > cost {
					continue
				}
				reached[node], offered[node], queue = true, home, append(queue, node)
				if d.load[node] <= d.load[from]-2 {
					d.passOn(from, node, offered)
					return
				}
			}
		}
	}
	copy(settled, reached)
}

func (d *draw) passOn(from, to int, offered []int) {
	for to != from {
		home := offered[to]
		giver := d.peers[home][d.seat]
		d.assign(home, to)
		to = giver
	}
}
