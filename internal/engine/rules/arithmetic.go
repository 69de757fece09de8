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

func arithmeticFunctions() []cel.EnvOption {
	options := []cel.EnvOption{declare(operators.Negate, cel.UnaryBinding(negate), cel.DynType)}
	for op, name := range binaryOperators {
		binding := cel.BinaryBinding(func(a, b ref.Val) ref.Val { return calculate(operator(op), a, b) })
		options = append(options, declare(name, binding, cel.DynType, cel.DynType))
	}
	return options
}

func negate(v ref.Val) ref.Val {
	if d, ok := v.(types.Duration); ok {
		return d.Negate()
	}
	return calculate(subtract, types.IntZero, v)
}

func calculate(op operator, left, right ref.Val) ref.Val {
	a, _ := plainValue(left)
	b, _ := plainValue(right)
	if !a.isNumber() || !b.isNumber() {
		return calculateOther(op, left, right)
	}
	return calculateNumbers(op, a.number, b.number).box()
}

// calculateNumbers gives a missing value for a division by zero.
func calculateNumbers(op operator, a, b number) number {
	x, y := a.float(), b.float()
	if (op == divide || op == modulo) && y == 0 {
		return number{}
	}
	result := calculateFloats(op, x, y)
	// Doubles are exact for integers below 2^53.
	if a.kind == kindFloat || b.kind == kindFloat || math.Abs(x)+math.Abs(y)+math.Abs(result) < 1<<53 {
		return floatNumber(result)
	}
	return ratNumber(calculateIntegers(op, a.integer(), b.integer()))
}

func calculateFloats(op operator, a, b float64) float64 {
	switch op {
	case add:
		return a + b
	case subtract:
		return a - b
	case multiply:
		return a * b
	case divide:
		return a / b
	default:
		return math.Mod(a, b)
	}
}

func (v number) integer() *big.Int {
	if v.kind == kindUint {
		return new(big.Int).SetUint64(v.bits)
	}
	return big.NewInt(int64(v.bits))
}

func calculateIntegers(op operator, a, b *big.Int) *big.Rat {
	switch op {
	case add:
		a.Add(a, b)
	case subtract:
		a.Sub(a, b)
	case multiply:
		a.Mul(a, b)
	case divide:
		return new(big.Rat).SetFrac(a, b)
	default:
		a.Rem(a, b)
	}
	return new(big.Rat).SetInt(a)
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
