package monitor

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// After an adoption, each doubt waits as the new rules say. A settled verdict owes its key a mark if an event comes that it
// did not allow for. That debt goes to its rule's heir, or else to the key. See journal/what-a-put-must-keep.md.

// debt is what the settled verdicts of former rules have relied on: that no event of some types lies beside some facts.
type debt struct {
	facts   bitset.Set
	types   []string // they may alias the log
	anyType bool
}

func (d *debt) append(b []byte) []byte {
	return codec.AppendList(codec.Bool(appendFacts(b, d.facts), d.anyType), d.types, codec.Bytes)
}

func (s settler) readDebt(r *codec.Reader) (d debt) {
	d.facts, d.anyType = s.readFacts(r), r.Bool()
	for range r.Count() {
		d.types = append(d.types, r.View())
	}
	return d
}

// takeOver adds that of a rule.
func (d *debt) takeOver(rule *rules.Rule, relied bitset.Set) {
	d.facts = bitset.Union(d.facts, slices.Clone(relied))
	for _, term := range rule.Sought {
		d.types, d.anyType = append(d.types, term.Types...), d.anyType || term.Any
	}
	slices.Sort(d.types)
	d.types = slices.Compact(d.types)
}

// concerns takes "" for a type that is not known.
func (d *debt) concerns(typ string) bool {
	return len(d.facts) > 0 && (typ == "" || d.anyType && !event.IsSilent(typ) || slices.Contains(d.types, typ))
}

// markIfOwed marks the key if the current event, whose past is gathered, is one that its debt rules out.
func (s settler) markIfOwed() {
	c, d := &s.current, &s.doubts.debt
	if !d.concerns(c.typeName) {
		return
	}
	if s.findBeside(); c.beside.Meets(d.facts) {
		s.out.Say("event ", wording.Name(c.id), cameAfterSettling, "a rule that the key no longer has may have been judged without it")
		s.blameDoubt()
		s.mark(s.reason(), s.out.PutAside())
	}
}

// SetTimeout tells the calls of Adopt that follow the pending timeout.
func (m *Monitor) SetTimeout(pendingTimeout time.Duration) { m.current.timeout = pendingTimeout }

// part ends the holds of rules that have no heir. It reports false if the portion has no room for all.
func (s settler) part(a *adoption) bool {
	for i, h := range s.doubts.open() {
		switch rule := s.rules.Rules[h.rule]; {
		case h.content == void || a.Heirs[h.rule] != nil && (a.keepsStarts() || h.trigger.seq == 0):
			continue
		case a.New.Rule(rule.Name) == nil || s.isWithdrawn(rule):
		case s.portionFull():
			return false
		case h.trigger.seq == 0:
			s.markLate(rule)
		default:
			s.out.Say(CameLate)
			s.giveHeld(h, verdict.Inconclusive, verdict.NoStart)
		}
		s.fill(s.doubts.released+i, void, 0, 0)
	}
	return true
}

// adopt gives what is known of each rule to its heir. A new rule knows nothing of the order among the events before it.
func (s settler) adopt(a *adoption) {
	d := &s.doubts
	if d.flags == 0 {
		return
	}
	s.leaveDebts(a)
	s.waitFrom(a.New)
	old := d.rules
	d.rules, d.holds, d.released = nil, slices.DeleteFunc(d.open(), func(h hold) bool { return h.content == void }), 0
	for i := range d.holds {
		d.holds[i].rule = a.Heirs[d.holds[i].rule].Index
	}
	for _, rule := range a.New.Rules {
		if was := a.Old.Rule(rule.Name); was != nil && was.Index < len(old) {
			*d.edit(rule.Index) = old[was.Index]
		}
		if !a.Continues(rule) && rule.MindsOrder() {
			d.edit(rule.Index).flags |= knotted
		}
	}
}

// leaveDebts gives the key those of the live rules that no live rule continues.
func (s settler) leaveDebts(a *adoption) {
	d := &s.doubts
	for i, x := range d.rules {
		if heir := a.Heirs[i]; a.Old.Rules[i].Shadow || heir != nil && !heir.Shadow || s.setting == InFormat5 || s.setting == InFormat6 {
			continue
		}
		if len(x.anchors) > 0 {
			d.debt.takeOver(a.Old.Rules[i], x.anchors)
		}
		if x.flags&reliant != 0 {
			d.debt.takeOver(a.Old.Rules[i], d.settled)
		}
	}
}

// waitFrom has the pending doubts wait for the "settle" time of other rules. A compaction must follow.
func (s settler) waitFrom(next *rules.Entity) {
	d, wait := &s.doubts, next.DoubtWait()
	if wait == d.wait {
		return
	}
	if wait > d.wait { // the events that come meanwhile may have to get ready
		d.heard, d.barrier = 0, 0
	}
	d.wait, d.retryAt = wait, 0
	for i := range d.holds {
		h := &d.holds[i]
		h.giveUpAt = max(min(h.giveUpAt, instance.Later(s.now, max(s.current.timeout, rollCall))), instance.Later(instance.Later(h.since, wait), rollCall))
	}
}

// giveUpDoubts is due once the new rules are in place. No state says who has raised a doubt, so under an explicit "settle" it may have been a producer.
func (s settler) giveUpDoubts(old *rules.Entity) {
	pending := s.doubts.raised != 0 || len(s.doubts.raisers) > 0
	if pending && (s.rules.DoubtWait() == 0 || old.Settle > 0 && s.rules.Settle == 0) {
		s.makeLasting("")
	}
}
