package monitor

import (
	"slices"
	"sort"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
)

// A large state stops growing by an event's bulky parts: its values, the results of its guards, the edges
// that it waits for, and a long name. Each becomes a piece, which never changes, and the state keeps its size and hash.
// The caller stores the pieces, and brings them back when the monitor lacks one.
// See journal/large-states.md.

// pieces is a monitor's knowledge of its pieces, which are numbered from 0.
type pieces struct {
	count int
	list  []piece // those that a new event may need
	bytes int     // their size
	filed []piece // those that have digests or are folders, and are in no folder. See digests.go
	// The caller has those before saved. The others take unsavedBytes.
	saved, unsavedBytes int
	cache               *PieceCache // nil until it is needed
	// The first that was not to be had is among[lacked-1], unless lacked is 0.
	among     []piece
	lacked    int
	dropped   bool // a cut has stopped naming some
	readBytes int  // what the cache's reads have cost
}

type piece struct {
	number, size int
	hash         uint64
	level        uint8 // above 0 for a folder
}

func (p piece) id() PieceID { return PieceID{p.number, p.size, p.hash} }

// next gives a piece the next number.
func (p *pieces) next(made piece) piece {
	made.number = p.count
	p.count++
	return made
}

func (p *pieces) add(made piece) {
	p.list, p.bytes = append(p.list, p.next(made)), p.bytes+made.size
}

// find returns the place in the list of the piece with a number, or none.
func (p *pieces) find(number int) int {
	end := min(number+1, len(p.list))
	first := min(max(0, number-(p.count-len(p.list))), end)
	if i, found := sort.Find(end-first, func(i int) int { return number - p.list[first+i].number }); found {
		return first + i
	}
	return none
}

// readNumber reads that of a piece in the list. It fails, or has failed before, if it returns none.
func (p *pieces) readNumber(r *codec.Reader) int {
	if number := index(r, p.count); number != none && p.find(number) != none {
		return number
	}
	r.Fail()
	return none
}

// PieceID names a piece of a monitor.
type PieceID struct {
	Number, Size int
	Hash         uint64
}

// HasPieces reports whether the state has set anything apart that a new event may need.
func (m *Monitor) HasPieces() bool { return len(m.pieces.list) > 0 }

// PieceCount is how many pieces the monitor has, with those of digests.
func (m *Monitor) PieceCount() int { return m.pieces.count }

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
	for number := p.saved; number < p.count; number++ {
		made = append(made, p.cache.bytesOf(number))
	}
	m.ForgetSparePieces()
	first, p.saved, p.unsavedBytes = p.saved, p.count, 0
	return first, made
}

// ForgetSparePieces takes those out of the cache that a cut has made needless. NewPieces then gives them as empty, if it has yet to give them.
func (m *Monitor) ForgetSparePieces() {
	if p := &m.pieces; p.dropped && p.cache != nil {
		p.cache.keepOnly(m.MayNeedPiece)
	}
	m.pieces.dropped = false
}

// MayNeedPiece is false for a piece that a cut has made needless.
func (m *Monitor) MayNeedPiece(number int) bool {
	p := &m.pieces
	return number >= p.count || p.find(number) != none ||
		slices.ContainsFunc(p.filed, func(filed piece) bool { return filed.number == number || filed.level > 0 && filed.number > number })
}

// Unsaved is the size of what State and NewPieces would give as new.
func (m *Monitor) Unsaved() int { return len(m.log) - m.kept + m.pieces.unsavedBytes }

// Lacks reports whether a call has failed for want of a piece or a row. The monitor is then useless until the next Load.
func (m *Monitor) Lacks() bool { return m.pieces.lacked != 0 || m.ledger.lacks }

// Wanted lists the pieces to fetch when the monitor Lacks one: that one, and then its older and
// newer neighbours of the same kind. They about double the cache, so that even a search of all is begun only a few times.
func (m *Monitor) Wanted() (wanted []PieceID) {
	list, lacked, cache, room := m.pieces.list, m.pieces.lacked, m.PieceCache(), leastWanted
	if lacked != 0 {
		list = m.pieces.among
	}
	for _, p := range list {
		if cache.has(p.number, p.hash) {
			room += p.size
		}
	}
	for i := 0; i < len(list) && room > 0; i++ {
		p := list[i]
		if i < lacked {
			p = list[lacked-1-i]
		}
		if !cache.has(p.number, p.hash) {
			wanted, room = append(wanted, p.id()), room-p.size
		}
	}
	return wanted
}

// piece returns a piece of the list. If it is not to be had, the result is nil and the work in hand is abandoned.
func (m *Monitor) piece(number int) *cachedPiece {
	i := m.pieces.find(number)
	if i == none {
		m.lack(nil, 0)
		return nil
	}
	p, read := m.fetch(m.pieces.list, i)
	if read {
		m.pieces.readBytes += readOverhead + m.pieces.list[i].size
	}
	return p
}

// fetch is piece for one of any list. It reports whether it has called the cache's Read.
func (m *Monitor) fetch(among []piece, i int) (_ *cachedPiece, read bool) {
	cache, p := m.PieceCache(), among[i]
	if cached := cache.find(p.number, p.hash); cached != nil {
		if !cached.shelved || cached.bytes != nil {
			return cached, false
		}
		cache.borrow(p.number)
		m.search.visits += int64(readOverhead+p.size) / shelvedBytesPerWork
	}
	if read = !cache.has(p.number, p.hash) && cache.Read != nil && !m.Lacks(); read {
		cache.Put(p.number, cache.Read(p.id()))
	}
	cached := cache.find(p.number, p.hash)
	if cached == nil {
		m.lack(among, i)
	}
	return cached, read
}

func (m *Monitor) lack(among []piece, i int) {
	if !m.Lacks() {
		m.pieces.among, m.pieces.lacked = slices.Clone(among), i+1
	}
	m.search.abandon()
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
	return m.pieces.count - 1
}

// hold keeps the bytes of the next piece for NewPieces, and returns their hash.
func (m *Monitor) hold(b []byte) uint64 {
	cache, number := m.PieceCache(), m.pieces.count
	cache.Put(number, b)
	m.pieces.unsavedBytes += len(b)
	return cache.at(number).hash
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
	return r.Below(maxPieces)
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
