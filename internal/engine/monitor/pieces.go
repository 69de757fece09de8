package monitor

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/engine/rules"
)

// HasPieces reports whether the state has set anything apart that a new event may need.
func (m *Monitor) HasPieces() bool { return m.pieces.Any() }

// PieceCount is how many pieces the monitor has, with those of digests.
func (m *Monitor) PieceCount() int { return m.pieces.Count() }

// Use makes m look for its pieces in a cache, and put new ones there. It holds until the next Load.
func (m *Monitor) Use(c *piece.Cache) { m.pieces.Use(c) }

// PieceCache returns the cache in use, which is a new one if there was none.
func (m *Monitor) PieceCache() *piece.Cache { return m.pieces.Cache() }

// NewPieces returns the pieces made since it was last called, or since Load or Extend, and the number of the first.
// They must be stored no later than the state.
func (m *Monitor) NewPieces() (first int, made [][]byte) { return m.pieces.TakeNew() }

// ForgetNeedlessPieces takes those out of the cache that a cut has made needless. NewPieces then gives them as empty, if it has yet to give them.
func (m *Monitor) ForgetNeedlessPieces() { m.pieces.ForgetNeedless() }

// MayNeedPiece is false for a piece that a cut has made needless.
func (m *Monitor) MayNeedPiece(number int) bool { return m.pieces.MayNeed(number) }

// Unsaved is the size of what State and NewPieces would give as new.
func (m *Monitor) Unsaved() int { return len(m.log) - m.kept + m.pieces.NewBytes() }

// Lacks reports whether a call has failed for want of a piece or a row. The monitor is then useless until the next Load.
func (m *Monitor) Lacks() bool { return m.pieces.Lacks() || m.ledger.lacks }

// Wanted lists the pieces to fetch when the monitor Lacks one.
func (m *Monitor) Wanted() []piece.ID { return m.pieces.Wanted() }

// goesApart reports whether a part of the current event with this size is to become a piece.
func (m *Monitor) goesApart(size int) bool {
	if m.encoding <= AbridgedValues {
		return false
	}
	return size > inlineBytes && (len(m.log) >= largeState || m.HasPieces()) || size > 0 && m.encoding == EverythingApart
}

// setApart makes b a piece, and returns its number.
func (m *Monitor) setApart(b []byte) int {
	m.commit(m.appendPiece(len(b), m.pieces.Hold(b)))
	return m.pieces.Count() - 1
}

func (m *Monitor) appendPiece(size int, hash uint64) []byte {
	return codec.Fixed64(codec.Uint(m.begin(tagPiece), size), hash)
}

// apartTag and a piece's number stand as one value in place of all of an event's.
const apartTag = 2 // no JSON starts with it, nor any shortened value

// setValuesApart is due before the current event's values are written.
func (m *Monitor) setValuesApart() {
	c := &m.current
	if c.piece == none {
		size := len(c.raw)
		for _, raw := range c.raw {
			size += len(raw)
		}
		if !m.goesApart(size) {
			return
		}
		c.piece = m.setApart(appendValues(make([]byte, 0, size+2*len(c.raw)), c.raw))
	}
	c.raw = append(c.raw[:0], codec.Uint([]byte{apartTag}, c.piece))
}

// pieceAt returns the piece that has the values for which an offset in the log stands, or none.
func (m *Monitor) pieceAt(offset uint32, typ *rules.Type) int {
	if !m.HasPieces() || len(typ.Paths) == 0 {
		return none
	}
	r := codec.NewReader(m.log[offset:])
	r = codec.NewReader(r.Bytes())
	if r.Byte() != apartTag {
		return none
	}
	return r.Below(piece.MaxNumber)
}

// readValues returns a reader of the values for which an offset in the log stands.
func (m *Monitor) readValues(offset uint32, typ *rules.Type) codec.Reader {
	if number := m.pieceAt(offset, typ); number != none {
		return codec.NewReader(m.pieces.Get(number))
	}
	return codec.NewReader(m.log[offset:])
}

// apartName is a source whose name is a piece.
type apartName struct{ source, piece int }

// findName returns the name of a source that has a piece for one.
func (m *Monitor) findName(source int) string {
	names := m.history.apartNames
	i, _ := slices.BinarySearchFunc(names, source, func(n apartName, source int) int { return n.source - source })
	return codec.View(m.pieces.Get(names[i].piece))
}

// findNames gives all such sources their names, and reports whether it could.
func (m *Monitor) findNames() bool {
	for h := &m.history; h.named < len(h.apartNames); h.named++ {
		source := h.apartNames[h.named].source
		h.sources[source].name = m.findName(source)
		if h.sources[source].name == "" {
			return false
		}
	}
	return true
}
