package rules

import (
	"slices"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// readText is the function that the compiler puts around an operand that may be a long text.
// An attribute is counted at each use, but a loop's variable or a list's item would not be.
const readText = "readText"

func readFunction() cel.EnvOption {
	return declare(readText, cel.BinaryBinding(func(a, v ref.Val) ref.Val {
		if !accountOf(a).evaluator.spend(textLength(v) / itemBytes) {
			return types.WrapErr(errStopped)
		}
		return v
	}), cel.DynType, cel.DynType)
}

// superviseOperands makes the functions of a rewritten expression count the work that grows with their operands.
func superviseOperands(e ast.Expr) {
	for child := range children(e) {
		superviseOperands(child)
	}
	call := e.AsCall()
	name := strings.TrimPrefix(call.FunctionName(), byValue)
	switch {
	case slices.Contains(orderings, name) && slices.ContainsFunc(call.Args(), isLiteral): // which bounds the work
	case comparisons[name] != nil:
		id, factory := e.ID(), ast.NewExprFactory()
		e.SetKindCase(factory.NewCall(id, byValue+name, factory.NewIdent(id, accountVariable), call.Args()[0], call.Args()[1]))
	case e.Kind() == ast.MapKind, e.Kind() == ast.CallKind && logicForms[name] == inputForm && name != operators.Conditional:
		for operand := range children(e) {
			if passesOn(operand) {
				wrap(readText, operand)
			}
		}
	}
}

func isLiteral(e ast.Expr) bool { return e.Kind() == ast.LiteralKind }

// passesOn reports whether e gives a value that was there before, and is not an attribute.
func passesOn(e ast.Expr) bool {
	if e.Kind() == ast.IdentKind {
		return isIdentifier(e.AsIdent())
	}
	function := e.AsCall().FunctionName()
	return e.Kind() == ast.SelectKind || function == byValue+lookUp || function == operators.Conditional
}
