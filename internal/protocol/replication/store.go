package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
)

const (
	// spareBytes bounds the room that all logs together keep for their next entries.
	spareBytes = 4 << 20
	// maxScratch is the largest buffer for messages and records that is used again.
	maxScratch = 256 << 10
)

// store is the disk, with the memory that a node's logs share.
type store struct {
	disk.Disk
	saved, pages                disk.Space
	pagesOf                     func(shard int) disk.Space
	sixth                       bool
	room                        int // each log's part of spareBytes
	scratch, rewritten, encoded []byte
}

// reuse makes b the scratch buffer, unless it has grown large.
func (s *store) reuse(b []byte) {
	if cap(b) <= maxScratch {
		s.scratch = b[:0]
	}
	if cap(s.rewritten) > maxScratch {
		s.rewritten = nil
	}
}

// The kinds of record in the write-ahead log. Their numbers are stored. A record has the effect
// of what a member has accepted, so a replay decides nothing. From format 6 on, a round takes the place of recordEntries.
const (
	recordEntries byte = 1 + iota
	recordJoin
	recordRestart
	recordJump
	recordDrop
	recordUnused // has no shard, and is skipped
)

// unusedKey may stand among the saved logs, whose keys are their shards' numbers.
const unusedKey = "first epoch"

// beginRecord starts a record. Every kind first says how far the log was committed and trimmed before it.
func (g *Group) beginRecord(kind byte) []byte {
	b := codec.Uint(append(g.node.store.scratch[:0], g.node.Tag, kind), g.log.shard)
	return codec.Uint(codec.Uint(b, g.commit), g.commit-min(g.commit, g.trimTo))
}

func (g *Group) write(record []byte) {
	g.node.closeRecord()
	g.node.written = g.node.store.AppendWAL(record)
	g.node.store.reuse(record)
	g.unsaved = true
}

// Record applies what is committed, and logs how far that is. It returns the record's position.
func (g *Group) Record() disk.Position {
	g.logProposals()
	g.apply()
	g.logEntries(&appendMessage{batch: batch{prev: g.log.applied, prevBallot: g.log.ballotAt(g.log.applied)}})
	return g.node.Written()
}

// RecordShard returns the shard of a record, or 0 if it has none or spans shards.
func RecordShard(record []byte) (shard int, spans bool) {
	if r := codec.NewReader(record[1:]); !IsRound(record) && r.Byte() != recordUnused {
		return r.Below(cluster.MaxShards), false
	}
	return 0, IsRound(record)
}

// Replay repeats one record of the write-ahead log. group returns a shard's Group, or nil if another Node replays that shard.
func (n *Node) Replay(record []byte, group func(shard int) *Group) error {
	if IsRound(record) {
		return replayRound(record, group)
	}
	r := codec.NewReader(record[1:])
	kind := r.Byte()
	if kind == recordUnused {
		return nil
	}
	g := group(r.Below(cluster.MaxShards))
	m := appendMessage{commit: r.Uint()}
	m.trimTo = m.commit - min(m.commit, r.Uint())
	if kind == recordEntries {
		m.batch = batch{prev: r.Uint(), prevBallot: ReadBallot(&r), entries: r.Rest()}
	}
	if err := errors.Join(r.Err(), g.redoAppend(&m)); err != nil {
		return err
	}
	switch kind {
	case recordEntries:
	case recordJoin:
		g.redoJoin(readLevel(&r), r.Uint())
	case recordRestart:
		g.redoRestart(r.Uint(), ReadBallot(&r))
	case recordJump:
		g.redoRestartLog(r.Uint(), ReadBallot(&r))
	case recordDrop:
		g.redoDrop()
	default:
		r.Fail()
	}
	return r.Err()
}

func replayRound(record []byte, group func(shard int) *Group) error {
	s := Split(record)
	for s.Kind == KindAppend && s.Next() {
		var m appendMessage
		r := codec.NewReader(s.Fields)
		if m.read(&r, s.Head); r.Err() != nil {
			return r.Err()
		}
		if g := group(s.Shard); g != nil {
			if err := g.redoAppend(&m); err != nil {
				return err
			}
		}
	}
	if s.Kind != KindAppend {
		return codec.ErrMalformed
	}
	return s.Err()
}

func (g *Group) redoAppend(m *appendMessage) error {
	if _, err := m.end(); err != nil || m.prev > g.log.end() {
		return fmt.Errorf("shard %d: entries after %d do not follow the log's end at %d", g.log.shard, m.prev, g.log.end())
	}
	g.accept(&m.batch)
	g.commit, g.trimTo, g.unsaved = max(g.commit, min(m.commit, g.log.end())), max(g.trimTo, m.trimTo), true
	g.apply()
	return nil
}

// Save writes the logs to their table, ahead of a checkpoint.
func (n *Node) Save() {
	n.closeRecord()
	n.Apply()
	for _, g := range n.groups {
		if g != nil && g.unsaved {
			g.apply()
			g.save()
		}
	}
}

func (g *Group) save() {
	s, l := &g.node.store, &g.log
	g.unsaved = false
	if !g.joined {
		s.Delete(s.saved, strconv.Itoa(l.shard))
		return
	}
	b := codec.Uint(codec.Uint(codec.Uint(s.scratch[:0], l.base), l.paged), l.applied)
	b = codec.AppendList(b, l.pages, codec.Uint)
	terms := append(slices.Clip(l.older), l.newest)
	terms = slices.DeleteFunc(terms, func(t term) bool { return t.first > l.paged })
	b = codec.AppendList(b, terms, func(b []byte, t term) []byte { return t.ballot.Append(codec.Uint(b, t.first)) })
	b, _ = l.encode(b, l.paged, l.end(), math.MaxInt/2, nil)
	s.Put(s.saved, strconv.Itoa(l.shard), b)
	s.reuse(b)
}

// Load reads the logs as of the disk's last checkpoint. group returns a shard's Group.
func (n *Node) Load(group func(shard int) *Group) (err error) {
	var keys []string
	n.store.Scan(n.store.saved, "", func(key string, _ []byte) bool {
		if key != unusedKey {
			keys = append(keys, string([]byte(key)))
		}
		return true
	})
	for _, key := range keys {
		shard, keyErr := strconv.Atoi(key)
		if keyErr == nil {
			err = group(shard).load(n.store.Get(n.store.saved, key))
		}
		if err = errors.Join(keyErr, err); err != nil {
			return fmt.Errorf("reading the log of shard %s: %w", key, err)
		}
	}
	return nil
}

func (g *Group) load(saved []byte) error {
	r, l := codec.NewReader(saved), &g.log
	l.base, l.paged, g.commit = r.Uint(), r.Uint(), r.Uint()
	l.pages = codec.ReadList(&r, (*codec.Reader).Uint)
	terms := codec.ReadList(&r, func(r *codec.Reader) term { return term{r.Uint(), ReadBallot(r)} })
	if len(terms) == 0 {
		return codec.ErrMalformed
	}
	l.older, l.newest, l.applied = terms[:len(terms)-1], terms[len(terms)-1], l.paged
	b := batch{l.paged, l.newest.ballot, r.Rest()}
	if end, err := b.end(); err != nil || end < g.commit {
		return codec.ErrMalformed
	}
	g.accept(&b)
	l.applied = max(l.applied, g.commit) // the tables have them already
	g.joined = true
	return nil
}

// Restore makes the log an empty one, which goes on after an entry that the tables are taken to have. Nothing is logged.
func (g *Group) Restore(index uint64, ballot Ballot) {
	g.joined, g.unsaved = true, true
	g.redoRestartLog(index, ballot)
}
