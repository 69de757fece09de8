package sim

import (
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
	loaded bool
}

// shadowShard is a replication.Machine.
type shadowShard struct {
	*replica.Replica
	shadow *shadow
}

// startShadow follows the node's disk from now on.
func (n *Node) startShadow() {
	d := openDisk(n.disk.Image)
	s := &shadow{node: n, disk: &replica.Disk{Disk: d}, shards: map[int]*shadowShard{}}
	s.logs = replication.NewNode(replication.Config{Tag: peerproto.KindReplication, Disk: d, Saved: replica.LogSpace, Pages: replica.PageSpace})
	s.must(s.logs.Load(s.group))
	s.must(replica.Load(s.disk, func(number int) *replica.Replica { return s.shard(number).Replica }))
	for _, record := range d.wal {
		s.replay(record)
	}
	s.loaded = true
	for _, shard := range s.shards {
		shard.enterAll()
	}
	n.disk.onDurable = s.replay
}

func (s *shadow) must(err error) {
	if err != nil {
		s.node.world.Failf("%s could not start from its disk: %v", s.node.Name, err)
	}
}

func (s *shadow) shard(number int) *shadowShard {
	if s.shards[number] == nil {
		shard := &shadowShard{replica.New(s.disk, number), s}
		shard.Log, s.shards[number] = s.logs.NewGroup(number, shard), shard
	}
	return s.shards[number]
}

func (s *shadow) group(number int) *replication.Group { return s.shard(number).Log }

func (s *shadow) replay(record []byte) {
	switch {
	case record[0] == peerproto.KindReplication:
		s.must(s.logs.Replay(record, s.group))
	case replica.IsRecord(record[0]):
		number, rest := replica.RecordShard(record)
		s.must(s.shard(number).Redo(record[0], &rest))
		s.shard(number).enterAll()
	}
}

// Apply implements replication.Machine.
func (s *shadowShard) Apply(index uint64, encoded []byte) {
	s.ApplyEntry(index, encoded, new(replica.Entry), new(replica.Header))
}

// Appended implements replication.Machine.
func (s *shadowShard) Appended([]byte) {
	if s.shadow.loaded {
		s.enterTail(s.TailLen() - 1)
	}
}

// StateChanged implements replication.Machine.
func (*shadowShard) StateChanged() {}

// Progressed implements replication.Machine.
func (*shadowShard) Progressed() {}

func (*shadowShard) CommittedLate(replication.Ballot, uint64) {}

func (s *shadowShard) enterTail(position int) {
	ledger := s.shadow.node.world.ledger
	if e := s.Entry(position); e.Op == replica.Write {
		ledger.enterVerdicts(s.shadow.node, e.Key, e.Verdicts)
		ledger.enterState(s.shadow, e.Key, s.Latest(e.Key))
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
