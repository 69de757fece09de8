package rules

import (
	"encoding/base64"
	"math/big"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"rove.example/rove/internal/model/event"
)

// decodingEnvironment adds the functions with which a mapping reads what its records have packed into strings.
// Rules lack them, since a monitor would have to account for their work.
var decodingEnvironment = sync.OnceValues(func() (*cel.Env, error) {
	env, err := environment()
	if err != nil {
		return nil, err
	}
	one, two := []*cel.Type{cel.DynType}, []*cel.Type{cel.DynType, cel.DynType}
	return env.Extend(
		cel.Function("json", cel.Overload("json_dyn", one, cel.DynType, cel.UnaryBinding(decodeJSON))),
		cel.Function("unbase64", cel.Overload("unbase64_dyn", one, cel.DynType, cel.UnaryBinding(decodeBase64))),
		cel.Function("decimal", cel.Overload("decimal_dyn", two, cel.DynType, cel.BinaryBinding(decodeDecimal))),
		cel.Function("split", cel.MemberOverload("split_dyn", two, cel.DynType, cel.BinaryBinding(splitText))),
	)
})

func decodeJSON(v ref.Val) ref.Val {
	text, ok := v.(types.String)
	if raw, isBytes := v.(types.Bytes); isBytes {
		text, ok = raw.ConvertToType(types.StringType).(types.String)
	}
	if !ok {
		return types.NewErr("json needs text, and got a value of type %s", v.Type().TypeName())
	}
	parsed := ParseValue(event.CheckJSON([]byte(text)))
	if parsed.Missing() {
		return types.NewErr("%.40q is not JSON", string(text))
	}
	return parsed.box()
}

// decodeBase64 takes both alphabets, with or without padding.
func decodeBase64(v ref.Val) ref.Val {
	text, ok := v.(types.String)
	if !ok {
		return types.NewErr("base64 must be text, and not a value of type %s", v.Type().TypeName())
	}
	encoding := base64.RawStdEncoding
	if strings.ContainsAny(string(text), "-_") {
		encoding = base64.RawURLEncoding
	}
	decoded, err := encoding.DecodeString(strings.TrimRight(string(text), "="))
	if err != nil {
		return types.NewErr("%.40q is not base64", string(text))
	}
	return types.Bytes(decoded)
}

// decodeDecimal reads a decimal of Kafka Connect: the unscaled number in two's complement, with its highest byte first.
// It wants the padding that Connect writes, so that few amounts in plain digits pass for one.
func decodeDecimal(v, places ref.Val) ref.Val {
	text, _ := v.(types.String)
	raw, err := base64.StdEncoding.DecodeString(string(text))
	scale, isInt := places.(types.Int)
	switch {
	case err != nil || len(raw) == 0 || len(raw) > maxDigits:
		return types.NewErr("%.40v is not a decimal in base64", v.Value())
	case !isInt || scale < -maxDigits || scale > maxDigits:
		return types.NewErr("a decimal's scale must be a whole number between -%d and %[1]d", maxDigits)
	}
	unscaled := new(big.Int).SetBytes(raw)
	if int8(raw[0]) < 0 {
		unscaled.Sub(unscaled, new(big.Int).Lsh(big.NewInt(1), uint(8*len(raw))))
	}
	unit := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(max(scale, -scale))), nil))
	if scale > 0 {
		unit.Inv(unit)
	}
	number := ratValue(unit.Mul(unit, new(big.Rat).SetInt(unscaled)))
	if number.Missing() {
		return types.NewErr("a number can have at most %d digits", maxDigits)
	}
	return number.box()
}

func splitText(v, by ref.Val) ref.Val {
	text, isText := v.(types.String)
	separator, isSeparator := by.(types.String)
	if !isText || !isSeparator {
		return types.NoSuchOverloadErr()
	}
	return types.NewStringList(types.DefaultTypeAdapter, strings.Split(string(text), string(separator)))
}
