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
	damaged bool   // its disk has been old or empty
	pasts   []past // by shard
}

// process is one run of a node. Its shards share its rounds and its write-ahead log.
type process struct {
	*machine
	disk    *memoryDisk
	node    *replication.Node
	view    *cluster.View // nil during the replay
	seats   []*seat       // by shard
	stalled bool          // its disk is
}

func (w *World) start(m *machine, from image) *process {
	p := &process{machine: m, disk: openDisk(from)}
	for _, s := range w.shards {
		p.seats = append(p.seats, &seat{process: p, past: &m.pasts[s.number], world: s})
	}
	for i, t := range from.tables {
		p.seats[i].tables = t.clone()
	}
	p.node = replication.NewNode(replication.Config{
		Tag: logTag, Disk: p.disk, Saved: 1, Pages: 2, PagesOf: func(shard int) disk.Space { return disk.Space(3 + shard) },
		ReleaseAt: w.releaseAt,
		Send: func(to cluster.NodeID, body []byte) {
			w.network = append(w.network, message{m.id, to, slices.Clone(body)})
		},
		Now: func() time.Duration { return w.now },
	})
	defer p.node.SetFormat(cluster.SixthFormat - uint64(m.id%3/2)) // a replay writes pages as format 5 did, so most logs have both kinds
	err := p.node.Load(p.open)
	check(err == nil, replayInvariant, "node %d cannot load its log: %v", m.id, err)
	for _, record := range from.records {
		if r := codec.NewReader(record); r.Byte() == tablesTag {
			s := p.seats[r.Uint()]
			s.tables = readTables(&r)
			continue
		}
		err = p.node.Replay(record, p.open)
		check(err == nil, replayInvariant, "node %d cannot replay its log: %v", m.id, err)
	}
	p.node.SetSelf(m.id)
	p.node.RaiseWatermark(w.watermark)
	for _, s := range p.seats {
		s.syncedAt, s.unsynced = s.position(), nil
	}
	return p
}

func (p *process) open(shard int) *replication.Group {
	s := p.seats[shard]
	if s.group == nil {
		s.group = p.node.NewGroup(shard, s)
	}
	return s.group
}

// learn gives the process the newest view.
func (p *process) learn() {
	if newest := p.seats[0].world.view; p.view != newest {
		p.view = newest
		for _, s := range p.seats {
			s.configure()
		}
		p.iterate()
	}
}

// iterate ends an iteration of the node's loop.
func (p *process) iterate() {
	p.node.Apply()
	p.takeUpRoles()
	p.node.Flush()
	p.takeUpRoles()
	p.node.Post()
	if !p.stalled {
		p.sync()
	}
}

func (p *process) takeUpRoles() {
	for _, s := range p.seats {
		s.takeUpRole()
	}
}

func (p *process) sync() { p.syncSome(len(p.disk.unsynced)) }

func (p *process) syncSome(records int) {
	through := p.disk.sync(records)
	for _, s := range p.seats {
		s.noteSynced(len(p.disk.unsynced))
	}
	p.node.Synced(through)
	p.node.Apply()
}

func (p *process) checkpoint() {
	p.node.Save()
	var all []tables
	for _, s := range p.seats {
		all = append(all, s.clone())
	}
	p.disk.checkpoint(all)
	p.sync()
}
