package bitset

import (
	"math/bits"
	"slices"
)

// Forest holds many large sets that differ little from one another. Each is a binary tree whose leaves are rows.
// Equal subtrees are stored once, so a set costs only what is new in it, and equal sets are the same tree.
type Forest struct {
	height int
	leaves interned[Row]
	forks  interned[[2]Tree]
}

// Tree is a leaf at height 0, and otherwise a fork.
type Tree int32

// EmptyTree is the empty set at any height.
const EmptyTree Tree = 0

// interned numbers different values, starting with the zero one.
type interned[T comparable] struct {
	values  []T
	numbers map[T]Tree
}

func newInterned[T comparable]() interned[T] {
	var zero T
	return interned[T]{[]T{zero}, map[T]Tree{zero: EmptyTree}}
}

func (in *interned[T]) number(v T) Tree {
	t, ok := in.numbers[v]
	if !ok {
		t, in.values = Tree(len(in.values)), append(in.values, v)
		in.numbers[v] = t
	}
	return t
}

// NewForest returns one for members below a limit.
func NewForest(limit int) Forest {
	return Forest{bits.Len(uint(limit / BandSize)), newInterned[Row](), newInterned[[2]Tree]()}
}

// Union returns that of some trees, which it may overwrite, and of some single members.
func (f *Forest) Union(trees []Tree, members []int) Tree {
	slices.Sort(members)
	return f.unite(trees, members, f.height, 0)
}

func (f *Forest) unite(trees []Tree, members []int, height, band int) Tree {
	slices.Sort(trees)
	if trees = slices.Compact(trees); len(trees) > 0 && trees[0] == EmptyTree {
		trees = trees[1:]
	}
	switch {
	case len(members) == 0 && len(trees) == 0:
		return EmptyTree
	case len(members) == 0 && len(trees) == 1:
		return trees[0]
	case height == 0:
		var leaf Row
		for _, t := range trees {
			leaf.Include(&f.leaves.values[t])
		}
		for _, member := range members {
			leaf[member%BandSize>>6] |= 1 << (member & 63)
		}
		return f.leaves.number(leaf)
	}
	var room [2][4]Tree
	lower, upper, middle := room[0][:0], room[1][:0], band+1<<(height-1)
	for _, t := range trees {
		lower, upper = append(lower, f.forks.values[t][0]), append(upper, f.forks.values[t][1])
	}
	n, _ := slices.BinarySearch(members, middle*BandSize)
	return f.forks.number([2]Tree{f.unite(lower, members[:n], height-1, band), f.unite(upper, members[n:], height-1, middle)})
}

// Within reports whether b has every member of a.
func (f *Forest) Within(a, b Tree) bool { return f.withinAt(a, b, f.height) }

func (f *Forest) withinAt(a, b Tree, height int) bool {
	switch {
	case a == EmptyTree || a == b:
		return true
	case height == 0:
		return f.leaves.values[b].Covers(&f.leaves.values[a])
	}
	x, y := f.forks.values[a], f.forks.values[b]
	return f.withinAt(x[0], y[0], height-1) && f.withinAt(x[1], y[1], height-1)
}

// Spell writes a tree into a set that is empty, and long enough.
func (f *Forest) Spell(s Set, t Tree) { f.spellAt(s, t, f.height, 0) }

func (f *Forest) spellAt(s Set, t Tree, height, band int) {
	switch {
	case t == EmptyTree:
	case height == 0:
		copy(s[band*BandBlocks:], f.leaves.values[t][:])
	default:
		f.spellAt(s, f.forks.values[t][0], height-1, band)
		f.spellAt(s, f.forks.values[t][1], height-1, band+1<<(height-1))
	}
}

// Size counts the leaves and forks that it stores.
func (f *Forest) Size() (leaves, forks int) { return len(f.leaves.values), len(f.forks.values) }
