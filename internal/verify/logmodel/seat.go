package logmodel

import (
	"slices"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// past is what a machine has done in one shard, in all its processes.
type past struct {
	synced []held // all entries that it has ever synced
	// hasGivenUp means that it has rightly deleted its tables, which a member with an older view may still count on.
	hasGivenUp bool
}

// seat is a process's part in one shard. It does for its Group what package shard does.
type seat struct {
	*process
	*past
	tables
	world *shard
	group *replication.Group // nil while it has no part in the shard

	isAside  bool // its tables are, and have yet to be cleared
	deferred bool // it has had entries that its write-ahead log did not, so syncedAt may be too far
	unsynced []unsynced
	syncedAt replication.Position
}

// unsynced is an entry that no record before a position has.
type unsynced struct {
	held
	at disk.Position
}

func (p *seat) hold(name string, whole bool) {
	p.unsynced = append(p.unsynced, unsynced{held{name, whole}, p.disk.written + 1})
}

// noteSynced is due when the disk has synced all but its last few records.
func (p *seat) noteSynced(left int) {
	for len(p.unsynced) > 0 && (left == 0 || p.unsynced[0].at+disk.Position(left) <= p.disk.written) {
		p.synced, p.unsynced = append(p.synced, p.unsynced[0].held), p.unsynced[1:]
	}
	p.syncedAt, p.deferred = p.position(), p.deferred || left > 0
}

func (p *seat) placement() *cluster.Shard { return &p.view.Shards[p.world.number] }

func (p *seat) position() replication.Position {
	if p.group == nil {
		return replication.Position{}
	}
	return p.group.Position()
}

func (p *seat) is(state replication.State) bool { return p.group != nil && p.group.State() == state }

func (p *seat) configure() {
	s := p.placement()
	if p.group == nil && !s.Involves(p.id) {
		return
	}
	p.open(p.world.number).Configure(s)
	needed := slices.Contains(s.Former, p.id) || p.role != cluster.Nothing && (s.Mode != cluster.Normal || slices.ContainsFunc(s.Members, incomplete))
	if !s.Involves(p.id) && !p.group.Diverged() && !needed {
		p.world.tracef("%d drops its log", p.id)
		p.group.Drop()
		p.group = nil
	}
}

func incomplete(m cluster.Member) bool { return m.Stale || m.Has < m.Wants }

func (p *seat) takeUpRole() {
	if p.group == nil {
		return
	}
	check(!p.group.Diverged() || p.world.lossy, agreementInvariant, "node %d has commits that the shard went on without", p.id)
	if p.is(replication.Behind) {
		p.world.checkNotBehind(p)
	}
	if !p.is(replication.Elected) && !p.is(replication.Behind) {
		return
	}
	if p.endReset(); p.is(replication.Behind) {
		return
	}
	p.world.checkElected(p)
	switch {
	case p.level == cluster.States && p.placement().Member(p.id).Wants == cluster.States:
		p.world.tracef("%d leads in %v", p.id, p.group.Ballot())
		p.group.Lead()
		p.node.Flush()
	case p.level == cluster.Keys && p.placement().Home() == p.id:
		p.assumeStates()
	}
}

func (p *seat) assumeStates() {
	p.world.tracef("%d recovers the states", p.id)
	p.world.origins++
	p.replaceTables(tables{cluster.States, cluster.States, p.world.origins, p.entries})
}

// reports returns what the process would tell the control group.
func (p *seat) reports() (reports []cluster.Report) {
	g, s := p.group, p.placement()
	verify := func(node cluster.NodeID, has cluster.Level) {
		if m := s.Member(node); m.Stale || m.Has != has {
			reports = append(reports, cluster.Report{Shard: p.world.number, Kind: cluster.Verified, Epoch: s.Epoch, Node: node, Has: has})
		}
	}
	switch {
	case p.is(replication.Behind):
		verify(p.id, cluster.Nothing)
	case p.is(replication.Elected):
		verify(p.id, p.level)
		if end, isNews := g.Seal(); isNews {
			reports = append(reports, cluster.Report{Shard: p.world.number, Kind: cluster.Sealed, Epoch: s.Epoch, Node: p.id, Log: end})
		}
	case p.is(replication.Leading):
		if (len(s.Past) > 0 || s.Lost) && g.Started() {
			started := cluster.Report{Shard: p.world.number, Kind: cluster.Started, Epoch: s.Epoch, Node: p.id, End: g.Inherited()}
			if g.Unsure() {
				started.Kind = cluster.Resumed
			}
			reports = append(reports, started)
		}
		if len(s.Former) > 0 && g.KeepersHaveFirst() && p.view.FullyCopied(s) {
			reports = append(reports, cluster.Report{Shard: p.world.number, Kind: cluster.Whole, Epoch: s.Epoch})
		}
		for m := range g.Members() {
			switch {
			case m.Node == p.id:
				verify(m.Node, cluster.States)
			case s.Member(m.Node).Away:
				if why, counts := g.Teach(m.Node, p.view.Node(m.Node).Working()); counts {
					reports = append(reports, cluster.Report{Shard: p.world.number, Kind: why, Epoch: s.Epoch, Node: m.Node, Has: m.Level})
				}
			case m.Answered && (m.Synced >= g.First() || m.Level < s.Member(m.Node).Has):
				verify(m.Node, m.Level)
			}
		}
	}
	return reports
}

// copyTables fills those of a leader's members among some nodes, each in one step. It reports whether there was any.
func (p *seat) copyTables(among nodeSet) (copied bool) {
	if !p.is(replication.Leading) {
		return false
	}
	for m := range p.group.Members() {
		to := p.world.seat(m.Node)
		if !m.Current || m.Level >= m.Role || !among.Has(m.Node) || to.stalled || to.group == nil {
			continue
		}
		if to.group.ApplyThrough(p.group.Ballot(), p.group.Applied()) {
			p.world.tracef("%d copies its tables to %d", p.id, to.id)
			to.replaceTables(tables{to.role, to.role, to.origin, p.entries})
			to.sync()
			p.group.NoteLevel(to.id, to.level)
			copied = true
		}
	}
	return copied
}
