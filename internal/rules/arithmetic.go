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

// byValue starts the names of the functions that replace CEL's arithmetic operators,
// which refuse to mix integers with doubles and round divisions down.
const byValue = "@value"

// maxConcatenation is the longest string or list that "+" builds.
const maxConcatenation = 1 << 20

var binaryOperators = []string{operators.Add, operators.Subtract, operators.Multiply, operators.Divide, operators.Modulo}

func isArithmetic(function string) bool {
	return function == operators.Negate || slices.Contains(binaryOperators, function)
}

func arithmeticFunctions() []cel.EnvOption {
	declare := func(op string, binding cel.OverloadOpt, operands ...*cel.Type) cel.EnvOption {
		return cel.Function(byValue+op, cel.Overload(byValue+op+"dyn", operands, cel.DynType, binding))
	}
	options := []cel.EnvOption{declare(operators.Negate, cel.UnaryBinding(negate), cel.DynType)}
	for _, op := range binaryOperators {
		binding := cel.BinaryBinding(func(a, b ref.Val) ref.Val { return calculate(op, a, b) })
		options = append(options, declare(op, binding, cel.DynType, cel.DynType))
	}
	return options
}

func negate(v ref.Val) ref.Val {
	if d, ok := v.(types.Duration); ok {
		return d.Negate()
	}
	return calculate(operators.Subtract, types.IntZero, v)
}

func calculate(op string, left, right ref.Val) ref.Val {
	a, _ := plainValue(left)
	b, _ := plainValue(right)
	switch {
	case !a.isNumber() || !b.isNumber():
		return calculateOther(op, left, right)
	case (op == operators.Divide || op == operators.Modulo) && b.float() == 0:
		return types.NewErrFromString("division by zero")
	}
	result := calculateFloats(op, a.float(), b.float())
	// Doubles are exact for integers below 2^53.
	if a.kind == kindFloat || b.kind == kindFloat || max(math.Abs(a.float()), math.Abs(b.float()), math.Abs(result)) < 1<<53 {
		return floatValue(result).box()
	}
	return ratValue(calculateIntegers(op, a.integer(), b.integer())).box()
}

func calculateFloats(op string, a, b float64) float64 {
	switch op {
	case operators.Add:
		return a + b
	case operators.Subtract:
		return a - b
	case operators.Multiply:
		return a * b
	case operators.Divide:
		return a / b
	}
	return math.Mod(a, b)
}

func (v *Value) integer() *big.Int {
	if v.kind == kindUint {
		return new(big.Int).SetUint64(v.bits)
	}
	return big.NewInt(int64(v.bits))
}

func calculateIntegers(op string, a, b *big.Int) *big.Rat {
	switch op {
	case operators.Add:
		a.Add(a, b)
	case operators.Subtract:
		a.Sub(a, b)
	case operators.Multiply:
		a.Mul(a, b)
	case operators.Divide:
		return new(big.Rat).SetFrac(a, b)
	default:
		a.Rem(a, b)
	}
	return new(big.Rat).SetInt(a)
}

// calculateOther leaves strings, lists, times and durations to CEL's own operators.
func calculateOther(op string, left, right ref.Val) ref.Val {
	if adder, ok := left.(traits.Adder); ok && op == operators.Add {
		if length(left)+length(right) > maxConcatenation {
			return types.NewErrFromString("the result of + is too long")
		}
		return adder.Add(right)
	}
	if subtractor, ok := left.(traits.Subtractor); ok && op == operators.Subtract {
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
