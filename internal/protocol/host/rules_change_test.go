package host

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// runAll also runs the jobs that others start.
func (b *heldBackground) runAll() {
	for len(b.jobs) > 0 {
		job := b.jobs[0]
		b.jobs = b.jobs[1:]
		job()
	}
}

func TestAQueuedFoldWaitsForRulesThatWereForgotten(t *testing.T) {
	h, b := slowHost()
	for key := range maxSlowFolds + 1 {
		submitSlow(h, fmt.Sprint(key))
	}
	last := h.residents.busy[maxSlowFolds].resident
	h.env.Now += time.Hour
	h.env.View.AddRules([]byte("entity: f\nrules: []\n"))
	h.env.Rules(2)
	var compile func()
	h.env.Aside = func(work, done func()) { compile = func() { work(); done() } }
	b.runAll()
	if last.phase != lackingRules {
		t.Fatalf("the queued fold is in phase %d", last.phase)
	}
	compile()
	if h.RulesCompiled(); last.phase != acquiring {
		t.Errorf("once its rules are back, it is in phase %d", last.phase)
	}
}

func TestAWithdrawalStopsTheSearchesOfItsRule(t *testing.T) {
	h, b := slowHost()
	submitSlow(h, "k")
	s := h.residents.busy[0].resident
	h.env.View.AddRules([]byte(h.env.View.Rules[0] + "# changed\n"))
	if workFor(h, 1); len(stopped(h)) > 0 {
		t.Fatal("a change that withdraws nothing stopped the search")
	}
	h.env.View.Withdraw(cluster.Withdrawal{Entity: "f", Rule: "r"})
	if workFor(h, 1); len(stopped(h)) != 1 {
		t.Fatal("the search goes on")
	}
	b.runAll()
	if s.phase != committing || len(s.commit.Verdicts) > 0 {
		t.Errorf("phase %d, with %d bytes of verdicts", s.phase, len(s.commit.Verdicts))
	}
}

// delegated returns an event as another node gets it from h.
func delegated(t *testing.T, h *Host, attrs string) (sent, got event.Event, d *peerproto.Delegation) {
	t.Helper()
	sent = event.Event{Entity: "f", Key: "k", Type: "x", ID: event.ID{Source: "s", Seq: 1}, Attrs: []byte(attrs)}
	if err := sent.Seal(); err != nil {
		t.Fatal(err)
	}
	h.Submit(request.Batch{Events: []event.Event{sent}, Sink: new(results)})
	h.Start()
	s := h.residents.busy[0].resident
	s.rules = 1
	d = h.packDelegation(s)
	events, err := d.Unpack("f", "k")
	if err != nil {
		t.Fatal(err)
	}
	return sent, events[0], d
}

func TestADelegatedRepeatIsKnownByItsRoundedDigest(t *testing.T) {
	for stored, want := range map[string]monitor.Result{`{"path":"a","kg":0.1}`: monitor.Repeat, `{"path":"a"}`: monitor.Conflict} {
		h, _ := slowHost()
		first, e, _ := delegated(t, h, `{"path":"a","kg":0.10000000000000001}`)
		first.Attrs = []byte(stored)
		var m monitor.Monitor
		const oldFormat = 1
		if first.Seal() != nil || m.Load(h.env.Rules(1).Entity("f"), "k", []byte{oldFormat}) != nil {
			t.Fatal("the first event or the state is bad")
		}
		m.Fold(&first, 0, time.Second)
		if got := m.Fold(&e, 0, time.Second); got != want {
			t.Errorf("after %s: got %d, want %d", stored, got, want)
		}
	}
}

func TestADelegationLeavesOutWhatOnlyAWithdrawnRuleReads(t *testing.T) {
	h := hostOfOneShard("entity: f\nrules:\n- {name: r, when: x as x, assert: x.card != ''}\n")
	unaware := h.env.Rules(1).Entity("f")
	h.env.View.Withdraw(cluster.Withdrawal{Entity: "f", Rule: "r"})
	_, e, d := delegated(t, h, `{"card":"s3cret"}`)
	var m monitor.Monitor
	if err := m.Load(unaware, "k", nil); err != nil {
		t.Fatal(err)
	}
	m.Fold(&e, 0, time.Second)
	if verdicts := m.Verdicts(); bytes.Contains(d.Events, []byte("s3cret")) || len(verdicts) > 0 {
		t.Errorf("the delegation is %q, and a node that lacks the withdrawal gives %v", d.Events, verdicts)
	}
}
