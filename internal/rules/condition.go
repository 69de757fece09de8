package rules

import (
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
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
	// comparison, if set, gives the program's result for plain values without running it.
	comparison *comparison
}

// comparison is an expression that only compares two attributes or constants.
type comparison struct {
	// holds is the result if the left operand is less, equal or greater.
	holds    [3]bool
	operands [2]operand
}

type operand struct {
	input    int // if constant is nil
	constant *Value
}

var comparisons = map[string][3]bool{
	operators.Equals:        {false, true, false},
	operators.NotEquals:     {true, false, true},
	operators.Less:          {true, false, false},
	operators.LessEquals:    {true, true, false},
	operators.Greater:       {false, false, true},
	operators.GreaterEquals: {false, true, true},
}

func inputIndex(variable string) (int, bool) {
	digits, ok := strings.CutPrefix(variable, inputPrefix)
	if !ok {
		return 0, false
	}
	i, err := strconv.Atoi(digits)
	return i, err == nil
}

func asComparison(e ast.Expr) *comparison {
	holds, ok := comparisons[e.AsCall().FunctionName()]
	if !ok {
		return nil
	}
	c := &comparison{holds: holds}
	for i, arg := range e.AsCall().Args() {
		if c.operands[i].input, ok = inputIndex(arg.AsIdent()); ok {
			continue
		}
		constant, ok := plainValue(arg.AsLiteral())
		if !ok {
			return nil
		}
		c.operands[i].constant = &constant
	}
	return c
}

func (o operand) value(args []*Value) *Value {
	if o.constant != nil {
		return o.constant
	}
	return args[o.input]
}

// isEquality reports whether the condition says just that its two arguments are equal.
func (c *Condition) isEquality() bool {
	return c.comparison != nil && len(c.inputs) == 2 && c.comparison.holds == comparisons[operators.Equals]
}

// The work of one evaluation, in units of a few nanoseconds.
const (
	comparisonWork = 4
	programWork    = 100
	celCostWork    = 20
)

// Evaluator evaluates conditions. It holds scratch memory, so it serves one goroutine.
// The zero value is ready to use.
type Evaluator struct {
	// Args holds the arguments for Test.
	Args []*Value
	// Work grows with every evaluation by a deterministic estimate of its cost.
	Work int64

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
	if k := c.comparison; k != nil {
		ev.Work += comparisonWork
		a, b := k.operands[0].value(ev.Args), k.operands[1].value(ev.Args)
		if a.Missing() || b.Missing() {
			return Unknown
		}
		if order, ok := compare(a, b); ok {
			return truthOf(k.holds[order+1])
		}
	}
	ev.Work += programWork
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
