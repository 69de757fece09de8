package monitor

import (
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
)

// A large state stops growing by an event's bulky parts: its values, the results of its guards, the edges
// that it waits for, and a long name. Each becomes a piece, which never changes, and the state keeps its size and hash.
// The caller stores the pieces, and brings them back when the monitor lacks one.
// See journal/large-states.md.

// pieces is a monitor's knowledge of its pieces, which are numbered from 0.
type pieces struct {
	list  []piece
	bytes int
	filed int // how many have digests
	// The caller has those before saved. The others take unsavedBytes.
	saved, unsavedBytes int
	cache               *PieceCache // nil until it is needed
	lacked              int         // the first that was not to be had, counting from 1
	readBytes           int         // what the cache's reads have cost
}

type piece struct {
	size    int
	hash    uint64
	digests bool // see digests.go
}

func (p *pieces) add(next piece) {
	p.list, p.bytes = append(p.list, next), p.bytes+next.size
}

// PieceID names a piece of a monitor.
type PieceID struct {
	Number, Size int
	Hash         uint64
}

// HasPieces reports whether the state has set anything apart that a new event may need.
func (m *Monitor) HasPieces() bool { return len(m.pieces.list) > m.pieces.filed }

// PieceCount is how many pieces the state names, with those of digests.
func (m *Monitor) PieceCount() int { return len(m.pieces.list) }

// Piece names one of them.
func (m *Monitor) Piece(number int) PieceID {
	return PieceID{number, m.pieces.list[number].size, m.pieces.list[number].hash}
}

// Use makes m look for its pieces in a cache, and put new ones there. It holds until the next Load.
func (m *Monitor) Use(s *PieceCache) {
	m.pieces.cache = s
	s.uses++
	if s.rules != m.rules {
		s.rules = m.rules
		s.forgetValues()
	}
}

// PieceCache returns the cache in use, which is a new one if there was none.
func (m *Monitor) PieceCache() *PieceCache {
	if m.pieces.cache == nil {
		m.Use(new(PieceCache))
	}
	return m.pieces.cache
}

// NewPieces returns the pieces made since it was last called, or since Load or Extend, and the number of the first.
// They must be stored no later than the state.
func (m *Monitor) NewPieces() (first int, made [][]byte) {
	p := &m.pieces
	for number := p.saved; number < len(p.list); number++ {
		made = append(made, p.cache.pieces[number].bytes)
	}
	first, p.saved, p.unsavedBytes = p.saved, len(p.list), 0
	return first, made
}

// Unsaved is the size of what State and NewPieces would give as new.
func (m *Monitor) Unsaved() int { return len(m.log) - m.kept + m.pieces.unsavedBytes }

// Lacks reports whether a call has failed for want of a piece. The monitor is then useless until the next Load.
func (m *Monitor) Lacks() bool { return m.pieces.lacked != 0 }

// Wanted lists the pieces to fetch when the monitor Lacks one: that one, and then its older and
// newer neighbours of the same kind. They about double the cache, so that even a search of all is begun only a few times.
func (m *Monitor) Wanted() (wanted []PieceID) {
	list, cache, room := m.pieces.list, m.PieceCache(), leastWanted
	for number, p := range list {
		if cache.has(number, p.hash) {
			room += p.size
		}
	}
	lacked := min(m.pieces.lacked, len(list))
	digests := m.Lacks() && m.pieces.lacked == lacked && list[lacked-1].digests
	for i := 0; i < len(list) && room > 0; i++ {
		number := i
		if i < lacked {
			number = lacked - 1 - i
		}
		if p := list[number]; p.digests == digests && !cache.has(number, p.hash) {
			wanted, room = append(wanted, m.Piece(number)), room-p.size
		}
	}
	return wanted
}

// piece returns a piece. If it is not to be had, the result is nil and the work in hand is abandoned.
func (m *Monitor) piece(number int) *cachedPiece {
	if cache := m.PieceCache(); number < len(m.pieces.list) {
		hash := m.pieces.list[number].hash
		if cache.has(number, hash) && cache.pieces[number].shelved && cache.pieces[number].bytes == nil {
			cache.borrow(number)
			m.search.visits += int64(readOverhead+m.pieces.list[number].size) / shelvedBytesPerWork
		}
		if !cache.has(number, hash) && cache.Read != nil && !m.Lacks() {
			cache.Put(number, cache.Read(number))
			if p := m.pieces.list[number]; !p.digests { // those are few, and must leave a portion room for its verdicts
				m.pieces.readBytes += readOverhead + p.size
			}
		}
		if cache.has(number, hash) {
			return &cache.pieces[number]
		}
	}
	if !m.Lacks() {
		m.pieces.lacked = number + 1
	}
	m.search.abandon()
	return nil
}

func (m *Monitor) pieceBytes(number int) []byte {
	if p := m.piece(number); p != nil {
		return p.bytes
	}
	return nil
}

// goesApart reports whether a part of the current event with this size is to become a piece.
func (m *Monitor) goesApart(size int) bool {
	if m.encoding <= AbridgedValues {
		return false
	}
	return size > inlineBytes && (len(m.log) >= largeState || m.HasPieces()) || size > 0 && m.encoding == EverythingApart
}

// setApart makes b a piece, and returns its number.
func (m *Monitor) setApart(b []byte) int {
	m.commit(m.appendPiece(piece{size: len(b), hash: m.hold(b)}))
	return len(m.pieces.list) - 1
}

// hold keeps the bytes of the next piece for NewPieces, and returns their hash.
func (m *Monitor) hold(b []byte) uint64 {
	cache, number := m.PieceCache(), len(m.pieces.list)
	cache.Put(number, b)
	m.pieces.unsavedBytes += len(b)
	return cache.pieces[number].hash
}

func (m *Monitor) appendPiece(p piece) []byte {
	return codec.Fixed64(codec.Uint(m.begin(tagPiece), p.size), p.hash)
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
	return r.Below(maxLog)
}

// readValues returns a reader of the values for which an offset in the log stands.
func (m *Monitor) readValues(offset uint32, typ *rules.Type) codec.Reader {
	if number := m.pieceAt(offset, typ); number != none {
		return codec.NewReader(m.pieceBytes(number))
	}
	return codec.NewReader(m.log[offset:])
}

// valuesIn returns the values in a piece, for each of a type's paths.
func (m *Monitor) valuesIn(number int, typ *rules.Type) []rules.Value {
	p := m.piece(number)
	if p == nil {
		return make([]rules.Value, len(typ.Paths))
	}
	if len(p.values) != len(typ.Paths) {
		values := m.search.evaluator.ParseValues(p.bytes, len(typ.Paths), m.pieces.cache.parsedBytes < expandedBytes)
		if m.search.abandoned {
			return values // they mean nothing, and the cache outlasts this fold
		}
		p.values = values
		m.pieces.cache.parsedBytes += len(p.bytes)
	}
	return p.values
}

// apartName is a source whose name is a piece.
type apartName struct{ source, piece int }

// findName returns the name of a source that has a piece for one.
func (m *Monitor) findName(source int) string {
	names := m.history.apartNames
	i, _ := slices.BinarySearchFunc(names, source, func(n apartName, source int) int { return n.source - source })
	return codec.View(m.pieceBytes(names[i].piece))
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
