package rules

import (
	"cmp"
	"slices"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// sortedMap is a CEL map whose loops visit the keys in order, so that results do not vary between runs.
type sortedMap struct {
	traits.Mapper
	keys traits.Lister
}

func (m sortedMap) Iterator() traits.Iterator { return m.keys.Iterator() }

// own returns the map's key that equals a rational, since CEL's map compares those by their address.
func (m sortedMap) own(key ref.Val) ref.Val {
	if r, ok := key.(rational); ok {
		for it := m.Iterator(); it.HasNext() == types.True; {
			if own := it.Next(); r.Equal(own) == types.True {
				return own
			}
		}
	}
	return key
}

func (m sortedMap) Find(key ref.Val) (ref.Val, bool) { return m.Mapper.Find(m.own(key)) }
func (m sortedMap) Contains(key ref.Val) ref.Val     { return m.Mapper.Contains(m.own(key)) }

// Get leaves a missing key out of its error. CEL's would spell out all the parts of a list.
func (m sortedMap) Get(key ref.Val) ref.Val {
	if v, found := m.Find(key); found {
		return v
	}
	return types.NewErrFromString("no such key")
}

func newSortedMap(m traits.Mapper) ref.Val {
	var keys []ref.Val
	for it := m.Iterator(); it.HasNext() == types.True; {
		keys = append(keys, it.Next())
	}
	if slices.ContainsFunc(keys, isVague) {
		return noHour()
	}
	slices.SortFunc(keys, compareKeys)
	for i := 1; i < len(keys); i++ {
		if r, ok := keys[i].(rational); ok && r.Equal(keys[i-1]) == types.True {
			return types.NewErrFromString("the map has a key twice")
		}
	}
	return sortedMap{m, types.NewRefValList(types.DefaultTypeAdapter, keys)}
}

// compareKeys puts numbers first, and then goes by the kind.
func compareKeys(left, right ref.Val) int {
	a, b := valueOf(left), valueOf(right)
	if order, ok := orderOf(&a, &b); ok {
		return order
	}
	rank := func(v *Value) valueKind {
		if v.rat() != nil {
			return kindInt
		}
		return v.kind
	}
	return cmp.Compare(rank(&a), rank(&b))
}

const (
	// sortKeys is the function that the compiler puts around each map that an expression writes out.
	sortKeys = "sorted"
	// lookUp indexes a map or a list. CEL's own operator takes no rational.
	lookUp = "lookUp"
)

func mapFunctions() []cel.EnvOption {
	sort := cel.UnaryBinding(func(v ref.Val) ref.Val {
		if m, ok := v.(traits.Mapper); ok {
			return newSortedMap(m)
		}
		return v
	})
	get := cel.BinaryBinding(func(v, key ref.Val) ref.Val {
		if x, ok := key.(*vague); ok && x.countsDays() {
			key = x.start
		}
		_, unhashable := key.(types.Bytes)
		if indexer, ok := v.(traits.Indexer); ok && !unhashable {
			return indexer.Get(key)
		}
		return types.NoSuchOverloadErr()
	})
	return []cel.EnvOption{declare(sortKeys, sort, cel.DynType), declare(lookUp, get, cel.DynType, cel.DynType)}
}
