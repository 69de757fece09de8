package audit

import (
	"fmt"
	"slices"
	"time"
	"unique"

	"github.com/goccy/go-yaml"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/oracle"
)

// ruleBook is the rules of the audit's one entity.
type ruleBook struct {
	entity   string
	oracle   *oracle.Rules
	within   map[string]time.Duration // for the expect rules
	answer   map[string]string        // and the type that each awaits
	unlinked map[string]time.Duration // how long a trigger with no match waits
}

func newRuleBook(text []byte) (*ruleBook, error) {
	var file struct {
		Entity string
		Rules  []struct {
			Name     string
			Expect   string
			Within   time.Duration
			Unlinked struct{ Wait time.Duration }
		}
	}
	if err := yaml.Unmarshal(text, &file); err != nil {
		return nil, fmt.Errorf("reading the audit's rules: %w", err)
	}
	book := &ruleBook{entity: file.Entity, within: map[string]time.Duration{}, answer: map[string]string{}, unlinked: map[string]time.Duration{}}
	for _, rule := range file.Rules {
		book.within[rule.Name], book.answer[rule.Name] = rule.Within, rule.Expect
		book.unlinked[rule.Name] = rule.Unlinked.Wait
	}
	rules, err := oracle.Compile(text)
	if err != nil {
		return nil, err
	}
	book.oracle = rules.InCluster()
	return book, nil
}

// truth is what a key's events allow and demand.
type truth struct {
	instances []expectation
	// firstSent and longestGap are the key's, as sentAt and gap are a trigger's.
	firstSent, longestGap time.Duration
	lastAck               time.Duration // never, if an event was not acknowledged
}

// expectation is the verdict that an instance has if every event that was sent arrives in time.
type expectation struct {
	verdict.Instance
	outcome verdict.Outcome
	reason  verdict.Reason
	// owed means that the acknowledged events alone call for some verdict.
	owed bool
	// late means that it has answers, and that all were first sent after its deadline.
	late bool
	// settled means that it may wait for a doubt to settle.
	settled bool
	span
}

// span bounds how long an event may have waited for its past.
type span struct {
	sentAt, ackAt time.Duration
	pastSentAt    time.Duration // when it and its whole past had been sent
	readyBy       time.Duration // when it and its whole past had been acknowledged
	gap           time.Duration // from sentAt until its past had been acknowledged
}

// settle works out the truth and forgets the events. The caller holds the lock.
func (h *History) settle() {
	if h.truth != nil {
		return
	}
	t := &truth{firstSent: never}
	var all, acked []event.Event
	spans := spansOf(h.sends)
	for _, s := range h.sends {
		all = append(all, s.event)
		if s.ackAt != never {
			acked = append(acked, s.event)
		}
		t.firstSent, t.lastAck = min(t.firstSent, s.sentAt), max(t.lastAck, s.ackAt)
		t.longestGap = max(t.longestGap, spans[s.event.ID].gap)
	}
	whole := h.evaluate(all)
	sure := whole
	if len(acked) < len(all) {
		sure = h.evaluate(acked)
	}
	for _, v := range whole {
		i := slices.IndexFunc(sure, func(s verdict.Verdict) bool { return s.Instance == v.Instance })
		// An expect rule may stay open, unless it is decided or its trigger can never be ready.
		owed := i >= 0 && (h.record.rules.within[v.Rule] == 0 || sure[i].Outcome != verdict.Inconclusive || v.Reason == verdict.MissingEvent)
		late := v.Outcome == verdict.Satisfied && h.answeredLate(v.Rule, spans[v.Trigger].readyBy)
		t.instances = append(t.instances, expectation{cloneInstance(v.Instance), v.Outcome, v.Reason, owed, late, v.Settled, spans[v.Trigger]})
	}
	h.truth, h.sends = t, nil
}

// answeredLate reports whether no answer to a trigger that was ready by a time can have reached a node in time.
func (h *History) answeredLate(rule string, readyBy time.Duration) bool {
	book := h.record.rules
	return book.answer[rule] != "" && !slices.ContainsFunc(h.sends, func(s send) bool {
		return s.event.Type == book.answer[rule] && s.sentAt-readyBy <= book.within[rule]+answerSlack
	})
}

func (h *History) evaluate(events []event.Event) []verdict.Verdict {
	verdicts, err := h.record.rules.oracle.Evaluate(events)
	if err != nil {
		h.record.Assert(Order, false, "%s cannot be evaluated: %v", h.Key, err)
	}
	return verdicts
}

func spansOf(sends []send) map[event.ID]span {
	byID := make(map[event.ID]*send, len(sends))
	for i := range sends {
		byID[sends[i].event.ID] = &sends[i]
	}
	spans := make(map[event.ID]span, len(sends))
	var visit func(id event.ID) span
	visit = func(id event.ID) span {
		if known, ok := spans[id]; ok {
			return known
		}
		spans[id] = span{never, never, never, never, never} // stands for an event not sent, and in a cycle
		s := byID[id]
		if s == nil {
			return spans[id]
		}
		result := span{sentAt: s.sentAt, ackAt: s.ackAt, pastSentAt: s.sentAt, readyBy: s.ackAt}
		follow := func(earlier event.ID) {
			past := visit(earlier)
			result.pastSentAt, result.readyBy = max(result.pastSentAt, past.pastSentAt), max(result.readyBy, past.readyBy)
			result.gap = max(result.gap, past.readyBy-s.sentAt)
		}
		if id.Seq > 1 {
			follow(event.ID{Source: id.Source, Seq: id.Seq - 1})
		}
		for _, earlier := range s.event.After {
			if earlier.NamesEvent() {
				follow(earlier)
			}
		}
		spans[id] = result
		return result
	}
	for i := range sends {
		visit(sends[i].event.ID)
	}
	return spans
}

// cloneInstance lets go of the buffer that the names came in.
func cloneInstance(i verdict.Instance) verdict.Instance {
	i.Rule, i.Trigger.Source = unique.Make(i.Rule).Value(), unique.Make(i.Trigger.Source).Value()
	return i
}
