package rules

import (
	"math"
	"math/big"
	"slices"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// byValue starts the names of the functions that replace some of CEL's. Its arithmetic
// refuses to mix integers with doubles, and rounds.
const byValue = "@value"

// withinLimit is the function that the compiler puts around each result of arithmetic in "assert".
const withinLimit = "withinLimit"

// withinLimitInUntil is that in "until", where unknown counts as false. So an index may skip a value that would pass the limit.
const withinLimitInUntil = "withinLimitInUntil"

// maxConcatenation is the longest string or list that "+" builds.
const maxConcatenation = 1 << 20

// operator is a place in binaryOperators.
type operator int

const (
	add operator = iota
	subtract
	multiply
	divide
	modulo
)

var binaryOperators = []string{operators.Add, operators.Subtract, operators.Multiply, operators.Divide, operators.Modulo}

func isArithmetic(function string) bool {
	return function == operators.Negate || slices.Contains(binaryOperators, function)
}

func declare(op string, binding cel.OverloadOpt, operands ...*cel.Type) cel.EnvOption {
	return cel.Function(byValue+op, cel.Overload(byValue+op+"dyn", operands, cel.DynType, binding))
}

func valueFunctions() []cel.EnvOption {
	var options []cel.EnvOption
	unary := func(name string, f func(ref.Val) ref.Val) {
		options = append(options, declare(name, cel.UnaryBinding(f), cel.DynType))
	}
	binary := func(name string, f func(a, b ref.Val) ref.Val) {
		options = append(options, declare(name, cel.BinaryBinding(f), cel.DynType, cel.DynType))
	}
	unary(operators.Negate, negate)
	unary(withinLimit, limitDigits)
	unary(withinLimitInUntil, limitDigits)
	binary(inZone, wallClock)
	for name, convert := range conversions {
		unary(name, converting(name, convert))
	}
	for _, name := range zonedFunctions {
		unary(name, func(v ref.Val) ref.Val { return fieldOf(name, v) })
	}
	for op, name := range binaryOperators {
		binary(name, func(a, b ref.Val) ref.Val { return calculate(operator(op), a, b) })
	}
	for _, name := range orderings {
		relation := relations[name]
		binary(name, func(a, b ref.Val) ref.Val { return relate(relation, a, b) })
	}
	return options
}

var orderings = []string{operators.Less, operators.LessEquals, operators.Greater, operators.GreaterEquals}

func relate(relation Relation, left, right ref.Val) ref.Val {
	if isVague(left) || isVague(right) {
		return relateVaguely(relation, left, right)
	}
	a, b := valueOf(left), valueOf(right)
	if order, ok := orderOf(&a, &b); ok {
		return types.Bool(relation.holdsFor(order))
	}
	return types.NoSuchOverloadErr()
}

// orderOf is compare for any two values that have an order, such as rationals and timestamps.
func orderOf(a, b *Value) (order int, ok bool) {
	if order, ok := compare(a, b); ok {
		return order, true
	}
	if x, y := a.rat(), b.rat(); x != nil && y != nil {
		return x.Cmp(y), true
	}
	if isVague(a.other()) || isVague(b.other()) {
		return rankVaguely(a.box(), b.box())
	}
	if a.kind != kindOther || b.kind != kindOther {
		return 0, false
	}
	left, ok := a.boxed().(traits.Comparer)
	if !ok {
		return 0, false
	}
	result, ok := left.Compare(b.boxed()).(types.Int)
	return int(result), ok
}

func limitDigits(v ref.Val) ref.Val {
	if n := valueOf(v); n.pastAssertLimit() {
		return types.NewErrFromString("the result has too many digits")
	}
	return v
}

func negate(v ref.Val) ref.Val {
	if x, ok := v.(*vague); ok {
		return x.through(negate, x.day)
	}
	if d, ok := v.(types.Duration); ok {
		return d.Negate()
	}
	return calculate(subtract, types.IntZero, v)
}

func calculate(op operator, left, right ref.Val) ref.Val {
	if isVague(left) || isVague(right) {
		return calculateVaguely(op, left, right)
	}
	a, b := valueOf(left), valueOf(right)
	if result := calculateExactly(op, &a, &b); !result.Missing() {
		return result.box()
	}
	if a.rat() != nil {
		return types.NoSuchOverloadErr()
	}
	return calculateOther(op, left, right)
}

// calculateExactly gives a missing value unless both are numbers, for a division by zero, and past maxDigits.
func calculateExactly(op operator, a, b *Value) Value {
	if n, ok := calculateShort(op, a.number, b.number); ok {
		return Value{number: n}
	}
	x, y, result := a.rat(), b.rat(), new(big.Rat)
	switch {
	case x == nil || y == nil || op >= divide && y.Sign() == 0:
		return Value{}
	case op == add:
		result.Add(x, y)
	case op == subtract:
		result.Sub(x, y)
	case op == multiply:
		result.Mul(x, y)
	case op == divide:
		result.Quo(x, y)
	default:
		result.Quo(x, y)
		result.SetInt(new(big.Int).Quo(result.Num(), result.Denom()))
		result.Sub(x, result.Mul(result, y))
	}
	return ratValue(result)
}

// A decimal below shortLimit, with its point left out, is the shortest spelling of its nearest double.
// Doubles compute exactly with such whole numbers, and with a product of two scales up to maxScale.
const (
	shortLimit = 1e15
	maxScale   = 1e9
)

// short returns v as a whole number divided by a power of ten, if both are small.
func (v number) short() (whole, scale float64, ok bool) {
	f := v.float()
	if v.kind != kindFloat {
		return f, 1, v.kind == kindInt && math.Abs(f) < shortLimit
	}
	for scale = 10; scale <= maxScale; scale *= 10 {
		if whole := math.RoundToEven(f * scale); whole/scale == f {
			return whole, scale, math.Abs(whole) < shortLimit
		}
	}
	return 0, 0, false
}

// calculateShort is calculateExactly with no allocation. It gives up unless all numbers have few digits.
func calculateShort(op operator, a, b number) (result number, ok bool) {
	if x, y := int64(a.bits), int64(b.bits); a.kind == kindInt && b.kind == kindInt && op <= subtract {
		if op == add {
			return intNumber(x + y), (x+y > x) == (y > 0)
		}
		return intNumber(x - y), (x-y < x) == (y > 0)
	}
	x, scale, okA := a.short()
	y, scaleB, okB := b.short()
	switch {
	case !okA || !okB || op >= divide && y == 0:
		return number{}, false
	case op == multiply:
		scale *= scaleB
	case scale < scaleB:
		x, scale = x*(scaleB/scale), scaleB
	case scale > scaleB:
		y *= scale / scaleB
	}
	var whole float64
	switch op {
	case add:
		whole = x + y
	case subtract:
		whole = x - y
	case multiply:
		whole = x * y
	case modulo:
		whole = math.Mod(x, y)
	default:
		// It serves quotients with up to four decimals.
		x, scale = x*1e4, 1e4
		if math.Mod(x, y) != 0 {
			return number{}, false
		}
		whole = x / y
	}
	return floatNumber(whole / scale), math.Abs(x)+math.Abs(y)+math.Abs(whole) < shortLimit
}

// calculateOther leaves strings, lists, times and durations to CEL's own operators.
func calculateOther(op operator, left, right ref.Val) ref.Val {
	if adder, ok := left.(traits.Adder); ok && op == add {
		if length(left)+length(right) > maxConcatenation {
			return types.NewErrFromString("the result of + is too long")
		}
		return adder.Add(right)
	}
	if subtractor, ok := left.(traits.Subtractor); ok && op == subtract {
		return subtractor.Subtract(right)
	}
	return types.NoSuchOverloadErr()
}

func length(v ref.Val) types.Int {
	sizer, ok := v.(traits.Sizer)
	if !ok {
		return 0
	}
	n, _ := sizer.Size().(types.Int)
	return n
}
