package replica

import (
	"hash/maphash"
	"slices"

	"rove.example/rove/internal/base/codec"
)

// youngBytes is the room for an index's newest rows.
const youngBytes = 2 << 10

var youngSeed = maphash.MakeSeed()

// young is those rows. Most are deleted again before they would reach the table.
type young struct {
	rows  []byte // each behind its length, and deleted ones too
	slots []youngSlot
}

// youngSlot stands for a row that is not deleted, so that a search reads few cache lines.
type youngSlot struct{ hash, start uint16 }

func youngHash(row string) uint16 { return uint16(maphash.String(youngSeed, row)) }

func (y *young) at(s youngSlot) string { return new(codec.NewReader(y.rows[s.start:])).View() }

// all yields the oldest first.
func (y *young) all(yield func(row string) bool) {
	for _, s := range y.slots {
		if !yield(y.at(s)) {
			return
		}
	}
}

func (y *young) fits(row string) bool { return len(y.rows)+len(row)+2 <= youngBytes }

func (y *young) add(row string) {
	y.slots = append(y.slots, youngSlot{youngHash(row), uint16(len(y.rows))})
	y.rows = codec.Bytes(y.rows, row)
}

func (y *young) remove(row string) (found bool) {
	hash := youngHash(row)
	for i, s := range slices.Backward(y.slots) {
		if s.hash == hash && y.at(s) == row {
			y.slots = slices.Delete(y.slots, i, i+1)
			return true
		}
	}
	return false
}

// shrink frees the room of the deleted rows, and hands out the oldest until at most so many bytes are left.
func (y *young) shrink(keep int, store func(row string)) {
	first := len(y.slots)
	for ; first > 0; first-- {
		if keep -= len(y.at(y.slots[first-1])) + 1; keep < 0 {
			break
		}
	}
	old := *y
	y.rows, y.slots = y.rows[:0], y.slots[:0]
	for i, s := range old.slots {
		if i < first {
			store(old.at(s))
			continue
		}
		y.slots = append(y.slots, youngSlot{s.hash, uint16(len(y.rows))})
		y.rows = codec.Bytes(y.rows, old.at(s))
	}
}
