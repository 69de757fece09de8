package explain

import "slices"

// maxKnownBytes bounds the pasts and futures that a graph remembers. That is enough for all pasts of 30,000 events.
const maxKnownBytes = 64 << 20

// bitSet has a bit for each place in some list of vertices.
type bitSet []uint64

func newBitSet(size int) bitSet { return make(bitSet, (size+63)/64) }

func (s bitSet) has(i int) bool { return i/64 < len(s) && s[i/64]>>(i%64)&1 != 0 }

func (s bitSet) add(i int) { s[i/64] |= 1 << (i % 64) }

// include adds a set that is no longer.
func (s bitSet) include(t bitSet) {
	for i, word := range t {
		s[i] |= word
	}
}

// before is asked of one event and many others. Since it can't tell which is the one, it remembers for both.
func (v *vertex) before(w *vertex) bool {
	switch {
	case v.index >= w.index:
		return false
	case w.knownPast != nil:
		return w.knownPast.has(v.index)
	case v.knownFuture != nil:
		return v.knownFuture.has(w.index)
	}
	v.learnFuture()
	return w.past().has(v.index)
}

// past has a bit for each index. The caller must not change it.
func (v *vertex) past() bitSet {
	if v.knownPast == nil {
		past := newBitSet(v.index)
		v.addPastTo(past)
		v.graph.makeRoom(past)
		v.knownPast = past
	}
	return v.knownPast
}

// addPastTo takes a set that has the past of each of its members.
func (v *vertex) addPastTo(s bitSet) {
	for todo := []*vertex{v}; len(todo) > 0; {
		next := todo[len(todo)-1]
		if todo = todo[:len(todo)-1]; next.knownPast != nil {
			s.include(next.knownPast)
			v.graph.work += int64(len(next.knownPast))
			continue
		}
		for _, before := range next.direct {
			if !s.has(before.index) {
				s.add(before.index)
				todo = append(todo, before)
			}
		}
		v.graph.work += int64(len(next.direct))
	}
}

func (v *vertex) learnFuture() {
	g := v.graph
	future := newBitSet(len(g.order))
	for _, w := range g.order[v.index+1:] {
		if slices.ContainsFunc(w.direct, func(before *vertex) bool { return before == v || future.has(before.index) }) {
			future.add(w.index)
		}
		g.work += int64(1 + len(w.direct))
	}
	g.makeRoom(future)
	v.knownFuture = future
}

// makeRoom forgets all pasts and futures, if one more set would not fit.
func (g *graph) makeRoom(s bitSet) {
	if g.knownBytes += 8 * len(s); g.knownBytes > maxKnownBytes {
		for _, v := range g.order {
			v.knownPast, v.knownFuture = nil, nil
		}
		g.knownBytes = 8 * len(s)
	}
}

// learnPasts works out all if they fit, which is cheap in their order.
func (g *graph) learnPasts() {
	if n := len(g.order); n*(n/16+8) <= maxKnownBytes {
		for _, v := range g.order {
			v.past()
		}
		g.work = 0
	}
}
