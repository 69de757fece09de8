package rules

import (
	"errors"
	"reflect"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// A loop can make far more than an event holds. So the compiler turns each part that makes a value, or uses one
// up, into hold(@account, part). The variable is read first, and so says what was held before the part began.
const (
	accountVariable = "@account"
	// holdMade is for a part whose result is new, holdJoined for "+", and holdOther for any other.
	holdMade, holdJoined, holdOther = "holdMade", "holdJoined", "holdOther"

	// maxHeldBytes bounds what one evaluation has made and still holds. Past it, the result is unknown.
	maxHeldBytes = 64 << 20
	itemBytes    = 8
	memberBytes  = 64
)

var errTooLarge = errors.New("the values are too large")

func (r rational) bytes() int64 { return memberBytes + int64(r.Num().BitLen()+r.Denom().BitLen())/8 }

// opaque is the base of values that pass through CEL, and that no rule can see.
type opaque struct{}

var opaqueType = types.NewOpaqueType("internal")

func (opaque) Type() ref.Type                            { return opaqueType }
func (opaque) Value() any                                { return nil }
func (opaque) Equal(ref.Val) ref.Val                     { return types.False }
func (opaque) ConvertToType(ref.Type) ref.Val            { return types.NoSuchOverloadErr() }
func (opaque) ConvertToNative(reflect.Type) (any, error) { return nil, errors.ErrUnsupported }

// account is the value of accountVariable.
type account struct {
	opaque
	*activation
	before int64
}

func accountOf(v ref.Val) account {
	a, _ := v.(account)
	return a
}

func holdFunctions() []cel.EnvOption {
	function := func(name string) cel.EnvOption {
		binding := cel.BinaryBinding(func(a, v ref.Val) ref.Val { return accountOf(a).hold(v, name) })
		operands := []*cel.Type{cel.DynType, cel.DynType}
		return cel.Function(byValue+name, cel.Overload(byValue+name, operands, cel.DynType, binding, cel.OverloadIsNonStrict()))
	}
	return []cel.EnvOption{function(holdMade), function(holdJoined), function(holdOther)}
}

// hold accounts for the result of a part. Only a list or a map can keep alive what else the part has made.
func (a account) hold(v ref.Val, function string) ref.Val {
	var bytes int64
	held := a.before
	switch v := v.(type) {
	case types.String, types.Bytes:
		bytes = textLength(v)
	case rational:
		bytes = v.bytes()
	case traits.Lister:
		bytes, held = itemBytes*int64(length(v)), a.held
	case traits.Mapper:
		bytes, held = memberBytes*int64(length(v)), a.held
	}
	if function != holdOther {
		a.evaluator.Read += bytes / itemBytes
		if _, isList := v.(traits.Lister); isList && function == holdJoined {
			bytes = memberBytes // it only refers to its two parts
		}
		held += bytes
	} else {
		held = min(held+bytes, a.held)
	}
	if held > maxHeldBytes {
		return types.WrapErr(errTooLarge)
	}
	a.held = held
	return v
}

// accountForMemory puts holds in a rewritten expression, and reports whether that makes anything.
// kept says that e is part of a list or a map. Elsewhere, only a few small numbers can be held at once.
func accountForMemory(e ast.Expr, kept bool) (makes bool) {
	call := e.AsCall()
	if accumulates(call) { // the loop's result counts its items
		item := collectedItem(e)
		return item != nil && accountForMemory(item, true)
	}
	collects := e.Kind() == ast.ListKind || e.Kind() == ast.MapKind
	for child := range children(e) {
		makes = accountForMemory(child, kept || collects) || makes
	}
	name := strings.TrimPrefix(call.FunctionName(), byValue)
	switch {
	case name == operators.Add:
		wrap(holdJoined, e)
		return true
	case collects && (kept || makes), e.Kind() == ast.ComprehensionKind && e.AsComprehension().AccuInit().Kind() != ast.LiteralKind,
		name == overloads.TypeConvertString, name == overloads.TypeConvertBytes,
		kept && (isArithmetic(name) || name == overloads.TypeConvertDouble):
		wrap(holdMade, e)
		return true
	case makes && name != operators.Conditional:
		wrap(holdOther, e)
	}
	return makes
}

func wrap(function string, e ast.Expr) {
	id, factory := e.ID(), ast.NewExprFactory()
	inner := factory.NewUnspecifiedExpr(id)
	inner.SetKindCase(e)
	e.SetKindCase(factory.NewCall(id, byValue+function, factory.NewIdent(id, accountVariable), inner))
}
