package monitor

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/model/event"
)

// Digests tell a repeat from a conflict. A state has those of each source's first event and of the key's latest.
// All are also filed, in pieces before the first cut and in rows after it, which only the repeat of an old event reads.
// So a state with no other pieces is whole by itself. See journal/bugs/old-identity-passes-as-repeat.md.

// A filed piece has recentDigests entries in ascending order. Each is a place and a digest, of these widths.
const (
	placeBytes = 2 + 8
	entryBytes = placeBytes + 6
)

// filedBytes is what the state takes to name such a piece.
const filedBytes = 10

type digest struct {
	seq    uint64
	source int32
	value  uint64
}

// unfiled is how many of the latest digests are yet to be filed.
func (m *Monitor) unfiled() int {
	return int(min(m.events-m.history.filed, uint64(len(m.history.recent))))
}

// latestDigests returns those that the state must keep.
func (m *Monitor) latestDigests() []digest {
	recent := m.history.recent
	if m.cut.number > 0 {
		return recent
	}
	return recent[max(0, len(recent)-max(recentDigests, m.unfiled())):]
}

// fileDigests files those that are about to leave the state.
func (m *Monitor) fileDigests() {
	if m.cut.number > 0 && m.untidy() && !m.work.Abandoned() && m.findNames() {
		m.fileBlocks()
		m.compact()
	}
	for m.cut.number == 0 && m.encoding > AbridgedValues && m.unfiled() > recentDigests {
		unfiled := m.latestDigests()
		var entries [][]byte
		for _, d := range unfiled[:recentDigests] {
			entries = append(entries, newestFormat.appendDigest(sortable(place{int(d.source), d.seq}), d.value))
		}
		slices.SortFunc(entries, bytes.Compare)
		hash := m.pieces.Hold(slices.Concat(entries...))
		m.commit(m.appendFiled(hash, m.events-uint64(len(unfiled)-recentDigests)))
	}
}

// A row has the digests of one block of a source's events.
const digestsInRow = 16

func blockOf(seq uint64) uint64 { return (seq - 1) / digestsInRow }

// fileBlocks moves to rows the blocks whose events are all ready or lapsed, and are not among the latest. A compaction must follow.
func (m *Monitor) fileBlocks() {
	if !m.ledger.mayFile() {
		return
	}
	h := &m.history
	block := func(d digest) place { return place{int(d.source), blockOf(d.seq)} }
	older := h.recent[:max(0, len(h.recent)-min(recentDigests, m.sizes.Recent))]
	latest, open := h.recent[len(older):], map[place]bool{}
	for _, d := range latest {
		open[block(d)] = true
	}
	older = slices.DeleteFunc(older, func(d digest) bool { return d.seq == 1 })
	slices.SortFunc(older, func(a, b digest) int { return cmp.Or(int(a.source-b.source), cmp.Compare(a.seq, b.seq)) })
	kept := older[:0]
	for len(older) > 0 {
		at, n := block(older[0]), 1
		for n < len(older) && block(older[n]) == at {
			n++
		}
		switch s, lapsed := &h.sources[at.source], h.lapsesOf(at.source); {
		case open[at] || blockOf(s.ready+1) == at.seq:
			kept = append(kept, older[:n]...)
		case blockOf(s.ready+1) > at.seq || n == digestsInRow && lapsed.blocks(older[0].seq):
			m.ledger.put(m.rowKey(DigestRows, s.name, at.seq), appendDigests(nil, older[:n]))
		default: // the block may never be whole
			kept = append(kept, slices.DeleteFunc(older[:n], func(d digest) bool { return lapsed.has(d.seq) })...)
		}
		older = older[n:]
	}
	h.recent = append(h.recent[:len(kept)], latest...)
}

// appendDigests writes some of one source's.
func appendDigests(b []byte, digests []digest) []byte {
	var last uint64
	return codec.AppendList(b, digests, func(b []byte, d digest) []byte {
		b, last = newestFormat.appendDigest(codec.Uint(b, d.seq-last), d.value), d.seq
		return b
	})
}

func readDigests(r *codec.Reader) (digests []digest) {
	var seq uint64
	for range r.Count() {
		seq += r.Uint()
		digests = append(digests, digest{seq: seq, value: newestFormat.readDigest(r)})
	}
	return digests
}

func sortable(at place) []byte {
	b := make([]byte, 0, placeBytes+8)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(b, uint16(at.source)), at.seq)
}

func (m *Monitor) appendFiled(hash, events uint64) []byte {
	return codec.Uint(codec.Fixed64(m.begin(tagFiled), hash), events)
}

func (m *Monitor) decodeFiled(r *codec.Reader) {
	m.pieces.AddFiled(recentDigests*entryBytes, r.Fixed64())
	m.history.filed = max(m.history.filed, r.Uint())
}

func (m *Monitor) appendFolder(p piece.Named, events uint64) []byte {
	return codec.Uint(codec.Fixed64(codec.Uint(codec.Uint(m.begin(tagFolder), p.Level), p.Size), p.Hash), events)
}

func (m *Monitor) decodeFolder(r *codec.Reader) {
	level, size, hash := uint8(r.Below(piece.MaxLevel)), r.Below(maxLog), r.Fixed64()
	if level == 0 {
		r.Fail()
		return
	}
	m.history.filed = max(m.history.filed, r.Uint())
	m.garbage += m.pieces.AddFolder(level, size, hash) * filedBytes
}

// digest returns that of an event that has arrived, if it is still known. If its source is none, it is retired.
func (m *Monitor) digest(id event.ID, at place, retired *retiree) (value uint64, known bool) {
	h := &m.history
	first, filedAs, unfiled := retired.first, retired.filedAs, retired.digests
	if at.source != none {
		first, filedAs, unfiled = h.sources[at.source].first, m.filedAs(at.source), m.latestDigests()
	}
	if w := m.waiting.find(at); w != none {
		return m.waiting.waiters[w].digest, true
	}
	if at.seq == 1 {
		return first, true
	}
	for _, d := range slices.Backward(unfiled) {
		if d.seq == at.seq && int(d.source) == max(at.source, 0) {
			return d.value, true
		}
	}
	if m.cut.number > 0 {
		for _, d := range readDigests(new(codec.NewReader(m.row(m.rowKey(DigestRows, id.Source, blockOf(id.Seq)))))) {
			if d.seq == at.seq {
				return d.value, true
			}
		}
	}
	if filedAs == 0 {
		return 0, false
	}
	m.pieces.SearchFiled(filedAs-1, at.seq, func(filed []byte) bool {
		value, known = findDigest(filed, place{filedAs - 1, at.seq})
		return known
	})
	return value, known
}

// filedAs is that of a source's age.
func (m *Monitor) filedAs(source int) int {
	switch {
	case m.cut.number == 0:
		return source + 1
	case source < len(m.cut.ages):
		return m.cut.ages[source].filedAs
	}
	return 0
}

func findDigest(filed []byte, at place) (value uint64, found bool) {
	wanted := sortable(at)
	i, found := sort.Find(len(filed)/entryBytes, func(i int) int { return bytes.Compare(wanted, filed[i*entryBytes:][:placeBytes]) })
	if !found {
		return 0, false
	}
	return newestFormat.readDigest(new(codec.NewReader(filed[i*entryBytes+placeBytes:]))), true
}

// conflicts reports whether e differs from the event that has arrived at its place, as far as that is known.
func (m *Monitor) conflicts(e *event.Event, at place, retired *retiree) bool {
	if e.Dropped {
		return false
	}
	first, known := m.digest(e.ID, at, retired)
	if !known || m.Lacks() || first == m.format.digestOf(e.Digest) {
		return false
	}
	former := e.FormerDigests()
	m.work.Visit(len(e.Attrs) * digestWork)
	return first != m.format.digestOf(former.Summed) && (m.format != untrackedFormat || first != m.format.digestOf(former.Rounded))
}
