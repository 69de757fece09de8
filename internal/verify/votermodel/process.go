package votermodel

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// machine is what outlives a process.
type machine struct {
	id           cluster.NodeID
	name         string
	holds        bool
	disk, backup image
	starts       uint64
	// heardAt is when a leader was last in touch with it, and votedAt when it then also answered Raft.
	heardAt, votedAt time.Duration
}

// image is what a node saves.
type image struct {
	state   *state.State
	log     consensus.Log
	logID   uint64
	lineage []uint64
	// stoppedAsPlanned is the last incarnation that did so before witnesses.
	stoppedAsPlanned uint64
}

// process is one run of a node. It does with its voter what package control does.
type process struct {
	*machine
	image
	world          *World
	incarnation    uint64
	startedAt      time.Duration
	group          *consensus.Group
	commits        [][2]*state.State // from and to; they are checked afterwards, since the group recovers from panics
	unsaved        bool
	ended, leaving bool
	vouchesFor     uint64 // an incarnation
	vouched        bool
}

func (p *process) node() cluster.Node {
	return cluster.Node{ID: p.id, Name: p.name, Incarnation: p.incarnation, Holds: p.holds}
}

// SendRaft implements consensus.Host, as do Persist and Commit.
func (p *process) SendRaft(to uint64, body []byte) {
	for _, v := range p.state.Voters {
		if v.ID == to {
			p.world.network = append(p.world.network, message{p.id, v.Node, body})
		}
	}
}

// Persist needs no wait, since a process saves before any of its messages is delivered.
func (p *process) Persist(changed bool) uint64 {
	p.unsaved = p.unsaved || changed
	return 0
}

func (p *process) Commit(payload []byte) error {
	if _, to := state.Change(payload).Span(); to <= p.state.Index {
		return nil
	}
	next, err := p.state.Apply(payload)
	if err == nil {
		p.commits = append(p.commits, [2]*state.State{p.state, next})
		p.adopt(next)
	}
	return err
}

func (p *process) adopt(next *state.State) {
	p.unsaved = p.unsaved || len(next.Voters) < len(p.state.Voters) || p.state.Index == 0
	p.state, p.world.tried = next, 0
	if n := next.Node(p.id); n != nil && n.Incarnation == p.incarnation && n.State == cluster.Left {
		p.ended = true
	}
}

func (p *process) ownLog() consensus.Log {
	if p.group != nil {
		return p.group.Log().Rebase(p.state.Mark)
	}
	return p.log.Rebase(p.state.Mark)
}

func (p *process) save() {
	p.disk, p.unsaved = image{p.state, p.ownLog(), p.logID, p.lineage, p.stoppedAsPlanned}, false
	p.disk.log.Entries = slices.Clone(p.disk.log.Entries)
}

func (p *process) vote(id uint64, log consensus.Log) {
	p.logID, p.log = id, consensus.Log{}
	p.group = consensus.Start(id, p.state.VoterIDs(), log, p)
}

// settle makes the process's role match its state, and saves.
func (p *process) settle() {
	for _, c := range p.commits {
		p.world.checkCommit(c[0], c[1])
	}
	p.commits = nil
	mine := p.state.VoterOf(p.id)
	if g := p.group; g != nil && (g.ID() != mine.ID || g.Err() != nil) {
		p.log, p.group = p.ownLog(), nil
	}
	if p.group == nil && mine.Incarnation == p.incarnation && p.logID != mine.ID {
		p.vote(mine.ID, consensus.Log{}.Rebase(p.state.Mark))
	}
	if p.leads() {
		p.world.checkLeader(p)
	}
	if p.unsaved {
		p.save()
	}
}

func (p *process) leads() bool { return p.group != nil && p.group.Leads() }

func (p *process) beat() bool {
	w := p.world
	if !p.leads() || w.beaten.Has(p.id) {
		return false
	}
	w.beaten |= 1 << p.id
	p.group.Heartbeat()
	p.settle()
	return true
}

// rejoin compares the disks of the nodes that are in touch, if the process is a voter that has restarted.
func (p *process) rejoin() bool {
	id, nodes := p.state.VoterOf(p.id).ID, p.world.running(p.world.among)
	if id == 0 || p.group != nil {
		return false
	}
	var disks []consensus.Disk
	vouched := p.isVouchedFor(nodes)
	for _, other := range nodes {
		disks = append(disks, consensus.Disk{Log: other.ownLog(), Lineage: other.lineage, Live: other.group != nil || other == p && vouched, Leads: other.leads()})
	}
	log := consensus.Newest(id, p.state.Mark, disks)
	certainty, _ := roster.Weigh(roster.StatesAlong(p.state, log), func(name string) (d consensus.Disk, logID uint64, answered bool) {
		if i := slices.IndexFunc(nodes, func(other *process) bool { return other.name == name }); i >= 0 {
			return disks[i], nodes[i].logID, true
		}
		return d, 0, false
	})
	switch certainty {
	case consensus.Unknown:
		return false
	case consensus.Likely:
		log.Term = consensus.NextEra(log.Term)
	case consensus.Sure:
	}
	p.vote(id, log)
	p.settle()
	return true
}

// campaign is for a voter that has no leader of its term in touch. No other is loyal to one.
func (p *process) campaign() bool {
	w := p.world
	if p.group == nil || w.tried.Has(p.id) || slices.ContainsFunc(w.running(w.among), func(other *process) bool {
		return other.leads() && other.group.Term() >= p.group.Term()
	}) {
		return false
	}
	w.tried, w.beaten = w.tried|1<<p.id, 0
	p.group.Campaign()
	p.settle()
	return true
}
