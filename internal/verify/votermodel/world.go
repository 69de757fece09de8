// Package votermodel runs the control group's Raft voters, its choice of voters and its comparison of disks on a modelled network and disks.
// Package search tries every run of a shape on it. The model has no timers: nodes are in touch or not, and time passes only by command.
package votermodel

import (
	"slices"
	"strconv"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
	"rove.example/rove/internal/verify/search"
)

// World is the machines and the network.
type World struct {
	now       time.Duration
	processes []*process // node n is at n-1
	network   []message  // in the order of sending
	// tried has the voters that have campaigned, and beaten the leaders that have sent a heartbeat, since something else happened among the same nodes.
	among, tried, beaten search.Set
	history
}

type message struct {
	from, to cluster.NodeID
	body     []byte
}

func (w *World) everyone() search.Set { return search.All(len(w.processes)) }

// running lists the processes that run on some machines.
func (w *World) running(among search.Set) []*process {
	return slices.DeleteFunc(slices.Clone(w.processes), func(p *process) bool { return !among.Has(p.id) || p.ended })
}

// makeMachines makes so many holders. None runs yet.
func (w *World) makeMachines(count int) {
	w.now, w.steps, w.leaders = time.Second, map[uint64]consensus.Mark{}, map[uint64]uint64{}
	for i := range count {
		m := &machine{id: cluster.NodeID(i + 1), name: strconv.Itoa(i + 1), holds: true, disk: image{state: &state.State{}}}
		w.processes = append(w.processes, &process{machine: m, world: w, ended: true})
	}
}

// found starts some machines as a new cluster in which all vote, whatever they store.
func (w *World) found(founders search.Set) {
	s := &state.State{Mark: consensus.Mark{Term: 1, Index: 1}, LastNode: cluster.NodeID(len(w.processes))}
	s.Index, s.Shards, s.Format = roster.FoundingIndex, make([]cluster.Shard, 1), cluster.Format
	var voters []state.Voter
	for _, p := range w.processes {
		if founders.Has(p.id) {
			p = w.start(p.machine)
			s.PutNode(p.node())
			voters = append(voters, state.Voter{ID: uint64(p.id), Node: p.id, Incarnation: p.incarnation})
		}
	}
	s.SetVoters(voters)
	for _, p := range w.running(founders) {
		p.adopt(s)
		p.settle()
	}
	w.newest = s
}

func (w *World) start(m *machine) *process {
	m.starts++
	p := &process{machine: m, world: w, image: m.disk, incarnation: uint64(m.id)<<8 + m.starts, startedAt: w.now}
	p.lineage = append(slices.Clip(p.lineage), p.incarnation)
	p.save()
	w.processes[m.id-1] = p
	return p
}

func (w *World) run(among search.Set, steps int) {
	for steps > 0 && w.Step(among) {
		steps--
	}
}

// Step does the first of these that is possible: deliver every message between the nodes, send a heartbeat, give them
// the newest state that one has, let a restarted voter compare disks, let a voter campaign, and let a leader propose.
func (w *World) Step(among search.Set) bool {
	if among != w.among {
		w.among, w.tried, w.beaten = among, 0, 0
	}
	nodes := w.running(among)
	return w.deliver(among) || slices.ContainsFunc(nodes, (*process).beat) ||
		w.note(spread(nodes) || slices.ContainsFunc(nodes, (*process).rejoin)) ||
		slices.ContainsFunc(nodes, (*process).campaign) || w.note(slices.ContainsFunc(nodes, (*process).lead))
}

// note lets the voters try again after news.
func (w *World) note(news bool) bool {
	if news {
		w.tried, w.beaten = 0, 0
	}
	return news
}

func (w *World) deliver(among search.Set) bool {
	var wave []message
	w.network = slices.DeleteFunc(w.network, func(m message) bool {
		if !among.Has(m.from) || !among.Has(m.to) {
			return false
		}
		wave = append(wave, m)
		return true
	})
	for _, m := range wave {
		if p := w.processes[m.to-1]; p.group != nil && !p.ended {
			_, err := p.group.Step(m.body, false)
			search.Check(err == nil, "messages", "node %d cannot read one from %d: %v", m.to, m.from, err)
			p.settle()
		}
	}
	return len(wave) > 0
}

func spread(nodes []*process) (news bool) {
	newest := &state.State{}
	for _, p := range nodes {
		if p.state.Index > newest.Index {
			newest = p.state
		}
	}
	for _, p := range nodes {
		if p.state.Index < newest.Index {
			p.adopt(newest)
			news = true
		}
		if g := p.group; g != nil && p.state.Mark.After(g.Base()) && (!g.Leads() || g.Term() < p.state.Mark.Term) {
			p.vote(p.logID, p.ownLog())
			news = true
		}
		p.settle()
	}
	return news
}
