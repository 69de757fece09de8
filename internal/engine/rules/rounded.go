package rules

import (
	"crypto/sha256"
	"math"
	"math/big"
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// Release fd5eef8 rounded every number to a double, also in the fingerprints and results of the values that it
// abridged. The digits can't be had back, so a condition is unknown unless it is the same whatever they were.
// Later releases added exact fingerprints and results to the same states, and nothing tells those apart.

// rounding says what doubles may have done to a projection's result.
type rounding uint8

const (
	asRead    rounding = iota // it computes nothing inexact, so only a number that it picks out may be off
	relative                  // it multiplies and divides, so it is off by a tiny share
	unbounded                 // a difference may have cancelled, or a test have tipped over
)

// roundingOf takes an expression as it was parsed.
func roundingOf(e ast.Expr) rounding {
	call := e.AsCall()
	operands := asRead
	for child := range children(e) {
		operands = max(operands, roundingOf(child))
	}
	switch name := call.FunctionName(); {
	case e.Kind() == ast.LiteralKind && e.AsLiteral().Type() == types.DoubleType:
		return relative
	case operands == asRead && (isWhole(e) || isText(e)):
		return asRead
	case name == operators.Multiply, name == operators.Divide, name == operators.Negate, name == overloads.TypeConvertDouble:
		return max(operands, relative)
	case operands != asRead, isArithmetic(name), name == overloads.TypeConvertString:
		return unbounded
	}
	return asRead
}

// isWhole reports whether an expression counts, with no division.
func isWhole(e ast.Expr) bool {
	if e.Kind() == ast.LiteralKind {
		return e.AsLiteral().Type() == types.IntType
	}
	name, args := e.AsCall().FunctionName(), e.AsCall().Args()
	return name == overloads.Size || isArithmetic(name) && name != operators.Divide && !slices.ContainsFunc(args, func(arg ast.Expr) bool { return !isWhole(arg) })
}

// isText reports whether an expression joins strings.
func isText(e ast.Expr) bool {
	if e.Kind() == ast.LiteralKind {
		return e.AsLiteral().Type() == types.StringType
	}
	return e.AsCall().FunctionName() == operators.Add && slices.ContainsFunc(e.AsCall().Args(), isText)
}

// mayBeRounded reports whether a double stands for other numbers that programs write, as 0.1 does for 0.10000000000000001.
func mayBeRounded(v *Value) bool {
	return v.kind == kindFloat && !equalsItsDouble(v) || v.isNumber() && math.Abs(v.float()) >= 1<<53 || v.kind == kindOther && v.rat() != nil
}

// equalsItsDouble reports whether a fraction is just what its double is, as 2.5 is. Programs then write no other digits for it.
func equalsItsDouble(v *Value) bool {
	written, double := v.rat(), new(big.Rat).SetFloat64(v.float())
	return written != nil && double != nil && written.Cmp(double) == 0
}

// hasRounded is mayBeRounded for any number in a list or an object.
func hasRounded(v ref.Val) bool {
	items, ok := v.(traits.Iterable)
	if !ok {
		return mayBeRounded(new(valueOf(v)))
	}
	for i := items.Iterator(); i.HasNext() == types.True; {
		item := i.Next()
		if members, ok := v.(traits.Mapper); ok {
			item = members.Get(item)
		}
		if hasRounded(item) {
			return true
		}
	}
	return false
}

// doubtfulFingerprint is the one that fd5eef8 gave a list or an object, if it gave others the same, and otherwise zero.
func (v *Value) doubtfulFingerprint() fingerprint {
	more := v.extras()
	if more.rounded == nil {
		if more.rounded = new(fingerprint); hasRounded(v.boxed()) {
			*more.rounded = sha256.Sum256(appendCanonical(nil, v.boxed(), true))
		}
		v.unbox()
	}
	return *more.rounded
}

// isAbridgedJSON tells an abridged list or object from a string, whose hash is no part of its fingerprint.
func (v *Value) isAbridgedJSON() bool {
	return v.kind == kindAbridged && v.bits == v.fingerprint().hash()
}

// inDoubt reports whether an operand of c is one that fd5eef8 may have changed so that it matters.
func (ev *Evaluator) inDoubt(c *Condition, i int, operands []*Value) bool {
	switch in, arg := &c.inputs[i], ev.Args[i]; {
	case arg == nil || arg.kind != kindAbridged:
	case in.projection != nil:
		return in.projection.rounding != asRead || mayBeRounded(operands[i])
	case in.equated && arg.isAbridgedJSON() && operands[in.partner] != nil:
		other := operands[in.partner]
		if other.isAbridgedJSON() {
			return true // one may be rounded and the other exact
		}
		return other.kind == kindJSON && other.doubtfulFingerprint() == arg.fingerprint()
	}
	return false
}

// testRounded is Test where abridged values may come from fd5eef8.
func (ev *Evaluator) testRounded(c *Condition, operands []*Value) Truth {
	sure := slices.Clone(operands)
	for i := range operands {
		if ev.inDoubt(c, i, operands) {
			sure[i] = new(Value) // which is unknown
		}
	}
	truth := ev.test(c, sure)
	if truth != Unknown || c.shortcut == nil || c.shortcut.form != comparisonForm {
		return truth
	}
	intervals := make([]interval, len(operands))
	for i, v := range operands {
		switch r, projection := v.rat(), c.inputs[i].projection; {
		case r == nil:
		case sure[i] == v:
			intervals[i] = interval{r, r}
		case projection.rounding != unbounded:
			intervals[i] = intervalOf(r, r).by(multiply, roundoff)
		}
	}
	ev.Work += programWork
	return c.shortcut.a.interval(intervals).holds(c.shortcut.relation, c.shortcut.b.interval(intervals))
}

// roundoff has the factors by which thousands of multiplications and divisions of doubles can be off.
var roundoff = interval{big.NewRat(1<<40-1, 1<<40), big.NewRat(1<<40+1, 1<<40)}
