package monitor

import (
	"encoding/binary"
	"slices"
	"sort"

	"rove.example/rove/internal/base/codec"
)

// Release bb9736ec filed all digests in pieces. It put the names of those in a folder, which is a piece too, and the names
// of folders in a higher one. Such folders are still read, and no more are made.
//
// A folder has a count, each member's number, size and hash, and then for each source a seq of coverBytes.
// That source's digests up to this seq are in the folder, or were filed before it.

const (
	coverBytes = 4
	// maxLevel is more than 2^64 events need.
	maxLevel = 20
)

// latestFiled returns the last pieces that the state names, as far as they have a level.
func (p *pieces) latestFiled(level uint8) []piece {
	first := len(p.filed)
	for first > 0 && p.filed[first-1].level == level {
		first--
	}
	return p.filed[first:]
}

func (m *Monitor) appendFolder(p piece, events uint64) []byte {
	return codec.Uint(codec.Fixed64(codec.Uint(codec.Uint(m.begin(tagFolder), p.level), p.size), p.hash), events)
}

func (m *Monitor) decodeFolder(r *codec.Reader) {
	p, folder := &m.pieces, piece{level: uint8(r.Below(maxLevel)), size: r.Below(maxLog), hash: r.Fixed64()}
	if folder.level == 0 {
		r.Fail()
		return
	}
	m.history.filed = max(m.history.filed, r.Uint())
	members := len(p.latestFiled(folder.level - 1))
	m.garbage += members * filedBytes
	p.filed = append(p.filed[:len(p.filed)-members], p.next(folder))
}

// openFolder returns a reader at a folder's members, and how many those are. There are none if it is not to be had.
func (m *Monitor) openFolder(among []piece, i int) (r codec.Reader, members int) {
	r = codec.NewReader(m.readFiled(among, i))
	members = r.Count()
	m.search.visits += int64(members)
	return r, members
}

func readMember(r *codec.Reader, level uint8) piece {
	return piece{number: r.Below(maxPieces), size: r.Below(maxLog), hash: r.Fixed64(), level: level}
}

func (m *Monitor) membersOf(among []piece, i int) []piece {
	r, n := m.openFolder(among, i)
	members := make([]piece, n)
	for j := range members {
		members[j] = readMember(&r, among[i].level-1)
	}
	return members
}

// covers reports whether a folder shows that no later piece has an event's digest.
func (m *Monitor) covers(among []piece, i int, at place) bool {
	r, n := m.openFolder(among, i)
	for range n {
		readMember(&r, 0)
	}
	cover := r.Rest()
	return (at.source+1)*coverBytes <= len(cover) && at.seq <= uint64(binary.BigEndian.Uint32(cover[at.source*coverBytes:]))
}

// filedDigest looks among some filed pieces, of which the folders come first. It begins at the last that may have the
// digest. Only an event that waited for its past is in an earlier one.
func (m *Monitor) filedDigest(among []piece, at place) (value uint64, known bool) {
	folders := sort.Search(len(among), func(i int) bool { return among[i].level == 0 })
	end := len(among)
	if last := sort.Search(folders, func(i int) bool { return m.covers(among, i, at) }); last < folders {
		end = last + 1
	}
	for i, p := range slices.Backward(among[:end]) {
		switch {
		case m.search.stopped():
			return 0, false
		case p.level > 0:
			value, known = m.filedDigest(m.membersOf(among, i), at)
		default:
			m.search.visits++
			value, known = findDigest(m.readFiled(among, i), at)
		}
		if known {
			break
		}
	}
	return value, known
}
