package logmodel

import (
	"bytes"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/replication"
)

// tables stands for a member's replica. Its levels change by the same rules.
type tables struct {
	role, level cluster.Level
	origin      uint64
	entries     []string // the names of all applied entries, unless the level is Nothing
}

// An entry is a name and dots for padding, after wholeMark if it builds on no earlier state. A leader's first is empty.
var wholeMark = []byte("+")

func entryName(entry []byte) string { return string(bytes.Trim(entry, ".+")) }

// held is an entry that a machine has been given.
type held struct {
	name  string
	whole bool // it could then rebuild the state that the entry leads to
}

func (t *tables) Role() cluster.Level  { return t.role }
func (t *tables) Level() cluster.Level { return t.level }
func (t *tables) Origin() uint64       { return t.origin }

func (t *tables) Join(role cluster.Level, origin uint64, fromStart bool) {
	if origin != t.origin {
		t.level = min(t.level, cluster.Keys)
	}
	t.role, t.level, t.origin = role, min(t.level, role), origin
	if fromStart {
		t.level = role
	}
	if t.level == cluster.Nothing {
		t.entries = nil
	}
}

func (t *tables) clone() tables { return tables{t.role, t.level, t.origin, slices.Clone(t.entries)} }

func (t *tables) append(b []byte) []byte {
	b = codec.Uint(codec.Uint(codec.Uint(b, t.role), t.level), t.origin)
	return codec.AppendList(b, t.entries, codec.Bytes)
}

func readTables(r *codec.Reader) tables {
	return tables{cluster.Level(r.Uint()), cluster.Level(r.Uint()), r.Uint(), codec.ReadList(r, (*codec.Reader).Text)}
}

// Apply implements replication.Machine, as do the methods below and those of tables.
func (p *seat) Apply(index uint64, entry []byte) {
	name := entryName(entry)
	p.world.checkApplied(p, index, name)
	if p.level != cluster.Nothing {
		p.entries = append(p.entries, name)
	}
}

func (p *seat) Appended(entry []byte) {
	p.hold(entryName(entry), bytes.HasPrefix(entry, wholeMark) || p.level == cluster.States)
}

func (*seat) Ready() bool { return true }

func (p *seat) Clear() {
	p.world.checkNotBehind(p)
	p.world.checkKeepsCopy(p)
	p.tables = tables{origin: p.origin}
}

func (p *seat) Join(role cluster.Level, origin uint64, fromStart bool) {
	if role == cluster.Nothing {
		p.world.checkKeepsCopy(p)
	}
	p.tables.Join(role, origin, fromStart)
}

func (p *seat) SetAside() { p.isAside = true }

func (p *seat) AppendWhole(b []byte, index uint64) []byte {
	entry := p.group.Entry(index)
	return append(append(b, wholeMark...), bytes.TrimPrefix(entry, wholeMark)...)
}

func (p *seat) Truncated()    {}
func (p *seat) Dropping()     {}
func (p *seat) StateChanged() {}
func (p *seat) Progressed()   {}

func (p *seat) CommittedLate(ballot replication.Ballot, index uint64) {
	p.world.checkCommittedLate(lateCommit{slot{ballot, int(index)}, p.id})
}

// replaceTables logs and makes the change that a copy or a state recovery ends with.
func (p *seat) replaceTables(t tables) {
	p.group.Record()
	p.disk.AppendWAL(t.append([]byte{tablesTag, byte(p.world.number)}))
	p.tables = t.clone()
}
