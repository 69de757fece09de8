package logmodel

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// The first byte of a record says who wrote it.
const (
	logTag = 1 + iota
	tablesTag
)

// machine is what outlives a process.
type machine struct {
	id      cluster.NodeID
	backup  image
	synced  []held // all entries that it has ever synced
	damaged bool   // its disk has been old or empty
	// hasGivenUp means that it has rightly deleted its tables, which a member with an older view may still count on.
	hasGivenUp bool
}

// process is one run of a node. It does for its one Group what package shard does.
type process struct {
	*machine
	tables
	world *World
	disk  *memoryDisk
	node  *replication.Node
	group *replication.Group // nil while it has no part in the shard
	view  *cluster.View      // nil during the replay

	isAside  bool // its tables are, and have yet to be cleared
	stalled  bool // its disk is
	deferred bool // it has had entries that its write-ahead log did not, so syncedAt may be too far
	unsynced []held
	syncedAt replication.Position
}

func (w *World) start(m *machine, from image) *process {
	p := &process{machine: m, world: w, disk: openDisk(from), tables: from.tables}
	p.entries = slices.Clone(p.entries)
	p.node = replication.NewNode(replication.Config{
		Tag: logTag, Disk: p.disk, Saved: 1, Pages: 2, PagesOf: func(int) disk.Space { return 3 },
		Send: func(to cluster.NodeID, body []byte) {
			w.network = append(w.network, message{m.id, to, slices.Clone(body)})
		},
		Now: func() time.Duration { return w.now },
	})
	defer p.node.SetFormat(cluster.SixthFormat - uint64(m.id%2)) // a replay writes pages as format 5 did, so these logs have both kinds
	err := p.node.Load(p.open)
	check(err == nil, replayInvariant, "node %d cannot load its log: %v", m.id, err)
	for _, record := range from.records {
		if r := codec.NewReader(record); r.Byte() == tablesTag {
			p.tables = readTables(&r)
			continue
		}
		err = p.node.Replay(record, p.open)
		check(err == nil, replayInvariant, "node %d cannot replay its log: %v", m.id, err)
	}
	p.node.SetSelf(m.id)
	p.node.RaiseWatermark(w.watermark)
	p.syncedAt, p.unsynced = p.position(), nil
	return p
}

func (p *process) open(shard int) *replication.Group {
	if p.group == nil {
		p.group = p.node.NewGroup(shard, p)
	}
	return p.group
}

func (p *process) placement() *cluster.Shard { return &p.view.Shards[0] }

func (p *process) position() replication.Position {
	if p.group == nil {
		return replication.Position{}
	}
	return p.group.Position()
}

func (p *process) is(state replication.State) bool { return p.group != nil && p.group.State() == state }

// learn gives the process the newest view.
func (p *process) learn() {
	if p.view == p.world.view {
		return
	}
	p.view = p.world.view
	s := p.placement()
	if p.group == nil && !s.Involves(p.id) {
		return
	}
	p.open(0).Configure(s)
	needed := slices.Contains(s.Former, p.id) || p.role != cluster.Nothing && (s.Mode != cluster.Normal || slices.ContainsFunc(s.Members, incomplete))
	if !s.Involves(p.id) && !p.group.Diverged() && !needed {
		p.world.tracef("%d drops its log", p.id)
		p.group.Drop()
		p.group = nil
	}
	p.iterate()
}

func incomplete(m cluster.Member) bool { return m.Stale || m.Has < m.Wants }

// iterate ends an iteration of the node's loop.
func (p *process) iterate() {
	p.node.Apply()
	p.takeUpRole()
	p.node.Flush()
	p.takeUpRole()
	p.node.Post()
	if !p.stalled {
		p.sync()
	}
}

func (p *process) sync() {
	p.node.Post()
	p.disk.sync()
	p.synced, p.unsynced, p.syncedAt = append(p.synced, p.unsynced...), nil, p.position()
	p.node.Synced(p.disk.written)
	p.node.Apply()
}

func (p *process) checkpoint() {
	p.node.Save()
	p.disk.checkpoint(p.tables)
	p.sync()
}

func (p *process) takeUpRole() {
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

func (p *process) assumeStates() {
	p.world.tracef("%d recovers the states", p.id)
	p.world.origins++
	p.replaceTables(tables{cluster.States, cluster.States, p.world.origins, p.entries})
}

// reports returns what the process would tell the control group.
func (p *process) reports() (reports []cluster.Report) {
	g, s := p.group, p.placement()
	verify := func(node cluster.NodeID, has cluster.Level) {
		if m := s.Member(node); m.Stale || m.Has != has {
			reports = append(reports, cluster.Report{Kind: cluster.Verified, Epoch: s.Epoch, Node: node, Has: has})
		}
	}
	switch {
	case p.is(replication.Behind):
		verify(p.id, cluster.Nothing)
	case p.is(replication.Elected):
		verify(p.id, p.level)
		if end, isNews := g.Seal(); isNews {
			reports = append(reports, cluster.Report{Kind: cluster.Sealed, Epoch: s.Epoch, Node: p.id, Log: end})
		}
	case p.is(replication.Leading):
		if (len(s.Past) > 0 || s.Lost) && g.Started() {
			started := cluster.Report{Kind: cluster.Started, Epoch: s.Epoch, Node: p.id, End: g.Inherited()}
			if g.Unsure() {
				started.Kind = cluster.Resumed
			}
			reports = append(reports, started)
		}
		if len(s.Former) > 0 && g.KeepersHaveFirst() && p.view.FullyCopied(s) {
			reports = append(reports, cluster.Report{Kind: cluster.Whole, Epoch: s.Epoch})
		}
		for m := range g.Members() {
			switch {
			case m.Node == p.id:
				verify(m.Node, cluster.States)
			case s.Member(m.Node).Away:
				if why, counts := g.Teach(m.Node, p.view.Node(m.Node).Working()); counts {
					reports = append(reports, cluster.Report{Kind: why, Epoch: s.Epoch, Node: m.Node, Has: m.Level})
				}
			case m.Answered && (m.Synced >= g.First() || m.Level < s.Member(m.Node).Has):
				verify(m.Node, m.Level)
			}
		}
	}
	return reports
}

// copyTables fills those of a leader's members among some nodes, each in one step. It reports whether there was any.
func (p *process) copyTables(among nodeSet) (copied bool) {
	if !p.is(replication.Leading) {
		return false
	}
	for m := range p.group.Members() {
		to := p.world.process(m.Node)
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
