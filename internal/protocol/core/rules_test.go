package core

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/query"
)

// outcome is the Sink of one event.
type outcome struct {
	request.Unpaced
	acked bool
}

func (o *outcome) Done(_ int, r request.Result) { o.acked = r == request.Acked }

func TestANodeWorksOnWhileRulesCompile(t *testing.T) {
	c := newTrio(t)
	node := c.nodes[0]
	submit := func(key string, seq uint64) *outcome {
		o := &outcome{}
		node.Enter().Submit(request.Batch{Sink: o, Events: []event.Event{{Entity: "parcel", Key: key, Type: "paid", ID: event.ID{Source: "s", Seq: seq}}}})
		c.run(100*time.Millisecond, c.nodes)
		return o
	}
	submit("old", 1)

	var compilations []func()
	node.Peek().env.Aside = func(work, done func()) { compilations = append(compilations, work, done) }
	var stored, confirmed bool
	node.Enter().PutRules("entity: parcel\nrules: [{name: r, never: lost}]\n", func(_ uint64, err error) { stored = err == nil })
	c.run(2*putWaitsFor, c.nodes)
	node.Enter().Confirm(func(err error) { confirmed = err == nil })
	old, birth := submit("old", 2), submit("new", 1)
	if !old.acked || birth.acked || !stored || confirmed || len(compilations) != 2 {
		t.Fatalf("while compiling: old key %v, new key %v, stored %v, confirmed %v", old.acked, birth.acked, stored, confirmed)
	}

	for _, step := range compilations {
		step()
	}
	c.run(time.Second, c.nodes)
	if !birth.acked || !stored || !confirmed || node.Peek().Rules().Entity("parcel").Rules[0].Name != "r" {
		t.Errorf("afterwards: new key %v, stored %v, confirmed %v", birth.acked, stored, confirmed)
	}
}

func TestVersionsOnANodeShareTheEntitiesThatDidNotChange(t *testing.T) {
	c := newTrio(t)
	node := c.nodes[0]
	before := node.Peek().Rules().Entity("parcel")
	text := "entity: order\nrules: []\n---\nentity: parcel\nrules: [{name: r, never: lost}]\n"
	put := func(text string) {
		node.Enter().PutRules(text, func(_ uint64, err error) { c.must(err) })
		c.run(time.Second, c.nodes)
	}
	put(text)
	changed := node.Peek().Rules().Entity("parcel")
	put("entity: meter\nrules: []\n---\n" + text)
	if kept := node.Peek().Rules().Entity("parcel"); changed.Rules[0] == before.Rules[0] || kept.Rules[0] != changed.Rules[0] || kept.Index != 2 {
		t.Errorf("the rule was %p, then %p, then %p in entity %d", before.Rules[0], changed.Rules[0], kept.Rules[0], kept.Index)
	}
}

// The node is away while a key's version is the newest, and so lacks it as after a restart.
func TestAnOldKeyWaitsForNoCompile(t *testing.T) {
	c := newTrio(t)
	node, others := c.split()
	submit := func(at *member, seq uint64, running []*member) bool {
		o := &outcome{}
		at.Enter().Submit(request.Batch{Sink: o, Events: []event.Event{{Entity: "parcel", Key: "old", Type: "paid", ID: event.ID{Source: "s", Seq: seq}}}})
		c.run(time.Second, running)
		return o.acked
	}
	put := func(rule string) {
		others[0].Enter().PutRules("entity: parcel\nrules: [{name: "+rule+", never: lost}]\n", func(uint64, error) {})
		c.run(5*time.Second, others)
	}
	put("second")
	born := submit(others[0], 1, others)
	put("third")
	node.inbox = nil
	c.run(time.Second, c.nodes)
	for began := time.Now(); node.Peek().View().UnderReplicated() > 0; c.run(10*time.Millisecond, c.nodes) {
		if time.Sleep(time.Millisecond); time.Since(began) > time.Minute { // copies are written in real time
			t.Fatal("the node gets no copies")
		}
	}
	c.run(20*time.Second, c.nodes)
	if !born || node.Peek().Rules().Entity("parcel").Rules[0].Name != "third" {
		t.Fatal("the key was not born, or the node is not back")
	}

	node.Peek().env.Aside = func(_, _ func()) {}
	if !submit(node, 2, c.nodes) {
		t.Error("the key's event waits while the node compiles its version")
	}
}

func TestADeadlineWaitsForEventsWhoseEntityANodeStillCompiles(t *testing.T) {
	c := newTrio(t)
	fast, slow := c.nodes[0], c.nodes[1]
	var compilations []func()
	slow.Peek().env.Aside = func(work, done func()) { compilations = append(compilations, work, done) }
	fast.Enter().PutRules("entity: order\nrules: [{name: r, when: held, expect: freed, within: 1s}]\n", func(_ uint64, err error) { c.must(err) })
	c.run(time.Second, c.nodes)
	submit := func(node *member, keys, eventType string, seq uint64, age time.Duration) {
		for _, key := range keys {
			e := event.Event{Entity: "order", Key: string(key), Type: eventType, ID: event.ID{Source: "s", Seq: seq}}
			node.Enter().Submit(request.Batch{Sink: &outcome{}, Events: []event.Event{e}, Age: age})
		}
	}
	const answered, unanswered = "abcdefghijkl", "z"
	submit(fast, answered+unanswered, "held", 1, 0)
	c.run(500*time.Millisecond, c.nodes)

	arrived := slow.Enter().Now()
	slow.Enter().ConfirmForEvents(func(err error) {
		c.must(err)
		submit(slow, answered, "freed", 2, slow.Enter().Now()-arrived)
	})
	c.run(15*time.Second, c.nodes)
	for _, step := range compilations {
		step()
	}
	c.run(5*time.Second, c.nodes)

	got := map[verdict.Outcome]int{}
	for _, key := range answered + unanswered {
		fast.Enter().Calls().Lookup("order", string(key), func(g query.Gathered, err error) {
			m := g.Decode()

			c.must(err)
			for _, v := range m.Verdicts {
				got[v.Outcome]++
			}
		})
	}
	c.run(time.Second, c.nodes)
	if got[verdict.Satisfied] != len(answered) || got[verdict.Inconclusive] != len(unanswered) {
		t.Errorf("the verdicts are %v", got)
	}
}
