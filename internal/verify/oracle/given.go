package oracle

import (
	"slices"

	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

// compileGiven gives a rule its given, and that the parts of "where" which read its names.
func (r *rule) compileGiven(given, where string) (err error) {
	r.given = &rule{kind: require, when: r.when, scope: r.scope}
	if r.kind == expect || r.kind == until {
		r.scope = scope{}
	}
	if r.given.pattern, err = parsePattern(given, true); err != nil || where == "" {
		return err
	}
	if r.where, err = compileEdited(where, false, r.given.pattern.keepParts(false)); err != nil {
		return err
	}
	r.given.where, err = compileEdited(where, false, r.given.pattern.keepParts(true))
	return err
}

// keepParts returns an edit that keeps the operands of "&&" which read one of the pattern's names, or else those which don't.
func (p *pattern) keepParts(reading bool) func(ast.Expr) {
	return func(e ast.Expr) {
		if e.AsCall().FunctionName() == operators.LogicalAnd {
			for _, operand := range e.AsCall().Args() {
				p.keepParts(reading)(operand)
			}
			return
		}
		reads := false
		ast.PreOrderVisit(e, ast.NewExprVisitor(func(part ast.Expr) {
			reads = reads || slices.ContainsFunc(p.terms, func(t *term) bool { return t.name != "" && t.name == part.AsIdent() })
		}))
		if reads != reading {
			e.SetKindCase(ast.NewExprFactory().NewLiteral(e.ID(), types.True))
		}
	}
}

// applies says whether the past of a ready trigger matches the rule's given.
func (r *rule) applies(h *history, trigger *node) truth {
	if r.given == nil {
		return yes
	}
	found := r.given.search(h, trigger)
	if r.given.doubted(trigger, found) {
		return unknown
	}
	return found
}
