package replica

import (
	"bytes"
	"hash/maphash"

	"rove.example/rove/internal/base/codec"
)

// The indexes of all shards have youngBytes for their newest rows, and each has room between these bounds.
const youngBytes, leastYoungBytes, mostYoungBytes = 4 << 20, 2 << 10, 16 << 10

// SetShards says how many the cluster has.
func (d *Disk) SetShards(shards int) { d.youngShare = min(youngBytes/max(shards, 1), mostYoungBytes) }

func (d *Disk) youngRoom() int { return max(d.youngShare, leastYoungBytes) }

var youngSeed = maphash.MakeSeed()

// young is an index's newest rows. Most are deleted again before they would reach the table.
type young struct {
	rows  []byte // each behind its length, and deleted ones too
	tags  []byte // for each, a byte of its hash so that a search reads few cache lines, or 0 once it is deleted
	slots []youngSlot
}

type youngSlot struct{ hash, start uint16 }

func youngHash(row string) (tag byte, more uint16) {
	hash := maphash.String(youngSeed, row)
	return max(byte(hash), 1), uint16(hash >> 8)
}

func (y *young) at(i int) string { return new(codec.NewReader(y.rows[y.slots[i].start:])).View() }

func (y *young) len() int { return len(y.tags) - bytes.Count(y.tags, []byte{0}) }

// all yields the oldest first.
func (y *young) all(yield func(row string) bool) {
	for i, tag := range y.tags {
		if tag != 0 && !yield(y.at(i)) {
			return
		}
	}
}

func (y *young) add(row string) {
	tag, hash := youngHash(row)
	y.push(tag, hash, row)
}

func (y *young) push(tag byte, hash uint16, row string) {
	y.tags, y.slots = append(y.tags, tag), append(y.slots, youngSlot{hash, uint16(len(y.rows))})
	y.rows = codec.Bytes(y.rows, row)
}

func (y *young) remove(row string) (found bool) {
	tag, hash := youngHash(row)
	for i := 0; ; i++ {
		next := bytes.IndexByte(y.tags[i:], tag)
		if next < 0 {
			return false
		}
		if i += next; y.slots[i].hash == hash && y.at(i) == row {
			y.tags[i] = 0
			return true
		}
	}
}

// shrink frees the room of the deleted rows, and hands out the oldest until at most so many bytes are left.
func (y *young) shrink(keep int, store func(row string)) {
	first := len(y.tags)
	for ; first > 0; first-- {
		if y.tags[first-1] != 0 {
			keep -= len(y.at(first-1)) + 1
		}
		if keep < 0 {
			break
		}
	}
	old := *y
	y.rows, y.tags, y.slots = y.rows[:0], y.tags[:0], y.slots[:0]
	for i, tag := range old.tags {
		switch {
		case tag == 0:
		case i < first:
			store(old.at(i))
		default:
			y.push(tag, old.slots[i].hash, old.at(i))
		}
	}
}
