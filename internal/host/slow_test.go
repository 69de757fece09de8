package host

import (
	"fmt"
	"slices"
	"testing"

	"rove.example/rove/internal/event"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/wire"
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

const slowPairs = 50

func slowHost() (*Host, *heldBackground) {
	h := hostOfOneShard("entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: string(t.path + x.path) == x.path}\n")
	b := &heldBackground{}
	h.UseBackground(b)
	return h, b
}

func submitSlow(h *Host, key string) (events []event.Event, answers *results) {
	for i := range 2 * slowPairs {
		events = append(events, event.Event{
			Entity: "f", Key: key, Type: []string{"x", "t"}[i/slowPairs], ID: event.ID{Source: "s", Seq: uint64(i + 1)},
			Attrs: fmt.Appendf(nil, `{"path":"/%d/"}`, i),
		})
	}
	answers = new(results)
	h.Submit(request.Batch{Events: events, Sink: answers})
	h.Start()
	return events, answers
}

func TestSlowFoldOutlastsItsSenders(t *testing.T) {
	h, b := slowHost()
	events, answers := submitSlow(h, "k")
	s := h.stays.busy[0].stay
	h.env.Now += giveUpAfter
	h.Tick()
	if want := slices.Repeat(results{request.Retry}, len(events)); !slices.Equal(*answers, want) {
		t.Fatalf("the senders heard %v", *answers)
	}
	for i := range events { // the sender uses its buffers again
		clear(events[i].Attrs)
	}
	b.jobs[0]()
	verdicts := 0
	for v := range wire.Verdicts(s.key(), s.commit.Verdicts) {
		if verdicts++; v.Outcome.String() != "violated" {
			t.Errorf("got %v: %s", v.Outcome, v.Message)
		}
	}
	h.done(&wire.Done{Ticket: s.commit.Ticket, Version: s.commit.Version})
	if verdicts != slowPairs || len(*answers) != len(events) || len(h.stays.busy) > 0 || h.env.Stats.EventsWaiting > 0 {
		t.Errorf("%d verdicts, %d answers, %d keys and %d events waiting", verdicts, len(*answers), len(h.stays.busy), h.env.Stats.EventsWaiting)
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
	if len(b.jobs) != keys || slices.ContainsFunc(h.stays.busy, func(s busyStay) bool { return s.phase != committing }) {
		t.Errorf("%d of %d folds ran, or one was not committed", len(b.jobs), keys)
	}
}
