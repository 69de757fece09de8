package rules

import (
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
)

// A loop may take as long as it needs, like a search, so it must be possible to stop it. The compiler
// makes loops read two variables, and their values come from the evaluator's account of the work.
const (
	// iterationVariable is read before each iteration, and is false once the evaluation is stopped.
	iterationVariable = "@iteration"
	// itemVariable is read for each item that a loop adds to a list, if that list is part of another loop's item.
	// It is an error past maxNestedItems, since such lists could take more memory than a node has.
	itemVariable   = "@item"
	maxNestedItems = 1 << 22
)

// accumulator is the name that CEL's macros give a loop's result.
const accumulator = "@result"

// accumulates reports whether a call adds to a loop's result. It must stay as it is, or CEL would not append in place.
func accumulates(call ast.CallExpr) bool {
	return call.FunctionName() == operators.Add && call.Args()[0].AsIdent() == accumulator
}

// collectedItem returns the item that e adds to the list of a map or a filter, or nil if it adds none.
func collectedItem(e ast.Expr) ast.Expr {
	if call := e.AsCall(); accumulates(call) && call.Args()[1].Kind() == ast.ListKind {
		return call.Args()[1].AsList().Elements()[0]
	}
	return nil
}

// superviseLoops makes the loops of a rewritten expression read the two variables.
// nested says that e is part of an item that a loop collects.
func superviseLoops(e ast.Expr, nested bool) {
	item := collectedItem(e)
	for child := range children(e) {
		superviseLoops(child, nested || item != nil)
	}
	if item != nil && nested {
		onlyIf(itemVariable, item)
	} else if e.Kind() == ast.ComprehensionKind {
		onlyIf(iterationVariable, e.AsComprehension().LoopCondition())
	}
}

// onlyIf turns e into "variable ? e : false".
func onlyIf(variable string, e ast.Expr) {
	id, factory := e.ID(), ast.NewExprFactory()
	e.SetKindCase(factory.NewCall(id, operators.Conditional, factory.NewIdent(id, variable), factory.CopyExpr(e), factory.NewLiteral(id, types.False)))
}

func (a *activation) iteration() ref.Val {
	a.iterations++
	a.evaluator.Read += iterationWork
	return types.Bool(!a.evaluator.stopped())
}

func (a *activation) item() ref.Val {
	a.items++
	if a.items > maxNestedItems {
		return types.NewErrFromString("the lists are too long")
	}
	return types.True
}
