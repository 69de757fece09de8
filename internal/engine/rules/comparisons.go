package rules

import (
	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// Lists and maps can share their parts, so a few kilobytes can stand for billions of items.
// CEL's own "==", "!=" and "in" would go through all of those, and could not be stopped.
// The compiler puts these in their place, with the account as their first argument.
var comparisons = map[string]func(ev *Evaluator, a, b ref.Val) ref.Val{
	operators.Equals: (*Evaluator).equals, operators.NotEquals: (*Evaluator).differs, operators.In: (*Evaluator).isIn,
}

// itemWork is that of comparing two short items.
const itemWork = 8

func comparisonFunctions() (options []cel.EnvOption) {
	for op, compare := range comparisons {
		binding := cel.FunctionBinding(func(args ...ref.Val) ref.Val { return compare(accountOf(args[0]).evaluator, args[1], args[2]) })
		options = append(options, declare(op, binding, cel.DynType, cel.DynType, cel.DynType))
	}
	return options
}

func textLength(v ref.Val) int64 {
	switch v := v.(type) {
	case types.String:
		return int64(len(v))
	case types.Bytes:
		return int64(len(v))
	}
	return 0
}

func comparisonWork(v ref.Val) int64 { return itemWork + textLength(v)/bytesPerWork }

// spend accounts for work that is about to be done, and reports whether to go on.
func (ev *Evaluator) spend(work int64) bool {
	ev.Read += work
	return !ev.stopped()
}

// equals is "==". Either value may be abridged.
func (ev *Evaluator) equals(a, b ref.Val) ref.Val {
	if !ev.spend(comparisonWork(a)) {
		return types.WrapErr(errStopped)
	}
	if types.IsError(a) { // which is a member of a partial object
		return a
	} else if types.IsError(b) {
		return b
	}
	if isVague(a) || isVague(b) {
		return relateVaguely(Equal, a, b)
	}
	if _, ok := b.(*fingerprint); ok {
		a, b = b, a
	}
	switch a := a.(type) {
	case *fingerprint:
		// The fingerprint of b is made from all of its parts, written out.
		if ev.roomAfter(b, maxHeldBytes) < 0 {
			return types.WrapErr(errTooLarge)
		}
	case traits.Lister:
		if b, ok := b.(traits.Lister); ok && length(a) == length(b) {
			return ev.equalLists(a, b)
		}
		return types.False
	case traits.Mapper:
		if b, ok := b.(traits.Mapper); ok && length(a) == length(b) {
			return ev.equalMaps(a, b)
		}
		return types.False
	}
	return types.Equal(a, b)
}

func (ev *Evaluator) equalLists(a, b traits.Lister) ref.Val {
	for as, bs := a.Iterator(), b.Iterator(); as.HasNext() == types.True; {
		if same := ev.equals(as.Next(), bs.Next()); same != types.True {
			return same
		}
	}
	return types.True
}

func (ev *Evaluator) equalMaps(a, b traits.Mapper) ref.Val {
	var result ref.Val = types.True
	for keys := a.Iterator(); keys.HasNext() == types.True; {
		key := keys.Next()
		ev.Read += comparisonWork(key)
		other, found := b.Find(key)
		if !found {
			return types.False
		}
		own, _ := a.Find(key)
		switch same := ev.equals(own, other); {
		case same == types.True:
		case types.IsError(own) || types.IsError(other): // a later member may still differ
			result = same
		default:
			return same
		}
	}
	return result
}

func (ev *Evaluator) differs(a, b ref.Val) ref.Val {
	result := ev.equals(a, b)
	if same, ok := result.(types.Bool); ok {
		return !same
	}
	return result
}

func (ev *Evaluator) isIn(item, collection ref.Val) ref.Val {
	container, ok := collection.(traits.Container)
	if !ok {
		return types.NoSuchOverloadErr()
	}
	work := comparisonWork(item)
	if list, ok := collection.(traits.Lister); ok {
		work *= int64(length(list))
		if _, hasParts := item.(traits.Iterable); hasParts || work > SupervisedWork || ev.dated {
			return ev.isInList(item, list)
		}
	} else if isVague(item) {
		return noHour()
	}
	if !ev.spend(work) {
		return types.WrapErr(errStopped)
	}
	return container.Contains(item)
}

func (ev *Evaluator) isInList(item ref.Val, list traits.Lister) ref.Val {
	for items := list.Iterator(); items.HasNext() == types.True; {
		if same := ev.equals(item, items.Next()); same != types.False {
			return same
		}
	}
	return types.False
}

// roomAfter returns how many bytes are left once v is written out, with each part as often as it occurs.
// The result is negative if v does not fit, has an unknown member or needs the hour of a date, or if the evaluator is stopped.
func (ev *Evaluator) roomAfter(v ref.Val, room int64) int64 {
	size := itemBytes + textLength(v)
	if r, ok := v.(rational); ok {
		size += r.bytes()
	}
	if x, ok := v.(*vague); ok && x.day == 0 || types.IsError(v) || !ev.spend(size) {
		return -1
	}
	room -= size
	if collection, ok := v.(traits.Iterable); ok {
		for parts := collection.Iterator(); room >= 0 && parts.HasNext() == types.True; {
			part := parts.Next()
			room = ev.roomAfter(part, room)
			if m, ok := v.(traits.Mapper); ok {
				value, _ := m.Find(part)
				room = ev.roomAfter(value, room)
			}
		}
	}
	return room
}
