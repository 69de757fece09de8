package kestrel

const slotsInBlock = 256

// Slots has a T for each Item.Slot, which never moves. Finding one takes no read of cold memory, as a list of pointers would.
type Slots[T any] struct{ blocks []*[slotsInBlock]T }

// At returns a slot's value, which is zero at first.
func (s *Slots[T]) At(slot int) *T {
	for len(s.blocks) <= slot/slotsInBlock {
		s.blocks = append(s.blocks, new([slotsInBlock]T))
	}
	return &s.blocks[slot/slotsInBlock][slot%slotsInBlock]
}
