package rules

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"weak"
)

// Loader compiles stored versions of the rules. Versions mostly differ in a few lines, so each takes the documents
// and expressions that it has in common with another from that one. A Loader keeps nothing alive that no Set does.
// The zero value is ready, and safe for concurrent use.
type Loader struct {
	documents   inUse[sharedDocument]
	expressions inUse[sharedExpression]
}

// Load is like the function Load, except that Rule.Line counts from the start of the rule's document.
func (l *Loader) Load(text []byte) (*Set, error) {
	l.documents.sweep()
	l.expressions.sweep()
	r := &reader{allowance: allowance{stored: true}}
	set := &Set{byName: map[string]*Entity{}}
	for _, s := range r.split(text) {
		for _, e := range l.document(r, s).entities {
			set.add(new(*e))
		}
	}
	if len(r.errors) > 0 || len(set.entities) == 0 || len(set.byName) < len(set.entities) {
		return Load(text) // which words the mistakes
	}
	set.Lapses = r.lapses
	return set, nil
}

// sharedDocument is a compiled document. It does not change once a Loader knows it.
type sharedDocument struct {
	loader      *Loader
	entities    []*Entity
	expressions []*sharedExpression
}

func (l *Loader) document(r *reader, s span) *sharedDocument {
	key := sha256.Sum256([]byte(strings.Join(r.lines[s.start:s.end], "\n")))
	if d := l.documents.get(key); d != nil {
		return d
	}
	d, alone, lapses := &sharedDocument{loader: l}, &Set{byName: map[string]*Entity{}}, len(r.lapses)
	r.allowance.loading = d
	for _, body := range r.document(s.start, s.end) {
		r.entity(body, alone)
	}
	if len(r.errors) > 0 {
		return d
	}
	d.entities = alone.entities
	for _, e := range d.entities {
		e.origin = d
		e.link()
		for _, rule := range e.Rules {
			rule.Line -= s.start
		}
	}
	if len(r.lapses) == lapses { // each file reports a lapse at its own line
		l.documents.put(key, d)
	}
	return d
}

// sharedExpression is what compileCEL made of an expression. Rules get copies of the parts that linking writes to.
type sharedExpression struct {
	conditions []*Condition
	totals     []*Total
	drift      drift
}

// compile is compileCEL for an expression of d, which may be nil.
func (d *sharedDocument) compile(text string, s scope) ([]*Condition, []mistake) {
	if d == nil {
		return compileCEL(text, s)
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %t %s", s.names, []bool{s.projections, s.bounded, s.assertion != nil, s.awaited, s.whole, s.spelled}, text))
	x := d.loader.expressions.get(key)
	if x == nil {
		conditions, mistakes := compileCEL(text, s)
		if len(mistakes) > 0 {
			return conditions, mistakes
		}
		x = &sharedExpression{conditions: conditions}
		if s.assertion != nil {
			x.totals, x.drift = s.assertion.Totals, s.assertion.drift
		}
		d.loader.expressions.put(key, x)
	}
	d.expressions = append(d.expressions, x)
	conditions, totals := x.instance()
	if s.assertion != nil {
		s.assertion.Totals, s.assertion.drift = totals, x.drift
	}
	return conditions, nil
}

// instance returns the expression for one rule. The conditions inside projections and totals have neither, and so are shared.
func (x *sharedExpression) instance() (conditions []*Condition, totals []*Total) {
	for _, shared := range x.totals {
		total := *shared
		total.Term = new(*shared.Term)
		totals = append(totals, &total)
	}
	for _, shared := range x.conditions {
		c := *shared
		c.inputs = slices.Clone(c.inputs)
		for i, in := range c.inputs {
			if in.projection != nil {
				c.inputs[i].projection = new(*in.projection)
			}
			if in.total != nil {
				c.inputs[i].total = totals[slices.Index(x.totals, in.total)]
			}
		}
		conditions = append(conditions, &c)
	}
	return conditions, totals
}

// inUse finds values by the hash of their text, for as long as something else refers to them.
type inUse[T any] struct {
	mu     sync.Mutex
	values map[[sha256.Size]byte]weak.Pointer[T]
}

func (u *inUse[T]) get(key [sha256.Size]byte) *T {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.values[key].Value()
}

func (u *inUse[T]) put(key [sha256.Size]byte, value *T) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.values == nil {
		u.values = map[[sha256.Size]byte]weak.Pointer[T]{}
	}
	u.values[key] = weak.Make(value)
}

// sweep forgets the keys of values that are gone.
func (u *inUse[T]) sweep() {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.values, func(_ [sha256.Size]byte, p weak.Pointer[T]) bool { return p.Value() == nil })
}
