package rules

import (
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
)

// shortcut evaluates the most common expressions in a few nanoseconds and with no allocation:
// logic over comparisons and text tests of attributes, constants and sums. It gives up on any value
// that is not plain, and CEL's interpreter then decides.
type shortcut struct {
	form     form
	input    int
	constant Value
	operator operator
	relation Relation
	textTest textTest
	a, b     *shortcut
	work     int64
	bounded  bool // see withinLimit
}

type form uint8

const (
	inputForm form = iota
	constantForm
	arithmeticForm
	comparisonForm
	textForm
	memberForm
	notForm
	andForm
	orForm
)

// Relation is a comparison operator, as the set of orders for which it holds.
type Relation uint8

// The orders of two values.
const (
	Less Relation = 1 << iota
	Equal
	Greater
)

func (r Relation) holdsFor(order int) bool { return r&(Less<<(order+1)) != 0 }

// flipped returns the relation with its operands exchanged.
func (r Relation) flipped() Relation { return r&Equal | r&Less<<2 | r&Greater>>2 }

var relations = map[string]Relation{
	operators.Equals: Equal, operators.NotEquals: Less | Greater,
	operators.Less: Less, operators.LessEquals: Less | Equal,
	operators.Greater: Greater, operators.GreaterEquals: Greater | Equal,
}

var logicForms = map[string]form{operators.LogicalNot: notForm, operators.LogicalAnd: andForm, operators.LogicalOr: orForm}

// textTest is one of CEL's tests of two strings. It returns false to give up.
type textTest func(text, part *Value) (holds, ok bool)

var textTests = map[string]textTest{
	overloads.StartsWith: onStrings(strings.HasPrefix), overloads.EndsWith: onStrings(strings.HasSuffix),
	overloads.Contains: onStrings(strings.Contains),
}

func onStrings(test func(text, part string) bool) textTest {
	return func(text, part *Value) (holds, ok bool) {
		ok = text.kind == kindString && part.kind == kindString
		return ok && test(text.text, part.text), ok
	}
}

// asShortcut converts a rewritten expression, or returns nil.
func asShortcut(e ast.Expr) *shortcut {
	if i, ok := inputIndex(e.AsIdent()); ok {
		return &shortcut{form: inputForm, input: i}
	}
	if constant, ok := plainValue(e.AsLiteral()); ok {
		return &shortcut{form: constantForm, constant: constant}
	}
	function, args := e.AsCall().FunctionName(), e.AsCall().Args()
	if function == byValue+withinLimitInUntil {
		s := asShortcut(args[0])
		if s != nil {
			s.bounded = true
		}
		return s
	}
	s := &shortcut{form: logicForms[function], relation: relations[strings.TrimPrefix(function, byValue)], work: operatorWork}
	switch op := slices.Index(binaryOperators, strings.TrimPrefix(function, byValue)); {
	case op >= 0:
		s.form, s.operator = arithmeticForm, operator(op)
	case s.relation != 0:
		s.form = comparisonForm
	case textTests[function] != nil && e.AsCall().IsMemberFunction() && len(args) == 1:
		s.form, s.textTest, args = textForm, textTests[function], []ast.Expr{e.AsCall().Target(), args[0]}
	case function == operators.In:
		s.form = memberForm
	case s.form == inputForm:
		return nil
	}
	for i, operand := range []**shortcut{&s.a, &s.b}[:len(args)] {
		*operand = asShortcut(args[i])
		if *operand == nil {
			return nil
		}
		s.work += (*operand).work
	}
	return s
}

// result puts the value of s, which is neither an input nor a constant, in v. It returns false to give up.
func (s *shortcut) result(args []*Value, v *Value) (ok bool) {
	*v = Value{}
	if s.form == arithmeticForm {
		v.number, ok = s.number(args)
		return ok
	}
	truth, ok := s.test(args)
	if truth != Unknown {
		*v = boolValue(truth == True)
	}
	return ok
}

func (s *shortcut) test(args []*Value) (truth Truth, ok bool) {
	var left, right Value
	switch s.form {
	case comparisonForm:
		a, b := s.a.value(args, &left), s.b.value(args, &right)
		if a == nil || b == nil {
			return Unknown, false
		}
		if a.Missing() || b.Missing() {
			return Unknown, true
		}
		order, ok := compare(a, b)
		if !ok && (s.relation == Equal || s.relation == Less|Greater) {
			same, ok := equal(a, b)
			return truthOf(same == (s.relation == Equal)), ok
		}
		return truthOf(s.relation.holdsFor(order)), ok
	case textForm:
		a, b := s.a.leaf(args), s.b.leaf(args)
		if a == nil || b == nil {
			return Unknown, false
		}
		holds, ok := s.textTest(a, b)
		return truthOf(holds), ok
	case memberForm:
		item, list := s.a.value(args, &left), s.b.leaf(args)
		return False, item != nil && list != nil && list.surelyLacks(item)
	case notForm:
		a, ok := s.a.test(args)
		return True - a, ok
	case andForm, orForm:
		a, okA := s.a.test(args)
		b, okB := s.b.test(args)
		if s.form == andForm {
			return min(a, b), okA && okB
		}
		return max(a, b), okA && okB
	default:
		v := s.value(args, &left)
		if v == nil || v.kind != kindBool {
			return Unknown, v != nil
		}
		return truthOf(v.bits != 0), true
	}
}

// leaf returns the value of an input or a constant, or else nil.
func (s *shortcut) leaf(args []*Value) *Value {
	switch s.form {
	case inputForm:
		return args[s.input]
	case constantForm:
		return &s.constant
	default:
		return nil
	}
}

// value returns the value of s, which it may put in scratch, or nil to give up.
func (s *shortcut) value(args []*Value, scratch *Value) *Value {
	if v := s.leaf(args); v != nil {
		return v
	}
	var ok bool
	if scratch.number, ok = s.number(args); !ok {
		return nil
	}
	return scratch
}

// number returns the value of s if it is a number or missing.
func (s *shortcut) number(args []*Value) (n number, ok bool) {
	switch s.form {
	case inputForm:
		n = args[s.input].number
	case constantForm:
		n = s.constant.number
	case arithmeticForm:
		a, okA := s.a.number(args)
		b, okB := s.b.number(args)
		if !okA || !okB || !a.isNumber() || !b.isNumber() {
			return number{}, okA && okB
		}
		n, ok = calculateShort(s.operator, a, b)
		return n, ok && (!s.bounded || !(&Value{number: n}).pastAssertLimit())
	default:
		return n, false
	}
	return n, n.isNumber() || n.kind == kindMissing
}
