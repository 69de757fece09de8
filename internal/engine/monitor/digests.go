package monitor

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// Digests tell a repeat from a conflict. A state has those of each source's first event and of the key's latest.
// All are also filed in pieces, which only the repeat of an old event reads.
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
	return recent[max(0, len(recent)-max(recentDigests, m.unfiled())):]
}

// fileDigests makes pieces of the digests that are about to leave the state.
func (m *Monitor) fileDigests() {
	for m.encoding > AbridgedValues && m.unfiled() > recentDigests {
		unfiled := m.latestDigests()
		var entries [][]byte
		for _, d := range unfiled[:recentDigests] {
			entries = append(entries, newestFormat.appendDigest(sortable(place{int(d.source), d.seq}), d.value))
		}
		slices.SortFunc(entries, bytes.Compare)
		filed := piece{hash: m.hold(slices.Concat(entries...))}
		m.commit(m.appendFiled(filed, m.events-uint64(len(unfiled)-recentDigests)))
		m.closeFolders()
	}
}

func sortable(at place) []byte {
	b := make([]byte, 0, placeBytes+8)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(b, uint16(at.source)), at.seq)
}

func (m *Monitor) appendFiled(p piece, events uint64) []byte {
	return codec.Uint(codec.Fixed64(m.begin(tagFiled), p.hash), events)
}

func (m *Monitor) decodeFiled(r *codec.Reader) {
	m.pieces.filed = append(m.pieces.filed, m.pieces.next(piece{size: recentDigests * entryBytes, hash: r.Fixed64()}))
	m.history.filed = max(m.history.filed, r.Uint())
}

// digest returns the digest of an event that has arrived, if it is still known.
func (m *Monitor) digest(at place) (value uint64, known bool) {
	if w := m.waiting.find(at); w != none {
		return m.waiting.waiters[w].digest, true
	}
	if at.seq == 1 {
		return m.history.sources[at.source].first, true
	}
	for _, d := range slices.Backward(m.latestDigests()) {
		if d.seq == at.seq && int(d.source) == at.source {
			return d.value, true
		}
	}
	return m.filedDigest(m.pieces.filed, at)
}

// readFiled returns one of some filed pieces, or nil if it is not to be had.
// Its reads are few, and are not counted, since they must leave a portion room for its verdicts.
func (m *Monitor) readFiled(among []piece, i int) []byte {
	if p, _ := m.fetch(among, i); p != nil {
		return p.bytes
	}
	return nil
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
func (m *Monitor) conflicts(e *event.Event, at place) bool {
	if e.Dropped {
		return false
	}
	first, known := m.digest(at)
	if !known || m.Lacks() || first == m.format.digestOf(e.Digest) {
		return false
	}
	former := e.FormerDigests()
	m.search.visits += int64(len(e.Attrs)) * digestWork
	return first != m.format.digestOf(former.Summed) && (m.format != untrackedFormat || first != m.format.digestOf(former.Rounded))
}
