package rules

import (
	"errors"
	"reflect"
	"strconv"

	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// conversions replace CEL's own, which round, or know no rationals.
var conversions = map[string]func(ref.Val) ref.Val{
	overloads.TypeConvertInt:    func(v ref.Val) ref.Val { return v.ConvertToType(types.IntType) },
	overloads.TypeConvertUint:   func(v ref.Val) ref.Val { return v.ConvertToType(types.UintType) },
	overloads.TypeConvertString: toText,
	overloads.TypeConvertDouble: toNumber,
	overloads.TypeConvertType:   typeOf,
}

// toText writes a number out, with no exponent.
func toText(v ref.Val) ref.Val {
	if f, ok := v.(types.Double); ok {
		return types.String(strconv.FormatFloat(float64(f), 'f', -1, 64))
	}
	return v.ConvertToType(types.StringType)
}

func toNumber(v ref.Val) ref.Val {
	n := valueOf(v)
	if n.kind == kindString {
		n = ratValue(parseRat(n.text))
	}
	if n.rat() == nil {
		return types.NoSuchOverloadErr()
	}
	return n.box()
}

func toTimestamp(v ref.Val) ref.Val {
	v = v.ConvertToType(types.TimestampType)
	if t, ok := v.(types.Timestamp); ok {
		return types.Timestamp{Time: t.UTC()}
	}
	return v
}

// numberTypes is the set of CEL's types that a number has. 12 and 12.0 are one value, so a whole number is
// both an int and a double. Two sets are equal if they share a type.
type numberTypes uint8

const (
	intType numberTypes = 1 << iota
	uintType
	doubleType
)

var numberTypeNames = map[string]numberTypes{"int": intType, "uint": uintType, "double": doubleType}

func typeOf(v ref.Val) ref.Val {
	switch v.(type) {
	case types.Int:
		return intType | doubleType
	case types.Uint:
		return intType | uintType | doubleType
	case types.Double, rational:
		if n := valueOf(v); n.rat().IsInt() {
			return intType | doubleType
		}
		return doubleType
	}
	return v.ConvertToType(types.TypeType)
}

func (n numberTypes) Type() ref.Type { return types.TypeType }
func (n numberTypes) Value() any     { return n }

func (n numberTypes) Equal(v ref.Val) ref.Val {
	other, _ := v.(numberTypes)
	return types.Bool(n&other != 0)
}

func (n numberTypes) ConvertToNative(reflect.Type) (any, error) { return nil, errors.ErrUnsupported }

func (n numberTypes) ConvertToType(t ref.Type) ref.Val {
	switch {
	case n&intType != 0:
		return types.IntType.ConvertToType(t)
	case n&uintType != 0:
		return types.UintType.ConvertToType(t)
	}
	return types.DoubleType.ConvertToType(t)
}
