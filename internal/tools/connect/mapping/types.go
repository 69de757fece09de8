package mapping

import (
	"cel.dev/cel-go/common"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/parser"
)

// textsOf returns all values of CEL that only chooses among constant texts, and otherwise nil.
func textsOf(expression string) []string {
	p, _ := parser.NewParser() // which has no options to refuse
	parsed, mistakes := p.Parse(common.NewTextSource(expression))
	if len(mistakes.GetErrors()) > 0 {
		return nil
	}
	return choicesOf(parsed.Expr())
}

func choicesOf(e ast.Expr) []string {
	if text, ok := e.AsLiteral().(types.String); ok {
		return []string{string(text)}
	}
	if call := e.AsCall(); call.FunctionName() == operators.Conditional {
		if some, others := choicesOf(call.Args()[1]), choicesOf(call.Args()[2]); some != nil && others != nil {
			return append(some, others...)
		}
	}
	return nil
}
