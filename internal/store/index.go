package store

// index finds entries by hash. It is a linear-probing table with no pointers for
// the garbage collector to follow. A slot is 32 bits of hash, then an entry's id;
// 0 is a free slot.
type index struct {
	slots []uint64
	used  int
}

func slotOf(hash uint32, id entryID) uint64 { return uint64(hash)<<32 | uint64(id) }

// home scales the hash to the table, so growing moves through memory in order.
func (x *index) home(hash uint32) int { return int(uint64(hash) * uint64(len(x.slots)) >> 32) }

func (x *index) next(i int) int { return (i + 1) & (len(x.slots) - 1) }

func (x *index) add(hash uint32, id entryID) {
	if x.used++; x.used*4 > len(x.slots)*3 {
		old := x.slots
		x.slots = make([]uint64, 2*len(old))
		for _, slot := range old {
			if slot != 0 {
				x.place(slot)
			}
		}
	}
	x.place(slotOf(hash, id))
}

func (x *index) place(slot uint64) {
	i := x.home(uint32(slot >> 32))
	for x.slots[i] != 0 {
		i = x.next(i)
	}
	x.slots[i] = slot
}

// remove frees a slot, and moves back the slots that had probed past it.
func (x *index) remove(hash uint32, id entryID) {
	hole := x.home(hash)
	for x.slots[hole] != slotOf(hash, id) {
		hole = x.next(hole)
	}
	mask := len(x.slots) - 1
	for i := x.next(hole); x.slots[i] != 0; i = x.next(i) {
		if (i-x.home(uint32(x.slots[i]>>32)))&mask >= (i-hole)&mask {
			x.slots[hole], hole = x.slots[i], i
		}
	}
	x.slots[hole] = 0
	x.used--
}
