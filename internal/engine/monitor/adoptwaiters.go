package monitor

import (
	"iter"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// present yields the waiters that have not left.
func (w *waitingRoom) present() iter.Seq2[int, *waiter] {
	return func(yield func(int, *waiter) bool) {
		for i := range w.waiters {
			if !w.waiters[i].left && !yield(i, &w.waiters[i]) {
				return
			}
		}
	}
}

// readWaiter returns a waiter's type, which may be nil, and a reader of what follows that in its record.
func (m *Monitor) readWaiter(i int) (*rules.Type, codec.Reader) {
	r := codec.NewReader(m.log[m.waiting.waiters[i].body.start:])
	if typ := r.Uint(); typ > 0 {
		return m.rules.Types[typ-1], r
	}
	return nil, r
}

// planWaiters works out what becomes of them. It returns the size of new pieces, and the growth of the state.
func (a *adoption) planWaiters() (size, growth int) {
	a.waiterDescents = map[*rules.Type]rules.Descent{}
	for i := range a.waiting.present() {
		old, r := a.readWaiter(i)
		d, known := a.waiterDescents[old]
		if !known {
			d = a.planType(old)
		}
		if old == nil {
			continue
		}
		guards := a.readResults(&r, len(old.Roles))
		size += a.rewrittenBytes(d, a.pieceAt(a.offset(&r), old), guards.piece)
		growth += min(len(d.Roles), inlineTerms) + len(d.Slots) - len(guards.inline) - len(old.Paths)
	}
	return size, growth
}

func (a *adoption) planType(old *rules.Type) rules.Descent {
	d, unseen := a.DescentOfWaiter(old)
	for _, rule := range unseen.MissesTriggers {
		if a.missesTriggers.Add(rule.Index); a.waiting.closed > 0 {
			a.skipsClosed.Add(rule.Index)
		}
	}
	for _, rule := range unseen.Unaware {
		if mindsUnseen(rule) {
			a.unaware.Add(rule.Index)
		}
	}
	a.waiterDescents[old] = d
	return d
}

// waiter returns one's record from the type on, as the new rules store it.
func (a *adoption) waiter(i int) []byte {
	c, values := &a.current, a.recall(i)
	old, d := c.typ, a.waiterDescents[c.typ]
	rest := codec.NewReader(a.log[values:a.waiting.waiters[i].body.end])
	if old != nil {
		skipValues(&rest, old)
	}
	if d.Type == nil {
		return append([]byte{0}, rest.Rest()...)
	}
	guards, trigger := make([]rules.Truth, len(d.Roles)), false
	for k, from := range d.Roles {
		if from != rules.None {
			guards[k] = c.guards[from]
		}
		if role := d.Type.Roles[k]; guards[k] != rules.False && role.Use == rules.AsTrigger {
			trigger = true
			a.noteTrigger(role.Rule)
		}
	}
	a.work.Visit(effort.Record + len(guards))
	b := append(codec.Uint(nil, d.Type.Index+1), a.setResultsApart(appendResults(nil, guards), trigger)...)
	return append(a.appendValues(b, values, old, d), rest.Rest()...)
}

// closedTrigger is an instance that a new rule has in a closed waiter.
type closedTrigger struct {
	rule *rules.Rule
	id   event.ID
}

// maxClosedTriggers keeps their verdicts well within a commit.
const maxClosedTriggers = 1000

// noteTrigger is due for each new rule that the current waiter triggers. A closed one gives no verdict later, so it does so now.
// After an earlier adoption any name may have had its verdict, so then the key's mark stands for it.
func (a *adoption) noteTrigger(rule *rules.Rule) {
	switch c := &a.current; {
	case !c.closed || a.triggeredNamesake(rule):
	case a.flags&adopted == 0 && a.Old.Rule(rule.Name) == nil && len(a.closedTriggers) < maxClosedTriggers:
		a.closedTriggers = append(a.closedTriggers, closedTrigger{rule, event.ID{Source: strings.Clone(c.id.Source), Seq: c.id.Seq}})
	default:
		a.skipsClosed.Add(rule.Index)
	}
}

// triggeredNamesake reports whether the current waiter was a trigger of the old rule with a new one's name.
func (a *adoption) triggeredNamesake(rule *rules.Rule) bool {
	was := a.Old.Rule(rule.Name)
	if was == nil || was.When == nil {
		return false
	}
	role := was.When.Role(a.current.typ)
	return role != nil && a.current.guards[role.Index] != rules.False
}

// renumberWaiters gives them their new records, and notes which rules have not seen them.
func (a *adoption) renumberWaiters(records [][]byte) {
	if a.waiting.countOlder() == 0 {
		for i := range a.ruleFlags {
			a.ruleFlags[i] &^= unaware | untriggered
		}
	}
	for i := range a.unaware.Members() {
		a.ruleFlags[i] |= unaware
	}
	for i := range a.missesTriggers.Members() {
		a.ruleFlags[i] |= untriggered
	}
	anyUnaware := a.unaware.Count()+a.missesTriggers.Count() > 0
	for i, w := range a.waiting.present() {
		w.body, w.older = a.stash(records[i]), w.older || anyUnaware
	}
}
