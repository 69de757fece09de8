package rules

import (
	"slices"

	"cel.dev/cel-go/common/ast"
)

// Projection is a part of "where" that reads one attribute and nothing else, such as size(x.items).
// It is worked out once for an event, not once for each combination of events, and it can be indexed.
type Projection struct {
	// id numbers the projections of an entity in the order of their text. Abridged values refer to it.
	id        int
	condition *Condition
	rounding  rounding
}

// projected is the result of a projection.
type projected struct {
	id    int
	value Value
}

// keptBytes, and twice its own length, bound the results that a value remembers. A key may have thousands of values.
const keptBytes = 1 << 10

// Through returns what projection makes of v, or v itself if projection is nil. The result may be in scratch.
func (ev *Evaluator) Through(projection *Projection, v, scratch *Value) *Value {
	if projection == nil {
		return v
	}
	if v.more != nil {
		for i := range v.more.projections {
			if v.more.projections[i].id == projection.id {
				return &v.more.projections[i].value
			}
		}
	}
	c, inner := projection.condition, &ev.inner
	inner.args = inner.args[:0]
	for range c.inputs {
		inner.args = append(inner.args, v)
	}
	if c.shortcut != nil && c.shortcut.result(inner.args, scratch) {
		return scratch
	}
	// Whether the result was remembered must not change Work.
	result, work := ev.run(c, inner)
	ev.Read += work
	if ev.stopped() {
		*scratch = Value{} // the result means nothing, and v may outlive this search
		return scratch
	}
	more := v.extras()
	if int64(more.projectedBytes)+inner.held > int64(2*len(v.text)+keptBytes) {
		*scratch = inner.valueOf(result)
		return scratch
	}
	more.projectedBytes += int32(inner.held)
	more.projections = append(more.projections, projected{projection.id, inner.valueOf(result)})
	return &more.projections[len(more.projections)-1].value
}

// asProjection replaces e with a projection, and reports whether it could.
func (c *celCompiler) asProjection(e ast.Expr, locals []string) bool {
	var inputs []input
	if !c.projections || !c.collectInputs(e, locals, nil, &inputs) || len(inputs) == 0 ||
		slices.ContainsFunc(inputs, func(in input) bool { return in.name != inputs[0].name || !in.path.Equal(inputs[0].path) }) {
		return false
	}
	outer, in := c.current, inputs[0]
	c.projections = false
	in.projection = &Projection{rounding: roundingOf(e), condition: c.compile(ast.NewExprFactory().CopyExpr(e))}
	c.projections, c.current = true, outer
	c.replace(e, in)
	return true
}

// collectInputs appends the attributes that e reads. It returns false if e reads one of
// the outer loop variables that its own loops, whose variables are inner, do not hide.
func (c *celCompiler) collectInputs(e ast.Expr, outer, inner []string, inputs *[]input) bool {
	if in, ok := c.asInput(e, slices.Concat(outer, inner)); ok {
		*inputs = append(*inputs, in)
		return true
	}
	if name := e.AsIdent(); slices.Contains(outer, name) && !slices.Contains(inner, name) {
		return false
	}
	for child, bound := range children(e) {
		if !c.collectInputs(child, outer, slices.Concat(inner, bound), inputs) {
			return false
		}
	}
	return true
}
