package otlp

import (
	"math/big"
	"slices"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/replay"
)

// order has the whole past of each moment of a trace, so that no question has to walk it. Moments are numbered with causes first.
type order struct {
	numbers map[replay.Moment]int
	pasts   []*big.Int // with a bit for each number, the moment's own too
	events  map[entityKey][]numbered[event.ID]
	links   []numbered[replay.Moment] // to other traces
}

type entityKey struct{ entity, key string }

// numbered is something that a moment has.
type numbered[T any] struct {
	number int
	value  T
}

// orderOf gives no edges for spans that form a circle.
func orderOf(spans map[uint64]*slot) *order {
	var skeletons []*replay.Skeleton
	byID := map[string]*skeleton{}
	for _, s := range spans {
		if s.skeleton != nil {
			skeletons, byID[s.Span] = append(skeletons, &s.Skeleton), s.skeleton
		}
	}
	const visiting = -1
	before, o := replay.LiveOrder(skeletons), &order{numbers: map[replay.Moment]int{}, events: map[entityKey][]numbered[event.ID]{}}
	var visit func(m replay.Moment) int
	visit = func(m replay.Moment) int {
		if n, seen := o.numbers[m]; seen {
			return n
		}
		o.numbers[m] = visiting
		past := new(big.Int)
		for _, earlier := range before[m] {
			if earlier.Trace == m.Trace && byID[earlier.Span] != nil {
				n := visit(earlier)
				if n == visiting {
					return visiting
				}
				past.Or(past, o.pasts[n])
			}
		}
		return o.add(m, byID[m.Span], past, before[m])
	}
	for _, k := range skeletons {
		if visit(k.Moment) == visiting || visit(replay.Moment{Trace: k.Trace, Span: k.Span, End: true}) == visiting {
			return new(order)
		}
	}
	return o
}

// add numbers a moment whose past has been numbered.
func (o *order) add(m replay.Moment, k *skeleton, past *big.Int, before []replay.Moment) int {
	n := len(o.pasts)
	o.numbers[m], o.pasts = n, append(o.pasts, past.SetBit(past, n, 1))
	for _, earlier := range before {
		if earlier.Trace != m.Trace {
			o.links = append(o.links, numbered[replay.Moment]{n, earlier})
		}
	}
	for _, p := range k.Events {
		if of := (entityKey{p.Entity, p.Key}); p.End == m.End {
			o.events[of] = append(o.events[of], numbered[event.ID]{n, event.ID{Source: k.source(m.End), Seq: k.count(p)}})
		}
	}
	return n
}

// size is about its memory.
func (o *order) size() int {
	const entryBytes = 150
	if o == nil {
		return 0
	}
	return entryBytes*(len(o.pasts)+len(o.events)+len(o.links)) + len(o.pasts)*len(o.pasts)/16
}

// latest returns a key's nearest events before a moment, or at it too, and the links to other traces that lie behind none of those.
func (o *order) latest(at replay.Moment, entity, key string, inclusive bool) (found []event.ID, links []replay.Moment) {
	n, known := o.numbers[at]
	if !known {
		return nil, nil
	}
	open := new(big.Int).Set(o.pasts[n])
	for _, e := range slices.Backward(o.events[entityKey{entity, key}]) {
		if open.Bit(e.number) == 1 && (inclusive || e.number != n) {
			found = append(found, e.value)
			open.AndNot(open, o.pasts[e.number])
		}
	}
	for _, link := range o.links {
		if open.Bit(link.number) == 1 {
			links = append(links, link.value)
		}
	}
	return found, links
}
