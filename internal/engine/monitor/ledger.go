package monitor

import (
	"crypto/sha256"
	"slices"

	"rove.example/rove/internal/base/codec"
)

// What a long key must remember of each past source and each past event lies outside its state, in the rows of a ledger.
// The state names none of them. The caller stores them, and finds them by their keys. See journal/rows-of-a-long-key.md.
//
// A row may be stored while the state that it came with is not. So a row is read only if the state has no such source or
// digest, and a source's row is made only if the stored state has that source. None is made before a cut is stored.

// RowKey names a row among those of one key.
type RowKey = [16]byte

// Row replaces any other with its key. It is never empty.
type Row struct {
	Key   RowKey
	Bytes []byte
}

// The kinds of row. Each is the first byte of their keys.
const (
	// DigestRows serve only to tell a conflict from a repeat, and may expire.
	DigestRows byte = iota
	sourceRows
	processRows
	// JudgedRows are the caller's own, and no monitor reads them.
	JudgedRows
)

type ledger struct {
	read func(RowKey) (row []byte, known bool)
	// The caller lacks made, and has a state with so many of the sources. stored says that it may have rows.
	made    []Row
	byKey   map[RowKey]int
	sources int
	stored  bool

	wanted []RowKey
	lacks  bool
}

// Consult makes m look for its rows with read, which returns nil if there is none. It holds until the next Load.
// Without it, a monitor keeps the rows that it makes, and Lacks any other.
func (m *Monitor) Consult(read func(RowKey) (row []byte, known bool)) { m.ledger.read = read }

// NewRows returns those made since it was last called, or since Load or Extend. They must be stored no later than the state.
func (m *Monitor) NewRows() []Row {
	l := &m.ledger
	made := l.made
	*l = ledger{read: l.read, sources: len(m.history.sources), stored: m.cut.number > 0}
	return made
}

// WantedRows returns the keys for which Foresee or Fold has had no answer since it was last called.
func (m *Monitor) WantedRows() []RowKey {
	wanted := m.ledger.wanted
	m.ledger.wanted = nil
	return wanted
}

// DifferentRows sorts keys, and returns each once.
func DifferentRows(keys []RowKey) []RowKey {
	slices.SortFunc(keys, func(a, b RowKey) int { return slices.Compare(a[:], b[:]) })
	return slices.Compact(keys)
}

func (m *Monitor) rowKey(kind byte, name string, block uint64) RowKey {
	return saltedRowKey(m.cut.salt, kind, name, block)
}

// JudgedRowKey returns that of a source. It has no salt, so it outlasts a lost state.
func JudgedRowKey(source string) RowKey { return saltedRowKey(0, JudgedRows, source, 0) }

func saltedRowKey(salt uint64, kind byte, name string, block uint64) (key RowKey) {
	var room [96]byte
	sum := sha256.Sum256(append(codec.Uint(codec.Fixed64(room[:0], salt), block), name...))
	key[0] = kind
	copy(key[1:], sum[:])
	return key
}

// peek returns a row or nil, if that is known. Otherwise the row is wanted.
func (m *Monitor) peek(key RowKey) (row []byte, known bool) {
	l := &m.ledger
	if i, ok := l.byKey[key]; ok {
		return l.made[i].Bytes, true
	}
	if known = !l.stored; !known && l.read != nil {
		row, known = l.read(key)
	}
	if m.work.Visit(rowWork); !known {
		row, l.wanted = nil, append(l.wanted, key)
	}
	return row, known
}

// row is peek for work that is abandoned if the row is not known.
func (m *Monitor) row(key RowKey) []byte {
	row, known := m.peek(key)
	if !known {
		m.ledger.lacks = true
		m.work.Abandon()
	}
	return row
}

// mayFile reports whether rows may be made, and mayRetire whether that of a source may.
func (l *ledger) mayFile() bool { return l.stored || l.read == nil }

func (l *ledger) mayRetire(source int) bool { return l.stored && source < l.sources || l.read == nil }

func (l *ledger) put(key RowKey, row []byte) {
	if i, ok := l.byKey[key]; ok {
		l.made[i].Bytes = row
		return
	}
	if l.byKey == nil {
		l.byKey = map[RowKey]int{}
	}
	l.byKey[key], l.made = len(l.made), append(l.made, Row{key, row})
}
