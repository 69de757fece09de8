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

func newSortedMap(m traits.Mapper) sortedMap {
	var keys []ref.Val
	for it := m.Iterator(); it.HasNext() == types.True; {
		keys = append(keys, it.Next())
	}
	slices.SortFunc(keys, func(left, right ref.Val) int {
		a, _ := plainValue(left)
		b, _ := plainValue(right)
		if order, ok := compare(&a, &b); ok {
			return order
		}
		return cmp.Compare(a.kind, b.kind)
	})
	return sortedMap{m, types.NewRefValList(types.DefaultTypeAdapter, keys)}
}

// sortKeys is the function that the compiler puts around each map that an expression writes out.
const sortKeys = "sorted"

func sortFunction() cel.EnvOption {
	return declare(sortKeys, cel.UnaryBinding(func(v ref.Val) ref.Val {
		if m, ok := v.(traits.Mapper); ok {
			return newSortedMap(m)
		}
		return v
	}), cel.DynType)
}
