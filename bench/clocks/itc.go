package main

// This file implements interval tree clocks (Almeida, Baquero and Fonte, 2008).

// share is the part of the unit interval that a process owns: none (nil), all (whole), or a part of each half.
type share struct{ left, right *share }

var whole = &share{}

func (s *share) split() (*share, *share) {
	switch {
	case s == whole:
		return &share{left: whole}, &share{right: whole}
	case s.left == nil:
		a, b := s.right.split()
		return &share{right: a}, &share{right: b}
	default: // shares are never joined here, so only one half is ever owned
		a, b := s.left.split()
		return &share{left: a}, &share{left: b}
	}
}

// tree is a height for each point of the interval: base, plus that of either half.
// It is immutable, and kept so that base is its least height.
type tree struct {
	base   int
	halves *halves // nil for a flat tree
}

type halves struct {
	left, right tree
	top         int // the greatest height in either
}

func (t tree) top() int {
	if t.halves == nil {
		return t.base
	}
	return t.base + t.halves.top
}

func (t tree) lift(by int) tree { return tree{t.base + by, t.halves} }

// sides returns the two halves, each with the base added.
func (t tree) sides() (tree, tree) {
	if t.halves == nil {
		return t, t
	}
	return t.halves.left.lift(t.base), t.halves.right.lift(t.base)
}

func branch(left, right tree) tree {
	if left.halves == nil && left == right {
		return left
	}
	base := min(left.base, right.base)
	return tree{base, &halves{left.lift(-base), right.lift(-base), max(left.top(), right.top()) - base}}
}

func (t tree) join(other tree) tree {
	switch {
	case t == other || other.top() <= t.base:
		return t
	case t.top() <= other.base:
		return other
	}
	a, b := t.sides()
	c, d := other.sides()
	if left, right := a.join(c), b.join(d); left != a || right != b {
		return branch(left, right)
	}
	return t
}

// tick records an event. It levels the owned part with its surroundings if that raises it, which simplifies the tree.
func (t tree) tick(s *share) tree {
	if filled := t.fill(s); filled != t {
		return filled
	}
	return t.grow(s)
}

func (t tree) fill(s *share) tree {
	if s == nil || t.halves == nil {
		return t
	}
	if s == whole {
		return tree{base: t.top()}
	}
	a, b := t.sides()
	left, right := a.fill(s.left), b.fill(s.right)
	if s.left == whole {
		left.base = max(left.base, right.base)
	} else if s.right == whole {
		right.base = max(left.base, right.base)
	}
	if left == a && right == b {
		return t
	}
	return branch(left, right)
}

func (t tree) grow(s *share) tree {
	if s == nil {
		return t
	}
	if s == whole {
		return t.lift(1)
	}
	left, right := t.sides()
	return branch(left.grow(s.left), right.grow(s.right))
}

// bits is the size in a packed encoding: 3 to 5 bits for a branch, nothing for
// an empty half or a zero base, and numbers in a code that grows with them.
func (t tree) bits() int {
	if t.halves == nil {
		return numberBits(t.base)
	}
	size, full := 3, 0
	for _, half := range [...]tree{t.halves.left, t.halves.right} {
		if half != (tree{}) {
			size += half.bits()
			full++
		}
	}
	if t.base > 0 {
		size += 3 - full + numberBits(t.base)
	}
	return size
}

func numberBits(n int) int {
	size, width := 2, 2
	for ; n >= 1<<width; width++ {
		n -= 1 << width
		size++
	}
	return size + width
}
