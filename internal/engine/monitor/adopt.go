package monitor

import (
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/verdict"
)

// A monitor adopts new rules by rewriting its facts for their terms. Steps and facts keep their numbers.
//
// A rule that is as before goes on as if nothing had happened. Any other sees of the earlier events either all that it
// would have kept, or else is late: then every event counts for it as one that follows no start. So it gives the
// verdicts that it would give had it always been there, or "no_start". See journal/rules-for-existing-keys.md.

// CameLate is in the message of every verdict that an adoption has made inconclusive.
const CameLate = "the rule came to this key after its first events, and needs some that the monitor did not keep"

// adoptionBytes bounds the pieces that one adoption writes anew, with the verdicts that it gives.
const adoptionBytes = 4 << 20

// Adopt makes m run under other rules from now on, and reports whether it could. It can't while events or verdicts wait.
// If it needs a piece that m Lacks, the next Fold is Abandoned.
func (m *Monitor) Adopt(next *rules.Entity) bool {
	if m.waiting.count > 0 || len(m.owed) > 0 || m.instances.nextAnswer() != nil || m.format != newestFormat ||
		len(next.Types) == 0 && len(m.history.facts) > 0 {
		return false
	}
	a := adoption{Monitor: m, Succession: next.Succeed(m.rules, rules.Legacy{
		Withdrawn: m.isWithdrawn, Late: m.isLate, Thinned: m.cut.steps > 1, Abridged: m.flags&abridged != 0, Adopted: m.flags&adopted != 0,
	})}
	if !m.findNames() || !a.plan() {
		return false
	}
	bodies := make([]body, len(m.history.facts))
	for f := range bodies {
		if bodies[f] = a.fact(f); m.search.stopped() {
			return false
		}
	}
	a.endInstances()
	for f, b := range bodies {
		s := &m.history.steps[m.history.facts[f].step]
		s.tag, s.body = s.tag&^factBits|b.tag, m.stash(m.log[s.body.start:m.factStart(f)], b.bytes)
	}
	a.renumberInstances()
	a.renumberRules()
	a.renumberCut()
	a.renumberShares()
	if len(m.rules.Starts) == 0 { // nothing has shown that a start is missing
		m.flags |= started
	}
	m.rules = next
	m.flags |= adopted
	m.compact()
	if m.pieces.cache != nil {
		m.Use(m.pieces.cache)
	}
	m.dropSparePieces()
	return true
}

func (m *Monitor) isLate(rule *rules.Rule) bool { return m.flagsOf(rule)&late != 0 }

type adoption struct {
	*Monitor
	*rules.Succession
	descents []rules.Descent // by old type
}

// plan reports false if the adoption would write too much.
func (a *adoption) plan() bool {
	a.descents = make([]rules.Descent, len(a.Old.Types))
	size, growth := 0, 0
	for f, fact := range a.history.facts {
		d := &a.descents[fact.typ]
		if d.Type == nil {
			*d = a.DescentOf(a.typeOf(f))
		}
		if growth += min(len(d.Roles), inlineTerms) + len(d.Slots) - len(a.typeOf(f).Paths); fact.marks != 0 {
			growth -= min(a.typeOf(f).Kept.Span, inlineTerms)
		}
		for i, number := range [...]int{a.pieceAt(fact.values, a.typeOf(f)), int(fact.marksPiece) - 1} {
			if number != none && (i > 0 || !a.KeepsValues(*d)) {
				size += a.pieces.list[a.pieces.find(number)].size
			}
		}
	}
	for i, g := range a.instances.openFrom(a.instances.first) {
		if rule := a.Old.Rules[g.rules[i-g.first]]; g.fact != none && a.isReplaced(rule) {
			size += verdictOverhead + len(CameLate) + len(rule.Name) + len(rule.Labels) + len(rule.Annotations) + len(a.history.factID(int(g.fact)).Source)
		}
	}
	return size <= adoptionBytes && a.fits(size+growth)
}

// isReplaced reports whether an old rule's name now means another.
func (a *adoption) isReplaced(rule *rules.Rule) bool {
	return a.Heirs[rule.Index] == nil && a.New.Rule(rule.Name) != nil
}

// fact returns one as the new rules store it.
func (a *adoption) fact(f int) body {
	c, old, d := &a.current, a.typeOf(f), a.descents[a.history.facts[f].typ]
	marks, tag := make([]byte, len(d.Roles)), byte(sureFact)
	for i, from := range d.Roles {
		switch role := d.Type.Roles[i]; {
		case !role.Kept():
			marks[i] = byte(sureMark)
		case from == rules.None:
		case a.Continues(role.Rule):
			marks[i] = byte(a.markOf(f, from))
		default:
			guard := a.markOf(f, from).truth(guardLayer)
			marks[i] = byte(newMark(guard, guard, guard))
		}
		if mark(marks[i]) != sureMark {
			tag = markedFact
		}
	}
	b := codec.Uint(nil, d.Type.Index)
	if tag == markedFact {
		b = append(b, a.setResultsApart(marks, false)...)
	}
	a.search.visits += int64(recordWork + len(marks))

	values := a.history.facts[f].values
	c.raw, c.piece = append(c.raw[:0], make([][]byte, len(d.Slots))...), a.pieceAt(values, old)
	switch {
	case !slices.ContainsFunc(d.Slots, func(from int) bool { return from != rules.None }):
		return body{tag, appendValues(b, c.raw)}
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
	return body{tag, appendValues(b, c.raw)}
}

// endInstances ends those that no rule goes on with. That of a rule which is gone has no verdict, as after a withdrawal.
func (a *adoption) endInstances() {
	portion := a.portion
	a.portion = 0 // what is owed would need the old rule
	for i, g := range a.instances.openFrom(a.instances.first) {
		switch rule := a.Old.Rules[g.rules[i-g.first]]; {
		case a.Heirs[rule.Index] != nil:
		case g.fact == none || !a.isReplaced(rule):
			a.settle(i)
		default:
			a.out.say(CameLate)
			a.end(rule, i, verdict.Inconclusive, verdict.NoStart)
		}
	}
	a.portion = portion
	for rule, f := range a.ruleFlags {
		if heir := a.Heirs[rule]; f&marked != 0 && heir != nil && !heir.Shadow {
			a.mark(verdict.NoStart, "rule "+clip(heir.Name)+" was inconclusive on this key during its trial, and may have missed a match since")
		}
	}
}

// renumberInstances gives each open one a group of its own. A changed "within" moves its deadline.
func (a *adoption) renumberInstances() {
	s := instances{decided: a.instances.decided, late: a.instances.late}
	for i, g := range a.instances.openFrom(a.instances.first) {
		in := a.instanceIn(g, i)
		was, heir := a.Old.Rules[in.rule], a.Heirs[in.rule]
		if in.fact != none && in.stated == 0 && g.triggered.IsZero() {
			in.deadline = later(in.deadline, heir.Within-was.Within)
		}
		list := ruleList{rules: []int32{int32(heir.Index)}}
		s.groups = append(s.groups, instanceGroup{
			ruleList: list, first: s.size, fact: in.fact, start: in.deadline, triggered: g.triggered, stated: in.stated, record: in.record,
		})
		s.size++
	}
	a.instances = s
}

// inTrial ends a spent name that is tried. It is not UTF-8.
const inTrial = "\xff"

// renumberRules sees to it that a name whose instance with no trigger has its verdict never gets another.
// Nobody acts on the verdict of a trial, so after one the rule goes on looking, and a match marks the key.
func (a *adoption) renumberRules() {
	ruleFlags := make([]flags, len(a.New.Rules))
	for rule, f := range a.ruleFlags {
		if heir := a.Heirs[rule]; heir != nil {
			ruleFlags[heir.Index] = f
		}
	}
	for _, rule := range a.Late {
		ruleFlags[rule.Index] = late
	}
	for _, rule := range a.Old.Rules {
		if decided := a.instances.decided.has(rule.Index); decided && rule.Shadow || a.isTried(rule) {
			a.spent = append(a.spent, rule.Name+inTrial)
		} else if decided {
			a.spent = append(a.spent, rule.Name)
		}
	}
	a.instances.decided, a.ruleFlags = nil, ruleFlags
	a.spent = slices.DeleteFunc(a.spent, func(name string) bool {
		name, wasTried := strings.CutSuffix(name, inTrial)
		rule := a.New.Rule(name)
		if rule == nil {
			return false
		}
		if wasTried {
			ruleFlags[rule.Index] |= tried
		} else {
			a.instances.decided.add(rule.Index)
		}
		return true
	})
}

func (m *Monitor) isTried(rule *rules.Rule) bool { return m.flagsOf(rule)&tried != 0 }

// markAfterTrial takes the place of a tried rule's verdict with no trigger.
func (m *Monitor) markAfterTrial(rule *rules.Rule, found string) {
	m.markFor(rule, verdict.NoStart, "rule "+clip(rule.Name)+" finds "+found+" at event "+name(m.current.id)+", but gave its one such verdict on this key during its trial")
}

func (a *adoption) renumberCut() {
	terms, standIns, losses := map[int]int{}, map[member]standIn{}, make([][]loss, 2*len(a.New.Rules))
	doubted := make([]doubts, len(a.New.Rules))
	for i, heir := range a.Heirs {
		if heir == nil {
			continue
		}
		theirs := heir.Terms()
		for k, term := range a.Old.Rules[i].Terms() {
			terms[term.Index] = theirs[k].Index
		}
		copy(losses[2*heir.Index:][:2], a.cut.losses[min(2*i, len(a.cut.losses)):])
		if i < len(a.cut.doubted) {
			doubted[heir.Index] = a.cut.doubted[i]
		}
	}
	for at, s := range a.cut.standIns {
		if term, ok := terms[at.term]; ok {
			standIns[member{at.fact, term}] = s
		}
	}
	a.cut.standIns, a.cut.losses, a.cut.doubted = standIns, losses, doubted
}

// renumberShares gives each share the hazes that its rules had. A new rule may have borrowed the facts of any.
func (a *adoption) renumberShares() {
	var from [shareBits]shareSet
	for _, rule := range a.New.Rules {
		if was := a.Old.Rule(rule.Name); was != nil && a.Heirs[was.Index] != nil {
			from[rule.Share%shareBits] |= shareOf(was)
		} else {
			from[rule.Share%shareBits] = a.allShares()
		}
	}
	if len(a.New.Rules) == 0 {
		from[0] = a.allShares()
	}
	for _, z := range a.history.hazes {
		for k, b := range z {
			z[k].shares = 0
			for i, old := range from {
				if b.shares&old != 0 {
					z[k].shares |= shareAt(i)
				}
			}
		}
	}
	for i, old := range from {
		if old&^shareAt(i) != 0 {
			a.cut.lineup++
			return
		}
	}
}

func (m *Monitor) compactSpent() {
	for _, name := range m.spent {
		m.log = codec.Bytes(m.begin(tagSpent), name)
	}
}

// IsOfAdoption reports whether a "no_start" with this message is due to an adoption.
func IsOfAdoption(message string) bool { return strings.HasSuffix(message, CameLate) }
