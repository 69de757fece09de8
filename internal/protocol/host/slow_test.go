package host

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// heldBackground is always late, and runs a job only when the test says so.
type heldBackground struct{ jobs []func() }

func (*heldBackground) Late() bool { return true }

func (b *heldBackground) Run(work func(func() bool), done func()) {
	b.jobs = append(b.jobs, func() { work(func() bool { return true }); done() })
}

type results []request.Result

func (r *results) Done(_ int, result request.Result) { *r = append(*r, result) }
func (*results) Flush()                              {}
func (*results) Sender() (request.Sender, bool)      { return 0, false }
func (*results) Dequeued(request.Quota)              {}
func (*results) Deferrable() bool                    { return false }

const slowPairs = 50

func slowHost() (*Host, *heldBackground) {
	h := hostOfOneShard("entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: string(t.path + x.path) == x.path}\n")
	b := &heldBackground{}
	h.UseBackground(b)
	return h, b
}

func slowEvents(key string) (events []event.Event) {
	for i := range 2 * slowPairs {
		events = append(events, event.Event{
			Entity: "f", Key: key, Type: []string{"x", "t"}[i/slowPairs], ID: event.ID{Source: "s", Seq: uint64(i + 1)},
			Attrs: fmt.Appendf(nil, `{"path":"/%d/"}`, i),
		})
	}
	return events
}

func submitSlow(h *Host, key string) (events []event.Event, answers *results) {
	events, answers = slowEvents(key), new(results)
	h.Submit(request.Batch{Events: events, Sink: answers})
	h.Start()
	return events, answers
}

func TestSlowFoldOutlastsItsSenders(t *testing.T) {
	h, b := slowHost()
	events, answers := submitSlow(h, "k")
	s := h.residents.busy[0].resident
	h.env.Now += answerAfter
	h.Tick()
	if want := slices.Repeat(results{request.Retry}, len(events)); !slices.Equal(*answers, want) {
		t.Fatalf("the senders heard %v", *answers)
	}
	for i := range events { // the sender uses its buffers again
		clear(events[i].Attrs)
	}
	b.jobs[0]()
	verdicts := 0
	for v := range peerproto.Verdicts(s.key(), s.commit.Verdicts) {
		if verdicts++; v.Outcome.String() != "violated" {
			t.Errorf("got %v: %s", v.Outcome, v.Message)
		}
	}
	h.done(&peerproto.Done{Ticket: s.commit.Ticket, Version: s.commit.Version})
	if verdicts != slowPairs || len(*answers) != len(events) || len(h.residents.busy) > 0 || h.env.Stats.EventsWaiting > 0 {
		t.Errorf("%d verdicts, %d answers, %d keys and %d events waiting", verdicts, len(*answers), len(h.residents.busy), h.env.Stats.EventsWaiting)
	}
}

func TestSlowFoldsQueue(t *testing.T) {
	h, b := slowHost()
	const keys = maxSlowFolds + 2
	for key := range keys {
		submitSlow(h, fmt.Sprint(key))
	}
	if len(b.jobs) != maxSlowFolds {
		t.Fatalf("%d folds run at once", len(b.jobs))
	}
	for i := range keys { // the end of one starts the next
		b.jobs[i]()
	}
	if len(b.jobs) != keys || slices.ContainsFunc(h.residents.busy, func(s busyResident) bool { return s.phase != committing }) {
		t.Errorf("%d of %d folds ran, or one was not committed", len(b.jobs), keys)
	}
}

// workFor makes every running fold look as if it had had so many more pauses.
func workFor(h *Host, pauses int64) {
	for _, f := range h.slow.running {
		f.pauses.Add(pauses)
	}
	h.env.Now += youngOperation
	h.Tick()
}

func stopped(h *Host) (places []int) {
	for i, f := range h.slow.running {
		if f.stopped.Load() {
			places = append(places, i)
		}
	}
	return places
}

func TestShortFoldPassesEndlessOnes(t *testing.T) {
	h, b := slowHost()
	for key := range maxSlowFolds {
		submitSlow(h, fmt.Sprint(key))
	}
	submitSlow(h, "short")
	dearest, short := h.residents.busy[3].resident, h.residents.busy[maxSlowFolds].resident
	if workFor(h, trialPauses/2); stopped(h) != nil {
		t.Fatal("a fold was stopped during its trial")
	}
	dearest.slow.pauses.Add(1)
	workFor(h, 100*trialPauses)
	if workFor(h, 1); !slices.Equal(stopped(h), []int{3}) || len(b.jobs) != maxSlowFolds {
		t.Fatalf("folds %v were stopped, and %d started", stopped(h), len(b.jobs))
	}
	b.jobs[3]()
	if workFor(h, 1); stopped(h) != nil || short.phase != searching {
		t.Fatalf("folds %v were stopped, and the short one is in phase %d", stopped(h), short.phase)
	}
	b.jobs[maxSlowFolds]()
	if short.phase != committing || dearest.phase != searching {
		t.Fatalf("the short fold is in phase %d, and the stopped one in %d", short.phase, dearest.phase)
	}
	if b.jobs[maxSlowFolds+1](); dearest.phase != committing || dearest.folded != 2*slowPairs {
		t.Errorf("the stopped fold is in phase %d, with %d events", dearest.phase, dearest.folded)
	}
}

// If each try came as a newcomer, long folds would stop each other for ever.
func TestStoppedFoldIsNoNewcomerAtItsNextTry(t *testing.T) {
	h, b := slowHost()
	for key := range maxSlowFolds + 1 {
		submitSlow(h, fmt.Sprint(key))
	}
	workFor(h, 100*trialPauses)
	b.jobs[0]()
	h.env.Now += answerAfter
	h.Tick()
	submitSlow(h, "0")
	s := h.residents.busy[0].resident
	if workFor(h, 1); s.phase != queued || stopped(h) != nil {
		t.Errorf("it is in phase %d, and has stopped folds %v", s.phase, stopped(h))
	}
}

func TestStaleFoldIsStopped(t *testing.T) {
	h, b := slowHost()
	submitSlow(h, "k")
	s := h.residents.busy[0].resident
	if h.granted(&peerproto.Grant{Key: s.key(), Version: s.version, Rules: s.rules}); stopped(h) != nil {
		t.Fatal("a fold of the latest state was stopped")
	}
	if h.granted(&peerproto.Grant{Key: s.key(), Version: 7, Rules: s.rules}); stopped(h) == nil {
		t.Fatal("a fold of an old state goes on")
	}
	b.jobs[0]()
	if b.jobs[1](); s.commit.Base != 7 || s.folded != 2*slowPairs || len(h.slow.running) > 0 {
		t.Errorf("%d events were committed on version %d, and %d folds run", s.folded, s.commit.Base, len(h.slow.running))
	}
}
