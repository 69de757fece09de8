package oracle

import (
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// expression is a CEL expression whose arithmetic goes by value.
type expression struct{ program cel.Program }

// byValue prefixes the names of the functions that stand in for CEL's arithmetic operators.
const byValue = "byValue"

var arithmetic = map[string]bool{
	operators.Add: true, operators.Subtract: true, operators.Multiply: true, operators.Divide: true, operators.Modulo: true,
}

var environment = sync.OnceValues(func() (*cel.Env, error) {
	var options []cel.EnvOption
	for op := range arithmetic {
		options = append(options, cel.Function(byValue+op,
			cel.Overload(byValue+op+"dyn", []*cel.Type{cel.DynType, cel.DynType}, cel.DynType,
				cel.BinaryBinding(func(a, b ref.Val) ref.Val { return operate(op, a, b) }))))
	}
	return cel.NewEnv(options...)
})

// compileExpression parses text, and leaves all type checks to run time.
func compileExpression(text string) (*expression, error) {
	env, err := environment()
	if err != nil {
		return nil, err
	}
	parsed, issues := env.Parse(text)
	if err := issues.Err(); err != nil {
		return nil, err
	}
	factory := ast.NewExprFactory()
	ast.PostOrderVisit(parsed.NativeRep().Expr(), ast.NewExprVisitor(func(e ast.Expr) {
		switch e.Kind() {
		case ast.LiteralKind:
			if r := exact(e.AsLiteral()); r != nil {
				e.SetKindCase(factory.NewLiteral(e.ID(), spell(r)))
			}
		case ast.CallKind:
			switch call := e.AsCall(); {
			case arithmetic[call.FunctionName()]:
				e.SetKindCase(factory.NewCall(e.ID(), byValue+call.FunctionName(), call.Args()...))
			case call.FunctionName() == operators.Negate:
				zero := factory.NewLiteral(e.ID(), types.IntZero)
				e.SetKindCase(factory.NewCall(e.ID(), byValue+operators.Subtract, zero, call.Args()[0]))
			}
		}
	}))
	program, err := env.Program(parsed)
	return &expression{program}, err
}

// eval is unknown on any error, and on a result that is not a boolean.
func (e *expression) eval(names map[string]any) truth {
	result, _, err := e.program.Eval(names)
	if b, ok := result.(types.Bool); ok && err == nil {
		return sure(bool(b))
	}
	return unknown
}

// operate computes on numbers by value, and on strings, lists and times as CEL does.
func operate(op string, a, b ref.Val) ref.Val {
	if x, y := exact(a), exact(b); x != nil && y != nil {
		return compute(op, x, y)
	}
	if adder, ok := a.(traits.Adder); ok && op == operators.Add {
		return adder.Add(b)
	}
	if subtractor, ok := a.(traits.Subtractor); ok && op == operators.Subtract {
		return subtractor.Subtract(b)
	}
	return types.NoSuchOverloadErr()
}
