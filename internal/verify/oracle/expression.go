package oracle

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// expression is a CEL expression whose numbers go by value.
type expression struct {
	program cel.Program
	totals  []*total
	// mayRise and mayFall say how its truth can change when its totals take in more events.
	mayRise, mayFall bool
}

// byValue prefixes the names of the functions that stand in for CEL's own.
const byValue = "byValue"

var arithmetic = map[string]bool{
	operators.Add: true, operators.Subtract: true, operators.Multiply: true, operators.Divide: true, operators.Modulo: true,
}

// orderings gives the results of compare for which each operator holds.
var orderings = map[string][]types.Int{
	operators.Less: {-1}, operators.LessEquals: {-1, 0}, operators.Greater: {1}, operators.GreaterEquals: {0, 1},
}

var unaryFunctions = map[string]func(ref.Val) ref.Val{
	"limited": limited, "double": toDouble, "type": typeOf, "timestamp": toTimestamp,
	"int":    func(v ref.Val) ref.Val { return v.ConvertToType(types.IntType) },
	"uint":   func(v ref.Val) ref.Val { return v.ConvertToType(types.UintType) },
	"string": toString,
}

var environment = sync.OnceValues(func() (*cel.Env, error) {
	var options []cel.EnvOption
	declare := func(name string, binding cel.OverloadOpt, operands ...*cel.Type) {
		options = append(options, cel.Function(byValue+name, cel.Overload(byValue+name+"dyn", operands, cel.DynType, binding)))
	}
	for op := range arithmetic {
		declare(op, cel.BinaryBinding(func(a, b ref.Val) ref.Val { return operate(op, a, b) }), cel.DynType, cel.DynType)
	}
	for op, holds := range orderings {
		declare(op, cel.BinaryBinding(func(a, b ref.Val) ref.Val {
			if order, ok := compare(a, b).(types.Int); ok {
				return types.Bool(slices.Contains(holds, order))
			}
			return noValue
		}), cel.DynType, cel.DynType)
	}
	for name, f := range unaryFunctions {
		declare(name, cel.UnaryBinding(f), cel.DynType)
	}
	return cel.NewEnv(options...)
})

// compileExpression parses text, and leaves all type checks to run time. A literal with
// a fraction counts as the shortest spelling of its double, so it should have at most 15 digits.
func compileExpression(text string, isAssertion bool) (*expression, error) {
	return compileEdited(text, isAssertion, func(ast.Expr) {})
}

func compileEdited(text string, isAssertion bool, edit func(ast.Expr)) (*expression, error) {
	env, err := environment()
	if err != nil {
		return nil, err
	}
	parsed, issues := env.Parse(text)
	if err := issues.Err(); err != nil {
		return nil, err
	}
	edit(parsed.NativeRep().Expr())
	r := rewriter{ExprFactory: ast.NewExprFactory(), env: env, info: parsed.NativeRep().SourceInfo(), isAssertion: isAssertion}
	mayRise, mayFall := moves(parsed.NativeRep().Expr())
	ast.PreOrderVisit(parsed.NativeRep().Expr(), ast.NewExprVisitor(r.typeOfLiteral))
	ast.PostOrderVisit(parsed.NativeRep().Expr(), ast.NewExprVisitor(r.rewrite))
	program, err := env.Program(parsed)
	return &expression{program, r.totals, mayRise, mayFall}, cmp.Or(r.err, err)
}

type rewriter struct {
	ast.ExprFactory
	env         *cel.Env
	info        *ast.SourceInfo
	isAssertion bool
	totals      []*total
	err         error
}

// typeOfLiteral answers type(1) and type(1.0) by their spelling.
func (r *rewriter) typeOfLiteral(e ast.Expr) {
	if call := e.AsCall(); call.FunctionName() == "type" && len(call.Args()) == 1 && exact(call.Args()[0].AsLiteral()) != nil {
		e.SetKindCase(r.NewIdent(e.ID(), call.Args()[0].AsLiteral().Type().TypeName()))
	}
}

func (r *rewriter) rewrite(e ast.Expr) {
	name, args := e.AsCall().FunctionName(), e.AsCall().Args()
	if name == operators.Negate {
		name, args = operators.Subtract, []ast.Expr{r.NewLiteral(e.ID(), types.IntZero), args[0]}
	}
	switch {
	case exact(e.AsLiteral()) != nil:
		e.SetKindCase(r.NewLiteral(e.ID(), spell(exact(e.AsLiteral()))))
	case slices.Contains([]string{"int", "uint", "double"}, e.AsIdent()):
		e.SetKindCase(r.NewLiteral(e.ID(), numberType{names: []string{e.AsIdent()}}))
	case r.isAssertion && arithmetic[name]:
		e.SetKindCase(r.NewCall(e.ID(), byValue+"limited", r.NewCall(e.ID(), byValue+name, args...)))
	case arithmetic[name] || orderings[name] != nil || unaryFunctions[name] != nil:
		e.SetKindCase(r.NewCall(e.ID(), byValue+name, args...))
	case r.isAssertion && slices.Contains(totalFunctions, name) && len(args) > 0:
		e.SetKindCase(r.NewIdent(e.ID(), r.addTotal(name, args)))
	}
}

// addTotal returns the variable for a new total.
func (r *rewriter) addTotal(function string, args []ast.Expr) string {
	typ, _ := args[0].AsLiteral().(types.String)
	t := &total{variable: fmt.Sprint("@total", len(r.totals)), function: function, of: &term{types: []string{string(typ)}, any: typ == "*"}}
	if len(args) > 1 {
		program, err := r.env.PlanProgram(ast.NewAST(args[1], r.info))
		t.argument, r.err = &expression{program: program}, cmp.Or(r.err, err)
	}
	r.totals = append(r.totals, t)
	return t.variable
}

func (e *expression) value(names map[string]any) ref.Val {
	result, _, err := e.program.Eval(names)
	if err != nil {
		return noValue
	}
	return result
}

// eval is unknown on any error, and on a result that is not a boolean.
func (e *expression) eval(names map[string]any) truth {
	if b, ok := e.value(names).(types.Bool); ok {
		return sure(bool(b))
	}
	return unknown
}

// compare gives -1, 0 or 1, or else an error.
func compare(a, b ref.Val) ref.Val {
	if x, y := exact(a), exact(b); x != nil && y != nil {
		return types.Int(x.Cmp(y))
	}
	if comparer, ok := a.(traits.Comparer); ok {
		return comparer.Compare(b)
	}
	return noValue
}

func toTimestamp(v ref.Val) ref.Val {
	if t, ok := v.ConvertToType(types.TimestampType).(types.Timestamp); ok {
		return types.Timestamp{Time: t.UTC()}
	}
	return noValue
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
