package monitor

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

func TestParcel(t *testing.T) {
	r := compile(t, parcelRules...)
	var state []byte
	var got []string
	m := new(Monitor)
	for _, e := range parcel() {
		if err := m.Load(r, "k", state); err != nil {
			t.Fatal(err)
		}
		m.Fold(&e, 0, timeout)
		for _, v := range m.Verdicts() {
			got = append(got, fmt.Sprint(v.Rule, " ", v.Outcome, ": ", v.Message))
		}
		next, keep := m.State()
		if keep != len(state) {
			t.Errorf("kept %d of %d bytes", keep, len(state))
		}
		state = append(state, next[keep:]...)
	}
	want := []string{
		"r0 satisfied: matched cleared (customs-2:1) -> paid (pay-3:1)",
		"r1 satisfied: matched cleared (customs-2:1) -> paid (pay-3:1)",
		"r2 satisfied: matched cleared (customs-2:1) -> not revoked",
		"r3 satisfied: no seized in its past",
		"r3 satisfied: no seized in its past",
	}
	if !slices.Equal(got, want) || m.Summary() != (Summary{Events: 12, Ended: true}) || len(state) > 185 {
		t.Errorf("%q, %+v, %d bytes", got, m.Summary(), len(state))
	}
}

func TestHopAllocatesNothing(t *testing.T) {
	r, events := compile(t, parcelRules...), parcel()
	var m Monitor
	var state []byte
	life := func() {
		state = state[:0]
		for i := range events {
			_ = m.Load(r, "k", state)
			m.Fold(&events[i], 0, timeout)
			m.Verdicts()
			m.Summary()
			next, keep := m.State()
			state = append(state[:keep], next[keep:]...)
		}
	}
	if n := testing.AllocsPerRun(20, life); n != 0 {
		t.Errorf("%v allocations for a parcel", n)
	}
}

// This state was written by format version 1. Every later version must read it.
const firstFormat = "\x01\x80\x00\x81\ashop-17g\x81\xbd\x93\x81\adepot-4\xcfV6\x82\x81\tcustoms-2\xd1\xd9\x10\xc5R\x02\x01\x0212\x88\x00\x01\x88\x01\x02\x8a\x04\x01\x01g\x81\xbd\x93\x02\x01\xcfV6\x82\x00\xdb[%\xcd\x03\x01\xd1\xd9\x10\xc5\x11\x04desk\x8b\xc6\x15\xed\t\x85\x06\x02\x80\u0956\xbb\x11\x01\bnotify-8z\xe4W\xf4\x81\x06gate-6\x00\x00\x00\x00\x81\x05pay-3\x00\x00\x00\x00\x82\x05\x01\xbe\xaf;\x03\x80\u060e\xe1o\x01\x02\x02\x02\x02\x02\x02\x04\x01\x02\x01"

func TestReadsFirstFormat(t *testing.T) {
	m := load(t, compile(t, parcelRules...), []byte(firstFormat))
	foldAll(m, parcel())
	m.Expire(Forever)
	wantVerdicts(t, m, "r0 gate-6:1 satisfied", "r1 gate-6:1 satisfied", "r2 gate-6:1 satisfied", "r3 gate-6:1 satisfied", "r3 van-120:1 satisfied", "r6 desk:1 overdue")
}

func TestDamagedState(t *testing.T) {
	var m Monitor
	for state, want := range map[string]string{"\x03": "version 3", firstFormat[:5]: "malformed", "\x01\xff": "malformed", "\x01\x00": "malformed"} {
		if err := m.Load(compile(t, parcelRules...), "k", []byte(state)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: %v", state, err)
		}
	}
}

func TestOnlyComparedAttributesEnterTheState(t *testing.T) {
	r := compile(t, `when: t[attrs.route == "s3cret"] as t; require: a[attrs.keep] as x -> not b[attrs.who != "me"]; `+
		`where: x.address.zip == t["zip"] && has(x.card) && "pin" in x && [1].all(x, x > 0)`)
	events := script(`s:1 a {"keep":true,"address":{"zip":"ZIP-1","street":"s3cret"},"card":"s3cret","pin":"s3cret"}; ` +
		`s:2 a {"keep":false,"address":{"zip":"s3cret"}}; u:1 b {"who":"s3cret"}; s:3 t {"route":"s3cret","zip":"ZIP-1","name":"s3cret"}`)
	for range 2 {
		m := load(t, r, nil)
		for i := range events {
			m.Fold(&events[i], 0, timeout)
			if bytes.Contains(stateOf(m), []byte("s3cret")) {
				t.Fatalf("the state is %q", stateOf(m))
			}
		}
		if v := m.Verdicts(); len(v) != 1 || v[0].Outcome != verdict.Satisfied || strings.Contains(v[0].Message, "ZIP") {
			t.Fatalf("%+v", v)
		}
		slices.Reverse(events)
	}
}

func TestNothingAliasesTheEvent(t *testing.T) {
	m := load(t, compile(t, "when: t as t; require: a as x; where: x.v == t.v"), nil)
	var parser event.Parser
	for _, text := range []string{
		`{"entity":"thing","key":"k","type":"t","source":"late","seq":1,"after":{"early":1},"attrs":{"v":"same"}}`,
		`{"entity":"thing","key":"k","type":"a","source":"early","seq":1,"attrs":{"v":"same"}}`,
		`{"entity":"thing","key":"k","type":"t","source":"early","seq":2,"attrs":{"v":"same"}}`,
	} {
		var e event.Event
		line := []byte(text)
		if err := parser.Parse(line, &e); err != nil {
			t.Fatal(err)
		}
		m.Fold(&e, 0, timeout)
		clear(line)
	}
	wantVerdicts(t, m, "r0 early:2 satisfied", "r0 late:1 satisfied")
}

func TestPendingTimeout(t *testing.T) {
	r := compile(t, "when: t; require: a", "when: t; expect: b; within: 1m")
	m, events := load(t, r, nil), script("x:3 t y:2; x:1 a; x:2 other; y:1 other; y:2 other; x:4 t")
	m.Fold(&events[0], 5*time.Second, timeout)
	m = load(t, r, stateOf(m))
	if s := m.Summary(); s != (Summary{Events: 1, Waiting: true, Open: true, Deadline: 35 * time.Second}) {
		t.Errorf("%+v", s)
	}
	if got := fmt.Sprint(m.Needs()); got != "[{x 1} {x 2} {y 1} {y 2}]" {
		t.Errorf("needs %s", got)
	}
	m.Expire(35*time.Second - 1)
	wantVerdicts(t, m)
	m.Expire(35 * time.Second)
	wantVerdicts(t, m, "* missing_event", "r0 x:3 missing_event", "r1 x:3 missing_event")

	// The trigger becomes ready after all: it gets no second verdict, and checking goes on.
	m = load(t, r, stateOf(m))
	foldAll(m, events[1:])
	m.Expire(Forever)
	wantVerdicts(t, m, "r0 x:4 satisfied", "r1 x:4 overdue")
}

func TestWithinRunsFromWhenTheTriggerIsReady(t *testing.T) {
	m, events := load(t, compile(t, "when: t; expect: b; within: 1m"), nil), script("x:2 t; x:1 other; x:3 b")
	m.Fold(&events[0], time.Second, timeout)
	m.Fold(&events[1], 10*time.Second, timeout)
	if s := m.Summary(); s != (Summary{Events: 2, Open: true, Deadline: 70 * time.Second}) {
		t.Errorf("%+v", s)
	}
	m.Expire(70 * time.Second)
	m.Fold(&events[2], 71*time.Second, timeout)
	wantVerdicts(t, m, "r0 x:2 overdue")
}

func TestUnknownInNeverWaitsBrieflyForASureMatch(t *testing.T) {
	r, events := compile(t, "never: a[attrs.bad]"), script(`x:1 a; x:2 a {"bad":true}`)
	m := load(t, r, nil)
	foldAll(m, events)
	m.Expire(Forever)
	wantVerdicts(t, m, "r0 violated")

	m = load(t, r, nil)
	foldAll(m, events[:1])
	m.Expire(doubtGrace)
	foldAll(m, events[1:])
	wantVerdicts(t, m, "* rule_error", "r0 violated")
}

func TestNeedsOfAHugeGap(t *testing.T) {
	m := load(t, compile(t, "never: a"), nil)
	foldAll(m, script("x:1 other y:9000000000000000000"))
	if needs := m.Needs(); len(needs) != maxNeedsOfSource || needs[0].Seq != 1 || needs[len(needs)-1].Seq != 9e18 {
		t.Errorf("%v", needs)
	}
}

func TestConflictsOfFirstAndLatestEvents(t *testing.T) {
	r := compile(t, "never: a")
	m := load(t, r, nil)
	const n = 3000
	for seq := 1; seq <= n; seq++ {
		e := newEvent("s", seq, "scan", "")
		m.Fold(&e, 0, timeout)
	}
	for seq := 1; seq <= n; seq++ {
		if seq > 1 && seq <= n-recentDigests {
			continue
		}
		copied, same, other := load(t, r, stateOf(m)), newEvent("s", seq, "scan", ""), newEvent("s", seq, "a", "")
		if copied.Fold(&same, 0, timeout) != Repeat || copied.Fold(&other, 0, timeout) != Conflict {
			t.Fatalf("seq %d", seq)
		}
		wantVerdicts(t, copied, "* conflict")
	}
}

func TestGenerations(t *testing.T) {
	r := compile(t, "when: t; require: a")
	for _, c := range []struct {
		name, before string
		mark         verdict.Reason
		after        string
		want         []string
	}{
		{"follows earlier ones", "p#9:1 other; p#9:2 a", 0, "p#10:1 t resumes", []string{"r0 p#10:1 satisfied"}},
		{"not later ones or other processes", "p#11:1 a; pp#1:1 a; p#1#1:1 a", 0, "p#1000:1 other; p#10:1 t resumes", []string{"r0 p#10:1 violated"}},
		{"waits for unready ones", "p#1:1 other q:1", 0, "p#2:1 t resumes; q:1 a", []string{"r0 p#2:1 satisfied"}},
		{"edges are fixed at the first fold", "p#2:1 t q:1 resumes", 0, "p#1:1 a; q:1 other", []string{"r0 p#2:1 violated"}},
		{"needs dropped ones", "p#1:1 dropped", 0, "p#2:1 t resumes; q#2:1 t resumes", []string{"* dropped", "r0 p#2:1 dropped", "r0 q#2:1 violated"}},
		{"after lost state", "q:1 other", verdict.StateLost, "p#2:1 t resumes; q:2 t", []string{"* state_lost", "r0 p#2:1 missing_event", "r0 q:2 violated"}},
		{"after a suspected drop", "q:1 other", verdict.Dropped, "p#2:1 t resumes", []string{"* dropped", "r0 p#2:1 violated"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := load(t, r, nil)
			foldAll(m, script(c.before))
			if c.mark != 0 {
				m.Mark(c.mark, "marked")
				m.Mark(verdict.Limit, "marked again")
			}
			m.compact()
			foldAll(m, script(c.after))
			m.Expire(Forever)
			wantVerdicts(t, m, c.want...)
		})
	}
}

func TestMessages(t *testing.T) {
	for _, c := range []struct{ pattern, events, want string }{
		{"a -> b", "x:1 a; x:2 t", "no b in its past"},
		{"a -> b", "x:1 b; x:2 a; x:3 t", "b happened before a, not after it"},
		{"a -> b", "x:1 a; y:1 b; x:2 t y:1", "a and b both happened, but no context links them"},
		{"a -> a", "x:1 a; x:2 t", "no a in its past follows another"},
		{"a -> b -> c", "x:1 a; x:2 b; y:1 b; y:2 c; x:3 t y:2", "no c in its past follows a match of a -> b"},
		{"a -> not c -> b", "x:1 a; x:2 c; x:3 b; x:4 t", "a happened before b, but never without c between them"},
		{"a -> not c", "x:1 a; x:2 c; x:3 t", "a was followed by c in its past"},
		{"a as p -> b as q; where: p.n < q.n", `x:1 a {"n":7}; x:2 b {"n":7}; x:3 t`, "a happened before b, but never where p.n < q.n"},
		{"a as p; where: p.n < 3", `x:1 a {"n":7}; x:2 t`, "its past has a, but none where p.n < 3"},
		{"a || b", "x:1 a; x:2 b; x:3 t", "its past has no concurrent a and b"},
		{"a, a", "x:1 a; x:2 t", "its past has no separate event for every term"},
		{"b, (a | c)", "x:1 a; x:2 b; x:3 t", "matched b (x:2), a (x:1)"},
		{"a", "x:2 other y:2; x:3 t; x:1 a", "event x:3 follows y:1, which did not arrive in time"},
		{"a", "y:1 other x:1; x:1 t y:1", "event x:1 is in its own past: its after entries form a cycle"},
		{"a", "y:1 dropped; y:2 a; x:1 t y:2", "its past has event y:1, which was dropped"},
	} {
		m := load(t, compile(t, "when: t; require: "+c.pattern), nil)
		foldAll(m, script(c.events))
		m.Expire(Forever)
		if v := m.Verdicts(); v[len(v)-1].Message != c.want {
			t.Errorf("%s on %s: %q", c.pattern, c.events, v[len(v)-1].Message)
		}
	}
}

func TestWaitingCountsTheEventsThatAreNotReady(t *testing.T) {
	m := load(t, compile(t, "when: t; require: a"), nil)
	want := []int{1, 2, 0, 0}
	for i, e := range script("s:3 t; s:2 a; s:1 a; s:4 t") {
		m.Fold(&e, time.Duration(i)*time.Second, timeout)
		if m.Waiting() != want[i] {
			t.Errorf("event %d: got %v, want %v", i, m.Waiting(), want[i])
		}
	}
}

func TestAStandInCountsOnlyForAForgottenEvent(t *testing.T) {
	r := compile(t, "when: released; require: paid")
	const later = "db:1 rove.forgotten; db:2 rove.forgotten; db:3 released"
	forgotten, kept, damaged := load(t, r, nil), load(t, r, nil), load(t, r, nil)
	foldAll(forgotten, script(later))
	wantVerdicts(t, forgotten, "r0 db:3 violated")
	foldAll(kept, script("db:1 placed; db:2 paid; "+later))
	wantVerdicts(t, kept, "r0 db:3 satisfied")
	damaged.Mark(verdict.StateLost, "")
	foldAll(damaged, script(later))
	wantVerdicts(t, damaged, "* state_lost")
}
