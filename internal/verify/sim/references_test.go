package sim

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
)

func TestRandomProgramsRecordTheirTrueOrder(t *testing.T) {
	eachSeed(t, (*seeds+4)/5, func(seed uint64) error { return RunPrograms(seed, programLog()) })
}

func programLog() io.Writer {
	if *seeds == 1 {
		return os.Stdout
	}
	return nil
}

func TestRandomProgramsThatLoseTokensGetNoWrongVerdict(t *testing.T) {
	var settled atomic.Int64
	t.Cleanup(func() {
		if t.Logf("%d verdicts have settled", settled.Load()); settled.Load() == 0 {
			t.Error("no doubt has settled")
		}
	})
	eachSeed(t, (*seeds+4)/5, func(seed uint64) error {
		n, err := RunLossyPrograms(seed, programLog())
		settled.Add(int64(n))
		return err
	})
}

// keepDoubt has an unsure event get its verdicts as soon as its questions end.
func (s *stage) keepDoubt() { s.putRules(Rules + "settle: never\n") }

// lateNews opens a call whose note has events of the key "k" for a holder that read it to the end, which the result is.
func lateNews(p *Writer, ids ...event.ID) (*Call, event.ID) {
	token := causal.Token{Clocks: []causal.Clock{{Entity: Entity, Key: "k", Latest: ids}}}
	c := p.Open(func() []clientproto.Part { return []clientproto.Part{{Mark: event.Counted(9), Token: token.String()}} })
	return c, c.Token(event.Counted(9)).Refs[0]
}

// orderedPair acknowledges a -> b on the key "k", and returns b.
func (s *stage) orderedPair() event.ID {
	b := ev("k", "b", "s", 2)
	s.ack(s.home, ev("k", "a", "s", 1), b)
	return b.ID
}

func (s *stage) wantJudged() {
	s.t.Helper()
	s.wantVerdicts("k in-order satisfied", "k enough satisfied")
}

func TestAWriterWhoseNodeDiesAnswersThroughAnother(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	p := s.NewWriter("p", s.home)
	_, ref := lateNews(p, s.orderedPair())
	s.home.PowerOff()
	s.ack(s.witness, ev("k", "c", "t", 1, ref))
	s.Run(4 * time.Second)
	s.wantJudged()
}

func TestTheHomeAsksForAnEventWhoseHostHasDied(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 1)
	p := s.NewWriter("p", nil)
	_, ref := lateNews(p, s.orderedPair())
	host := s.others[0]
	s.ack(host, ev("k", "c", "t", 1, ref))
	s.wantMonitor(s.home, "k", request.Pending, 3)
	host.PowerOff()
	s.Run(limits.RefusedLease + time.Second) // the home's timers wait for the host's last watermark
	s.wantJudged()
}

func TestAKilledWriterDelaysOnlyItsEventsAndMakesThemUnsure(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.keepDoubt()
	p := s.NewWriter("p", s.home)
	_, ref := lateNews(p, s.orderedPair())
	p.Kill()
	began := s.Now
	s.ack(s.backup, ev("k", "c", "t", 1, ref, event.ID{Source: "s", Seq: 1}), ev("other", "c", "t", 1))
	if took := s.Now - began; took > 200*ms {
		t.Errorf("the events took %v", took)
	}
	s.wantVerdicts("other in-order violated", "other enough violated")
	s.Run(s.Pending/2 + time.Second)
	s.wantVerdicts("other in-order violated", "other enough violated", "k in-order inconclusive unsure", "k enough satisfied", "k * inconclusive unsure")
}

func TestAnAnswerThatWaitsForANoteHasMetItsDeadline(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	trigger := ev("k", "d", "s", 1)
	trigger.Attrs = []byte(`{"n":3}`)
	s.ack(s.home, trigger)
	s.Run(within - time.Second)
	p := s.NewWriter("p", nil)
	_, ref := lateNews(p, trigger.ID)
	p.Kill()
	s.ack(s.backup, ev("k", "end", "t", 1, ref))
	s.Run(10 * time.Second)
	lateNews(s.NewWriter("p", s.witness), trigger.ID)
	s.Run(5 * time.Second)
	s.wantVerdicts("k not-open satisfied", "k answered satisfied")
}

func TestStoredNotesLastWhileTheyAreRead(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	p := s.NewWriter("p", s.home)
	call := p.Open(func() []clientproto.Part { return nil })
	p.End(call)
	p.Exit()
	s.Run(3 * time.Second)
	use := func(key string) request.Status {
		s.ack(s.backup, ev(key, "x", "t", 1, call.Token(event.Unread).Refs...))
		s.Run(time.Second)
		m, _ := s.lookup(s.home, key)
		return m.Status
	}
	for i := range 3 {
		s.JumpClocks(s.RetainIdle * 3 / 4)
		s.Run(time.Minute)
		if status := use(fmt.Sprint("k", i)); status != request.Live {
			t.Fatalf("use %d is %s", i, status)
		}
	}
	s.expire()
	if status := use("late"); status != request.Pending {
		t.Errorf("a use after the retention is %s", status)
	}
	s.wantVerdicts()
}

// A flow that lives long has a chain of notes that is as long. It must not cost each of its events that many questions.
func TestALongChainOfNotesIsCheapAndOutlivesItsStart(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	p := s.NewWriter("p", s.home)
	p.Forgets = 1
	_, news := lateNews(p, s.orderedPair())
	p.End(p.calls[0])
	flow := causal.Refer(news)
	for range 300 {
		empty := p.Open(func() []clientproto.Part { return nil })
		p.End(empty)
		flow = p.Spill(causal.Join(flow, empty.Token(event.Counted(0))))
		s.Run(100 * ms)
	}
	p.Exit()
	s.Run(3 * time.Second)
	s.ack(s.witness, ev("k", "c", "t", 1, flow.Refs...))
	s.Run(time.Second)
	s.wantJudged()
	if asked := s.witness.Core.Stats().Questions; asked > 30 {
		t.Errorf("a node that knew no note asked %d questions", asked)
	}
}

func TestEventsThatHoldOneReferenceShareItsFinalNote(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	p := s.NewWriter("p", s.home)
	call, ref := lateNews(p, s.orderedPair())
	stream := p.stream
	p.End(call)
	p.Exit()
	s.Run(3 * time.Second)
	s.home.Do(func(c *core.Core) { c.Notes().Release(stream) }) // the node has noticed, and so asks no writer first
	reads := s.count(peerproto.KindReadNote)
	var answers []*answer
	for i := range 100 {
		answers = append(answers, s.submit(s.backup, ev(fmt.Sprint("other", i), "x", "t", 1, ref)))
	}
	answers = append(answers, s.submit(s.backup, ev("k", "c", "t", 1, ref)))
	for _, a := range answers {
		s.expect(a, request.Acked)
	}
	s.wantJudged()
	if *reads > 4 {
		t.Errorf("the note was read %d times", *reads)
	}
}

// Each step of a batch job follows a transaction that wrote an event of the step's key, and the job's flow keeps all those references.
func TestAJobWithThousandsOfNotesIsJudgedAsItGoes(t *testing.T) {
	t.Parallel()
	const steps = 3000
	s := newStage(t, 3, 1)
	p := s.NewWriter("p", s.home)
	var flow causal.Token
	for i := range steps {
		written := ev(fmt.Sprint("k", i), "a", "db", 1)
		s.submit(s.home, written)
		if flow = causal.Join(flow, p.Spill(causal.Token{}.With(Entity, written.Key, written.ID, 0))); len(flow.Refs) > 8 {
			flow = p.Spill(flow)
		}
		s.submit(s.backup, ev(written.Key, "d", "job", 1, slices.Clone(flow.Refs)...))
		s.Run(ms)
	}
	s.Run(time.Second)
	all, err := s.ReadAll()
	if n := len(slices.DeleteFunc(all, func(v verdict.Verdict) bool { return v.Outcome != verdict.Violated })); n != steps || err != nil {
		t.Errorf("%d of %d steps were found to follow their transactions (%v)", n, steps, err)
	}
	if asked := s.backup.Core.Stats().Questions; asked > 3*steps {
		t.Errorf("%d steps took %d questions", steps, asked)
	}
}

// The call had ended before the key began, so its note can have said nothing of that key.
func TestATokenThatIsOlderThanItsNotesLeavesANewKeySure(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	p := s.NewWriter("p", s.home)
	call := p.Open(func() []clientproto.Part { return nil })
	p.End(call)
	p.Exit()
	s.Run(3 * time.Second)
	s.expire()
	s.ack(s.backup, ev("k", "c", "t", 1, call.Token(event.Unread).Refs...))
	s.Run(s.Pending)
	s.wantVerdicts("k in-order violated", "k enough violated")
}
