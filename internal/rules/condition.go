package rules

import (
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/interpreter"

	"rove.example/rove/internal/event"
)

// Path names an attribute, or a part of one. With no keys it names all of an event's attributes.
type Path struct {
	Keys []string
	// Presence makes the path stand for whether the last key exists, not for its value.
	Presence bool
}

var jsonTrue, jsonFalse, jsonEmpty = []byte("true"), []byte("false"), []byte("{}")

// Extract returns the JSON text that the path names in attrs, or nil. The caller must not change it.
func (p Path) Extract(attrs []byte) []byte {
	if len(attrs) == 0 {
		attrs = jsonEmpty
	}
	for i, key := range p.Keys {
		if attrs == nil || attrs[0] == '[' {
			return nil
		}
		if attrs[0] == '{' {
			attrs = event.Attr(attrs, key)
		} else {
			attrs = nil
		}
		if p.Presence && i == len(p.Keys)-1 {
			if attrs == nil {
				return jsonFalse
			}
			return jsonTrue
		}
	}
	return attrs
}

func (p Path) equal(q Path) bool { return p.Presence == q.Presence && slices.Equal(p.Keys, q.Keys) }

// input is an attribute that a condition reads.
type input struct {
	name string // "attrs", or a name bound with "as"
	path Path
}

// Condition is a compiled CEL expression. Its arguments are the attributes that it reads.
type Condition struct {
	inputs  []input
	program cel.Program
	loops   bool
	// shortcut, if set, gives the program's result for plain values without running it.
	shortcut *shortcut
}

func inputIndex(variable string) (int, bool) {
	digits, ok := strings.CutPrefix(variable, inputPrefix)
	if !ok {
		return 0, false
	}
	i, err := strconv.Atoi(digits)
	return i, err == nil
}

// The work of one evaluation, in units of a few nanoseconds.
const (
	operatorWork = 4
	programWork  = 150
	celCostWork  = 20
)

// Evaluator evaluates conditions. It holds scratch memory, so it serves one goroutine.
// The zero value is ready to use.
type Evaluator struct {
	// Args holds the arguments for Test.
	Args []*Value
	// Work grows with every evaluation by a deterministic estimate of its cost.
	Work int64
	// Read grows by the bytes of text that CEL is given. Their cost is not in Work.
	Read int64

	values []Value
}

// Guard evaluates g on an event's attributes. A nil guard is true.
func (ev *Evaluator) Guard(g *Guard, attrs []byte) Truth {
	result := True
	if g == nil {
		return result
	}
	for _, c := range g.conditions {
		ev.values, ev.Args = slices.Grow(ev.values[:0], len(c.inputs))[:len(c.inputs)], ev.Args[:0]
		for i, in := range c.inputs {
			ev.values[i] = ParseValue(in.path.Extract(attrs))
			ev.Args = append(ev.Args, &ev.values[i])
		}
		if result = min(result, ev.Test(c)); result == False {
			break
		}
	}
	clear(ev.values)
	return result
}

// Test evaluates c on ev.Args.
func (ev *Evaluator) Test(c *Condition) Truth {
	if c.shortcut != nil {
		ev.Work += c.shortcut.work
		if truth, ok := c.shortcut.test(ev.Args); ok {
			return truth
		}
	}
	ev.Work += programWork
	for _, arg := range ev.Args {
		ev.Read += int64(len(arg.text))
	}
	result, details, err := c.program.Eval((*activation)(ev))
	if c.loops {
		cost := uint64(costLimit)
		if details != nil && details.ActualCost() != nil {
			cost = min(cost, *details.ActualCost())
		}
		ev.Work += celCostWork * int64(cost)
	}
	if b, ok := result.(types.Bool); ok && err == nil {
		return truthOf(bool(b))
	}
	return Unknown
}

// activation shows an Evaluator's arguments to CEL.
type activation Evaluator

func (a *activation) Parent() interpreter.Activation { return nil }

func (a *activation) ResolveName(name string) (any, bool) {
	i, ok := inputIndex(name)
	if !ok {
		return nil, false
	}
	v := a.Args[i]
	if v.boxed == nil {
		v.boxed = v.box()
	}
	return v.boxed, true
}
