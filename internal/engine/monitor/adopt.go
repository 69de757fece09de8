package monitor

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/verdict"
)

// A monitor adopts new rules by rewriting its facts and waiters for their terms. Steps and facts keep their numbers.
//
// A rule that is as before goes on as if nothing had happened. Any other sees of the earlier events either all that it
// would have kept, or else is late: then every event counts for it as one that follows no start. So it gives the
// verdicts that it would give had it always been there, or its instance or its key says "no_start".
// See journal/rules-for-existing-keys.md.

// CameLate is in the message of every verdict that an adoption has made inconclusive.
const CameLate = "the rule came to this key after its first events, and needs some that the monitor did not keep"

// adoptionBytes bounds the pieces that one adoption writes anew, with the verdicts that it gives.
const adoptionBytes = 4 << 20

// Adoption says what Adopt has done.
type Adoption uint8

// The results of Adopt.
const (
	// Adopted says that the monitor runs under the new rules.
	Adopted Adoption = iota
	// Parting says that the old rules have had a Portion of their last verdicts. Adopt is due again before all else.
	Parting
	// Stranded says that the state can't be rewritten. It is still read by the old rules, but those that were replaced are withdrawn from it.
	Stranded
	// Interrupted is like Abandoned.
	Interrupted
)

// Adopt sees to it that from now on only the rules of next judge. That is nil if the entity has none.
// No event has been folded since lastFold.
func (m *Monitor) Adopt(next *rules.Entity, lastFold time.Duration) Adoption {
	if m.work.Stopped() || !m.findNames() {
		return Interrupted
	}
	readable := next != nil && (len(next.Types) > 0 || len(m.history.facts) == 0)
	if next == nil {
		next = &rules.Entity{}
	}
	a, result := adoption{Monitor: m, Succession: m.succession(next), lastFold: lastFold}, Adopted
	switch {
	case !a.part():
		result = Parting
	case readable && a.plan():
		a.rewrite()
	default:
		a.strand()
		result = Stranded
	}
	if m.work.Abandoned() || m.Lacks() {
		return Interrupted
	}
	return result
}

type adoption struct {
	*Monitor
	*rules.Succession
	lastFold       time.Duration
	descents       map[int32]rules.Descent // by old type
	waiterDescents map[*rules.Type]rules.Descent
	unaware        bitset.Set // of the new rules
	missesTriggers bitset.Set // likewise
	closedTriggers []closedTrigger
	skipsClosed    bitset.Set // the new rules that may owe a closed waiter a verdict, and give none
}

func (a *adoption) rewrite() {
	a.stampCounted()
	bodies := make([]body, len(a.history.facts))
	for f := range bodies {
		if bodies[f] = a.fact(f); a.work.Stopped() {
			return
		}
	}
	waiters := make([][]byte, len(a.waiting.waiters))
	for i := range a.waiting.present() {
		if waiters[i] = a.waiter(i); a.work.Stopped() {
			return
		}
	}
	a.markForNewRules()
	a.findStarts()
	a.findEnd()
	for f, b := range bodies {
		s := &a.history.steps[a.history.StepOf(f)]
		s.tag, s.body = s.tag&^factBits|b.tag, a.stash(a.log[s.body.start:a.factStart(f)], b.bytes)
	}
	a.moveLostDeadlines()
	a.instances.Adopt(a.Succession, a.lastFold)
	a.withdrawn = nil
	a.renumberRules()
	settler{a.Monitor}.adopt(a)
	a.renumberWaiters(waiters)
	a.old.Adopt(a.Succession)
	for f, fact := range a.history.facts {
		a.history.facts[f].typ = int32(a.descents[fact.typ].Type.Index)
	}
	a.rules = a.New
	a.flags = a.flags&^(stranded|pared) | adopted
	a.compact()
	a.dropNeedlessPieces()
	settler{a.Monitor}.giveUpDoubts(a.Old)
	for _, t := range a.closedTriggers {
		a.out.Say(CameLate)
		a.give(t.rule, t.id, verdict.Inconclusive, verdict.NoStart)
	}
}

// strand withdraws the rules that do not go on just as they are, and marks the key if it then lacks a live one.
func (a *adoption) strand() {
	var had bitset.Set
	for _, rule := range a.Old.Rules {
		if heir := a.Heirs[rule.Index]; heir != nil && heir.Identity() == rule.Identity() && a.keepsStarts() {
			had.Add(heir.Index)
		} else {
			a.noteWithdrawn(rule.Index)
		}
	}
	a.EndWithdrawn()
	lacks := false
	for _, rule := range a.New.Rules {
		if !had.Has(rule.Index) && a.isLive(rule) {
			lacks = true
			a.markForNew(rule, " can't judge this key, whose state is too large to take other rules")
		}
	}
	if lacks {
		a.raise(stranded)
	} else if a.raise(pared); a.flags&stranded != 0 {
		a.flags &^= stranded
		a.compact()
	}
	a.tidy()
}

// markForNewRules marks the key for what a new rule has missed already.
func (a *adoption) markForNewRules() {
	for rule, f := range a.ruleFlags {
		if heir := a.Heirs[rule]; f&marked != 0 && heir != nil {
			a.markForNew(heir, " was inconclusive on this key during its trial, and may have missed a match since")
		}
	}
	for _, rule := range a.New.Rules {
		if a.Standing[rule.Index]&rules.LostTriggers != 0 || a.skipsClosed.Has(rule.Index) {
			a.markForNew(rule, ": "+CameLate)
		}
	}
}

func (a *adoption) isLive(rule *rules.Rule) bool { return !rule.Shadow && !a.New.Withdrawn(rule) }

func (a *adoption) markForNew(rule *rules.Rule, why string) {
	if a.isLive(rule) {
		a.mark(verdict.NoStart, "rule "+wording.Clip(rule.Name)+why)
	}
}

// plan reports false if the adoption would write too much.
func (a *adoption) plan() bool {
	a.descents = map[int32]rules.Descent{}
	size, growth := a.planWaiters()
	for f, fact := range a.history.facts {
		d, known := a.descents[fact.typ]
		if !known {
			d = a.DescentOf(a.typeOf(f))
			d.Roles = d.Roles[:a.format.keptOf(d.Type).Span]
			a.descents[fact.typ] = d
		}
		if growth += min(len(d.Roles), inlineTerms) + len(d.Slots) - len(a.typeOf(f).Paths); fact.marks != 0 {
			growth -= min(a.format.keptOf(a.typeOf(f)).Span, inlineTerms)
		}
		size += a.rewrittenBytes(d, a.pieceAt(fact.values, a.typeOf(f)), int(fact.marksPiece)-1)
	}
	return size <= adoptionBytes && (size+growth <= 0 || a.fits(size+growth))
}

// rewrittenBytes is how much of an event's pieces, which may be none, must be written anew.
func (a *adoption) rewrittenBytes(d rules.Descent, values, results int) (size int) {
	for i, number := range [...]int{values, results} {
		if p, found := a.pieces.Find(number); found && (i > 0 || !a.KeepsValues(d)) {
			size += p.Size
		}
	}
	return size
}

// fact returns one as the new rules store it.
func (a *adoption) fact(f int) body {
	old, d := a.typeOf(f), a.descents[a.history.facts[f].typ]
	marks, tag := make([]byte, len(d.Roles)), byte(sureFact)
	for i, from := range d.Roles {
		switch role := d.Type.Roles[i]; {
		case !role.Kept():
			marks[i] = byte(search.SureMark)
		case from == rules.None:
		case a.Continues(role.Rule):
			marks[i] = byte(a.markOf(f, from))
		default:
			guard := a.markOf(f, from).Truth(search.Guard)
			marks[i] = byte(search.NewMark(guard, guard, guard))
		}
		if search.Mark(marks[i]) != search.SureMark {
			tag = markedFact
		}
	}
	b := codec.Uint(nil, d.Type.Index)
	if tag == markedFact {
		b = append(b, a.setResultsApart(marks, false)...)
	}
	a.work.Visit(effort.Record + len(marks))
	return body{tag, a.appendValues(b, a.history.facts[f].values, old, d)}
}

// appendValues appends those for which an offset in the log stands, as the new rules store them.
func (a *adoption) appendValues(b []byte, values uint32, old *rules.Type, d rules.Descent) []byte {
	c := &a.current
	c.raw, c.piece = append(c.raw[:0], make([][]byte, len(d.Slots))...), a.pieceAt(values, old)
	switch {
	case !slices.ContainsFunc(d.Slots, func(from int) bool { return from != rules.None }):
		return appendValues(b, c.raw)
	case c.piece == none || !a.KeepsValues(d):
		r := a.readValues(values, old)
		for from := range old.Paths {
			if value, slot := r.Bytes(), slices.Index(d.Slots, from); slot >= 0 {
				c.raw[slot] = a.Value(value)
			}
		}
		c.piece = none
	}
	a.setValuesApart()
	return appendValues(b, c.raw)
}

// inTrial ends a spent name that is tried. It is not UTF-8.
const inTrial = "\xff"

// renumberRules sees to it that a name whose instance with no trigger has its verdict never gets another.
// If that was a trial's, or another rule's, the rule goes on looking, and what it finds marks the key.
// Only "unordered" stands for any rule, since it says the same of each.
func (a *adoption) renumberRules() {
	ruleFlags := make([]flags, len(a.New.Rules))
	for rule, standing := range a.Standing {
		if standing&rules.Late != 0 {
			ruleFlags[rule] |= late
		}
		if standing&rules.OtherTriggers != 0 {
			ruleFlags[rule] |= tried
		}
	}
	for _, rule := range a.Old.Rules {
		heir, decided := a.Heirs[rule.Index], a.decided.Has(rule.Index)
		if heir != nil && rule.Index < len(a.ruleFlags) {
			ruleFlags[heir.Index] = a.ruleFlags[rule.Index]
		}
		if heir != nil && decided && rule.Shadow && rule.Kind == rules.Never && a.old.Steps() > 1 { // a cut by 4e200e32 kept nothing for it
			ruleFlags[heir.Index] |= late
		}
		if decided && (rule.Shadow || heir == nil && !rule.Unordered) || a.isTried(rule) {
			a.spent = append(a.spent, rule.Name+inTrial)
		} else if decided {
			a.spent = append(a.spent, rule.Name)
		}
	}
	a.decided, a.ruleFlags = nil, ruleFlags
	a.spent = slices.DeleteFunc(a.spent, func(name string) bool {
		name, wasTried := strings.CutSuffix(name, inTrial)
		rule := a.New.Rule(name)
		if rule == nil {
			return false
		}
		if wasTried || !rule.Unordered && !a.Continues(rule) {
			ruleFlags[rule.Index] |= tried
		} else {
			a.decided.Add(rule.Index)
		}
		return true
	})
}

func (m *Monitor) isTried(rule *rules.Rule) bool { return m.flagsOf(rule)&tried != 0 }

// markAfterTrial takes the place of a tried rule's verdict with no trigger.
func (m *Monitor) markAfterTrial(rule *rules.Rule, found string) {
	m.markFor(rule, verdict.NoStart, "rule "+wording.Clip(rule.Name)+" finds "+found+" at event "+wording.Name(m.current.id)+
		", but can't give its one such verdict, since a trial or another rule has had its name on this key")
}

func (m *Monitor) compactSpent() {
	for _, name := range m.spent {
		m.log = codec.Bytes(m.begin(tagSpent), name)
	}
}

// IsOfAdoption reports whether a "no_start" with this message is due to an adoption.
func IsOfAdoption(message string) bool { return strings.HasSuffix(message, CameLate) }
