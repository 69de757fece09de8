package rules

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"weak"

	"rove.example/rove/internal/model/rulebook"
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
	book, err := rulebook.Decode(text)
	if err != nil {
		return nil, err
	}
	set := &Set{byName: map[string]*Entity{}, putAs: map[string]uint64{}}
	var names []string
	sources := map[string][]source{}
	for _, part := range book {
		r := &reader{set: part.Name, allowance: allowance{stored: true}}
		for _, s := range r.split(part.Text) {
			for _, e := range l.document(source{r, s, nil}).entities {
				if sources[e.Name] == nil {
					names = append(names, e.Name)
				}
				sources[e.Name] = append(sources[e.Name], source{r, s, e})
				if all := sources[e.Name]; len(all) > 1 && all[len(all)-2].reader == r {
					return Load(part.Text) // which words the mistake
				}
			}
		}
		if len(r.errors) > 0 {
			return Load(part.Text)
		}
		set.Lapses = append(set.Lapses, r.lapses...)
		set.putAs[part.Name] = part.Latest().Version
	}
	if len(names) == 0 && !rulebook.IsEncoded(text) {
		return Load(text)
	}
	for _, name := range names {
		set.add(new(*l.entity(sources[name])))
	}
	return set, nil
}

// source is a document in the file of a rule set, and an entity that it has.
type source struct {
	*reader
	span
	alone *Entity
}

// read compiles the document for d, and does not link it.
func (s source) read(d *sharedDocument) *Set {
	read := &Set{byName: map[string]*Entity{}}
	s.allowance.loading = d
	for _, body := range s.document(s.start, s.end) {
		s.entity(body, read)
	}
	for _, e := range read.entities {
		for _, rule := range e.Rules {
			rule.Line -= s.start
		}
	}
	return read
}

// sharedDocument is a compiled document, or those of several sets for one entity. It does not change once a Loader knows it.
type sharedDocument struct {
	loader      *Loader
	key         [sha256.Size]byte
	entities    []*Entity
	expressions []*sharedExpression
	joined      []*sharedDocument
}

func (d *sharedDocument) link(entities ...*Entity) {
	d.entities = entities
	for _, e := range entities {
		e.origin = d
		e.link()
	}
}

func (l *Loader) document(s source) *sharedDocument {
	key := sha256.Sum256([]byte(s.set + "\n" + strings.Join(s.lines[s.start:s.end], "\n")))
	if d := l.documents.get(key); d != nil {
		return d
	}
	d, lapses := &sharedDocument{loader: l, key: key}, len(s.lapses)
	read := s.read(d)
	if len(s.errors) > 0 {
		return d
	}
	if d.link(read.entities...); len(s.lapses) == lapses { // each file reports a lapse at its own line
		l.documents.put(key, d)
	}
	return d
}

// entity returns the one that has the rules of all sources. Linking writes to rules, so those of several are read again.
func (l *Loader) entity(sources []source) *Entity {
	if len(sources) == 1 {
		return sources[0].alone
	}
	d, keys := &sharedDocument{loader: l}, []byte{0}
	for _, s := range sources {
		d.joined, keys = append(d.joined, s.alone.origin), append(keys, s.alone.origin.key[:]...)
	}
	d.key = sha256.Sum256(keys)
	if known := l.documents.get(d.key); known != nil {
		return known.entities[0]
	}
	var documents []*Entity
	for _, s := range sources {
		documents = append(documents, s.read(d).byName[s.alone.Name])
	}
	d.link(join(documents))
	l.documents.put(d.key, d)
	return d.entities[0]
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
