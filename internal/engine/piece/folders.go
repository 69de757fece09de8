package piece

import (
	"encoding/binary"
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
	// MaxLevel is more than 2^64 events need.
	MaxLevel = 20
)

// AddFolder names the next piece, a folder of the latest filed ones of the level below, and returns how many those are.
func (l *List) AddFolder(level uint8, size int, hash uint64) (members int) {
	first := len(l.filed)
	for first > 0 && l.filed[first-1].Level == level-1 {
		first--
	}
	members = len(l.filed) - first
	l.filed = append(l.filed[:first], l.next(Named{ID{Size: size, Hash: hash}, true, level}))
	return members
}

// readFiled returns one of some filed pieces, or nil if it is not to be had.
// Its reads are few, and are not counted, since they must leave a portion room for its verdicts.
func (l *List) readFiled(among []Named, i int) []byte {
	if p, _ := l.fetch(among, i); p != nil {
		return p.bytes
	}
	return nil
}

// openFolder returns a folder's members, and the seqs that follow them. There are none if it is not to be had.
func (l *List) openFolder(among []Named, i int) (members []Named, covers []byte) {
	r := codec.NewReader(l.readFiled(among, i))
	members = codec.ReadList(&r, func(r *codec.Reader) Named {
		return Named{ID{r.Below(MaxNumber), r.Below(maxSize), r.Fixed64()}, true, among[i].Level - 1}
	})
	l.work.Visit(len(members))
	return members, r.Rest()
}

// SearchFiled gives has the filed pieces that may have an event's digest until it says yes. It begins at the last of those.
// Only an event that waited for its past is in an earlier one.
func (l *List) SearchFiled(source int, seq uint64, has func(filed []byte) bool) bool {
	return l.searchAmong(l.filed, source, seq, has)
}

func (l *List) searchAmong(among []Named, source int, seq uint64, has func([]byte) bool) (found bool) {
	folders := sort.Search(len(among), func(i int) bool { return among[i].Level == 0 }) // they come first
	last := sort.Search(folders, func(i int) bool {
		_, covers := l.openFolder(among, i)
		return (source+1)*coverBytes <= len(covers) && seq <= uint64(binary.BigEndian.Uint32(covers[source*coverBytes:]))
	})
	if last == folders {
		last = len(among) - 1
	}
	for i := last; i >= 0 && !found && !l.work.Stopped(); i-- {
		if among[i].Level > 0 {
			members, _ := l.openFolder(among, i)
			found = l.searchAmong(members, source, seq, has)
		} else {
			l.work.Visit(1)
			found = has(l.readFiled(among, i))
		}
	}
	return found
}
