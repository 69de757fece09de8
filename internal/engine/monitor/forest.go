package monitor

import (
	"math/bits"
	"slices"
)

// forest holds many large sets that differ little from one another. Each is a binary tree whose leaves are rows.
// Equal subtrees are stored once, so a set costs only what is new in it, and equal sets are the same tree.
type forest struct {
	height int
	leaves interned[row]
	forks  interned[[2]tree]
}

// tree is a leaf at height 0, and otherwise a fork.
type tree int32

// emptyTree is the empty set at any height.
const emptyTree tree = 0

// interned numbers different values, starting with the zero one.
type interned[T comparable] struct {
	values  []T
	numbers map[T]tree
}

func newInterned[T comparable]() interned[T] {
	var zero T
	return interned[T]{[]T{zero}, map[T]tree{zero: emptyTree}}
}

func (in *interned[T]) number(v T) tree {
	t, ok := in.numbers[v]
	if !ok {
		t, in.values = tree(len(in.values)), append(in.values, v)
		in.numbers[v] = t
	}
	return t
}

// newForest returns one for members below a limit.
func newForest(limit int) forest {
	return forest{bits.Len(uint(limit / bandSize)), newInterned[row](), newInterned[[2]tree]()}
}

// union returns that of some trees, which it may overwrite, and of some single members.
func (f *forest) union(trees []tree, members []int) tree {
	slices.Sort(members)
	return f.unite(trees, members, f.height, 0)
}

func (f *forest) unite(trees []tree, members []int, height, band int) tree {
	slices.Sort(trees)
	if trees = slices.Compact(trees); len(trees) > 0 && trees[0] == emptyTree {
		trees = trees[1:]
	}
	switch {
	case len(members) == 0 && len(trees) == 0:
		return emptyTree
	case len(members) == 0 && len(trees) == 1:
		return trees[0]
	case height == 0:
		var leaf row
		for _, t := range trees {
			leaf.include(&f.leaves.values[t])
		}
		for _, member := range members {
			leaf[member%bandSize>>6] |= 1 << (member & 63)
		}
		return f.leaves.number(leaf)
	}
	var room [2][4]tree
	lower, upper, middle := room[0][:0], room[1][:0], band+1<<(height-1)
	for _, t := range trees {
		lower, upper = append(lower, f.forks.values[t][0]), append(upper, f.forks.values[t][1])
	}
	n, _ := slices.BinarySearch(members, middle*bandSize)
	return f.forks.number([2]tree{f.unite(lower, members[:n], height-1, band), f.unite(upper, members[n:], height-1, middle)})
}

// within reports whether b has every member of a.
func (f *forest) within(a, b tree) bool { return f.withinAt(a, b, f.height) }

func (f *forest) withinAt(a, b tree, height int) bool {
	switch {
	case a == emptyTree || a == b:
		return true
	case height == 0:
		return f.leaves.values[b].covers(&f.leaves.values[a])
	}
	x, y := f.forks.values[a], f.forks.values[b]
	return f.withinAt(x[0], y[0], height-1) && f.withinAt(x[1], y[1], height-1)
}

// spell writes a tree into a set that is empty, and long enough.
func (f *forest) spell(s set, t tree) { f.spellAt(s, t, f.height, 0) }

func (f *forest) spellAt(s set, t tree, height, band int) {
	switch {
	case t == emptyTree:
	case height == 0:
		copy(s[band*bandBlocks:], f.leaves.values[t][:])
	default:
		f.spellAt(s, f.forks.values[t][0], height-1, band)
		f.spellAt(s, f.forks.values[t][1], height-1, band+1<<(height-1))
	}
}
