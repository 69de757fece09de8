package monitor

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// factsOf shows a monitor's facts, and its current event, to its search, its instances and its messages.
type factsOf struct{ m *Monitor }

func (x factsOf) Truth(term *rules.Term, f int, l search.Layer) rules.Truth {
	m := x.m
	if f == len(m.history.facts) {
		return m.current.guardOf(term)
	}
	role := term.Role(m.typeOf(f))
	if role == nil {
		return rules.False
	}
	truth := rules.True
	if fact := &m.history.facts[f]; fact.marks != 0 {
		truth = m.markOf(f, role.Index).Truth(l)
	}
	if truth == rules.True && term.NeedsSure && m.predatesConnector(role, f) {
		return rules.Unknown
	}
	return truth
}

// TruthIsAlike is false after a cut or an adoption, since each leaves different facts for each term.
func (x factsOf) TruthIsAlike(term *rules.Term) bool {
	return x.m.old.Facts() == 0 && x.m.flags&adopted == 0 && (!term.NeedsSure || !x.m.rules.AnyUnnamed())
}

func (x factsOf) Values(term *rules.Term, f int) (slots []int, values []rules.Value) {
	if c := &x.m.current; f == len(x.m.history.facts) {
		return term.Role(c.typ).Slots, c.values
	}
	return term.Role(x.m.typeOf(f)).Slots, x.m.valuesOf(f)
}

func (x factsOf) StandIn(term *rules.Term, f int) search.StandIn {
	return x.m.old.StandIn(term, f)
}

func (x factsOf) Count() int                           { return len(x.m.history.facts) }
func (x factsOf) Type(f int) *rules.Type               { return x.m.typeOf(f) }
func (x factsOf) Service(f int) string                 { return verdict.ServiceOf(x.ID(f).Source) }
func (x factsOf) Doubted(term *rules.Term, f int) bool { return settler{x.m}.isDoubtedFact(term, f) }

// valuesOf returns the attributes that a fact kept, for each of its type's paths.
func (m *Monitor) valuesOf(i int) []rules.Value {
	d, f := &m.derived, &m.history.facts[i]
	if f.parsed == 0 {
		if number := m.pieceAt(f.values, m.typeOf(i)); number != none {
			return m.pieces.Values(number, len(m.typeOf(i).Paths))
		}
		f.parsed = int32(len(d.values)) + 1
		r := codec.NewReader(m.log[f.values:])
		for range m.typeOf(i).Paths {
			d.values = append(d.values, m.work.Evaluator.Parse(r.Bytes()))
		}
	}
	return d.values[f.parsed-1:]
}

// derived is what has been worked out from the facts and the instances since the state was loaded.
type derived struct {
	epoch    uint64
	subjects []*subjectNotes
	indexed  int // how many instances the trigger indexes cover
	values   []rules.Value
	// indexedHolds is how many holds the indexes of those cover.
	indexedHolds int

	// The rest is scratch memory.
	scratch, triggers search.Iterator
	answers           []int // instances
	todo              []int32
}

// subjectNotes is the part of that for one rule, or for its Given.
type subjectNotes struct {
	epoch     uint64
	triggers  triggerIndex
	holds     holdIndex
	stamps    stamps
	outsiders order.Selection
}

func (d *derived) reset() {
	d.forgetNotes()
	d.values = d.values[:0]
}

func (d *derived) forgetNotes() { d.epoch, d.indexed, d.indexedHolds = d.epoch+1, 0, 0 }

func (m *Monitor) notesOn(rule *rules.Rule) *subjectNotes {
	d, subject := &m.derived, m.rules.Subject(rule)
	for len(d.subjects) <= subject {
		d.subjects = append(d.subjects, nil)
	}
	if d.subjects[subject] == nil {
		d.subjects[subject] = new(subjectNotes)
	}
	n := d.subjects[subject]
	if n.epoch != d.epoch {
		n.epoch, n.stamps, n.holds = d.epoch, stamps{}, holdIndex{}
		n.triggers.reset()
		n.outsiders.Reset()
	}
	return n
}

func (x factsOf) ID(f int) event.ID {
	if f < len(x.m.history.facts) {
		return x.m.history.factID(f)
	}
	return x.m.current.id
}

func (x factsOf) Label(f int) string {
	if f < len(x.m.history.facts) {
		return x.m.typeOf(f).Label
	}
	return x.m.current.typ.Label
}
