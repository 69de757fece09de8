package sim

import (
	"slices"
	"strings"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// shadow is what a machine would recover if its power failed now. It replays each record of one
// process's WAL as that becomes durable, and enters what it can rebuild in the world's ledger.
type shadow struct {
	node   *Node
	disk   *replica.Disk
	logs   *replication.Node
	shards map[int]*shadowShard
	of     *memDisk
	loaded bool
	lost   bool // its machine has started from another disk since
}

// shadowShard is a replication.Machine.
type shadowShard struct {
	*replica.Replica
	shadow *shadow
	number int
	// The writes and the verdicts in its log, oldest first.
	states, verdicts []commit
}

// startShadow follows the node's disk from now on.
func (n *Node) startShadow() {
	d := openDisk(n.disk.Image)
	s := &shadow{node: n, of: n.disk, disk: &replica.Disk{Disk: d}, shards: map[int]*shadowShard{}}
	s.logs = replication.NewNode(replication.Config{Tag: peerproto.KindReplication, Disk: d, Saved: replica.LogSpace, Pages: replica.PageSpace, PagesOf: replica.PagesOf})
	s.must(s.logs.Load(s.group))
	s.must(replica.Load(s.disk, func(number int) *replica.Replica { return s.shard(number).Replica }))
	for _, record := range d.wal {
		s.replay(record)
	}
	s.loaded = true
	for _, shard := range s.shards {
		shard.enterAll()
		shard.enterLog()
	}
	n.disk.onDurable, n.disk.onIngest = s.replay, d.ingest

	l := n.world.ledger
	l.disks = slices.DeleteFunc(l.disks, func(earlier *shadow) bool { return earlier.of == n.Disk.leftBy })
	for _, earlier := range l.disks {
		earlier.lost = earlier.lost || earlier.node == n
	}
	l.disks = append(l.disks, s)
}

func (s *shadow) must(err error) {
	if err != nil {
		s.node.world.Failf("%s could not start from its disk: %v", s.node.Name, err)
	}
}

func (s *shadow) shard(number int) *shadowShard {
	if s.shards[number] == nil {
		shard := &shadowShard{Replica: replica.New(s.disk, number), shadow: s, number: number}
		shard.Log, s.shards[number] = s.logs.NewGroup(number, shard), shard
	}
	return s.shards[number]
}

func (s *shadow) group(number int) *replication.Group { return s.shard(number).Log }

func (s *shadow) replay(record []byte) {
	switch record[0] {
	case peerproto.KindReplication:
		var shards []*shadowShard
		s.must(s.logs.Replay(record, func(number int) *replication.Group {
			shards = append(shards, s.shard(number))
			return s.group(number)
		}))
		for _, shard := range shards {
			shard.checkTrimmed()
		}
	case replica.RecordTag:
		number, rest := replica.RecordShard(record)
		shard := s.shard(number)
		origin := shard.Origin()
		s.must(shard.Redo(&rest))
		shard.enterAll()
		if s.loaded && shard.Origin() != origin {
			shard.noteGivenUp()
		}
	}
}

// Apply implements replication.Machine.
func (s *shadowShard) Apply(index uint64, encoded []byte) {
	s.ApplyEntry(index, encoded, new(replica.Entry), new(replica.Header))
	s.noteApplied(index, encoded)
}

// Clear implements replication.Machine.
func (s *shadowShard) Clear() {
	s.deleting(s.Replica.Clear)
	s.checkDeleted("dropped", s.states, s.verdicts)
	s.states, s.verdicts = nil, nil
}

// Join implements replication.Machine.
func (s *shadowShard) Join(role cluster.Level, origin uint64, fromStart bool) {
	if role == cluster.Nothing {
		s.deleting(s.Replica.Clear)
	}
	s.Replica.Join(role, origin, fromStart)
}

// Truncated implements replication.Machine.
func (s *shadowShard) Truncated() {
	s.Replica.Truncated()
	replaced := func(c commit) bool { return c.index > s.End() && s.End() > 0 }
	s.states, s.verdicts = slices.DeleteFunc(s.states, replaced), slices.DeleteFunc(s.verdicts, replaced)
}

// Appended implements replication.Machine.
func (s *shadowShard) Appended([]byte) {
	if s.shadow.loaded {
		s.enterTail(s.TailLen() - 1)
		s.noteLogged(s.Entry(s.TailLen() - 1))
	}
}

// StateChanged implements replication.Machine.
func (*shadowShard) StateChanged() {}

// Progressed implements replication.Machine.
func (*shadowShard) Progressed() {}

func (*shadowShard) CommittedLate(replication.Ballot, uint64) {}

func (s *shadowShard) enterTail(position int) {
	e := s.Entry(position)
	if e.Op == replica.Retract {
		s.shadow.node.world.ledger.enterRetraction(s.shadow.node, s.number)
	}
	if e.Op != replica.Write {
		return
	}
	ledger, rec := s.shadow.node.world.ledger, s.Latest(e.Key)
	ledger.enterVerdicts(s.shadow.node, e.Key, e.Verdicts)
	if len(rec.State) == 0 {
		rec.State = s.rebuild(e.Key, rec.Version)
	}
	ledger.enterState(s.shadow, e.Key, rec)
}

// noteLogged keeps what the log's last entry holds, for the check when it goes.
func (s *shadowShard) noteLogged(e replica.Entry) {
	w, c := s.shadow.node.world, commit{s.number, s.End(), strings.Clone(e.Key), e.Version()}
	if e.Op == replica.Write {
		s.states = append(s.states, c)
	}
	if len(e.Verdicts) > 0 {
		s.verdicts = append(s.verdicts, c)
		if w.ledger.loggedAt[c.place()] == 0 {
			w.ledger.loggedAt[c.place()] = w.Now
		}
	}
}

func (s *shadowShard) enterAll() {
	if !s.shadow.loaded {
		return
	}
	ledger := s.shadow.node.world.ledger
	for name, rec := range s.Records("") {
		ledger.enterState(s.shadow, name, rec)
	}
	for b := range s.Batches(0) {
		ledger.enterVerdicts(s.shadow.node, b.Key, b.Verdicts)
	}
	for position := range s.TailLen() {
		s.enterTail(position)
	}
}

// enterLog enters the verdicts of the applied entries that a process starts with. A spare has them nowhere else.
func (s *shadowShard) enterLog() {
	for _, encoded := range s.Log.Entries(s.Log.Base(), s.Applied()) {
		e := replica.Decode(encoded)
		s.shadow.node.world.ledger.enterVerdicts(s.shadow.node, e.Key, e.Verdicts)
	}
}
