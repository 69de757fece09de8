package store

import (
	"encoding/binary"
	"slices"
	"strings"
)

// fewToSort entries are compared by their keys.
const fewToSort = 6

// sort puts entries in the order of their keys, which are alike before an offset. Comparing two takes several reads of memory,
// so it sorts them as numbers, by the first four bytes in which they differ, and then those that tie. room has a place for each.
func (s *slab) sort(ids []entryID, offset int, room []uint64) {
	rest := func(id entryID) string {
		key := s.key(id)
		return key[min(offset, len(key)):]
	}
	if len(ids) <= fewToSort {
		s.sortByKey(ids)
		return
	}
	shared := rest(ids[0])
	for _, id := range ids {
		key, n := rest(id), 0
		for n < len(shared) && n < len(key) && key[n] == shared[n] {
			n++
		}
		shared = shared[:n]
	}
	offset, room = offset+len(shared), room[:len(ids)]
	for i, id := range ids {
		var next [4]byte
		copy(next[:], rest(id))
		room[i] = uint64(binary.BigEndian.Uint32(next[:]))<<32 | uint64(id)
	}
	if slices.Sort(room); room[0]>>32 == room[len(room)-1]>>32 { // some keys end where others have zeros
		s.sortByKey(ids)
		return
	}
	first := 0
	for i, number := range room {
		if ids[i] = entryID(number); i+1 == len(room) || room[i+1]>>32 != number>>32 {
			s.sort(ids[first:i+1], offset+4, room[first:])
			first = i + 1
		}
	}
}

func (s *slab) sortByKey(ids []entryID) {
	if len(ids) > 1 {
		slices.SortFunc(ids, func(a, b entryID) int { return strings.Compare(s.key(a), s.key(b)) })
	}
}
