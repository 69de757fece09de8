package notes

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

const desk2, pendingTimeout = 2, 30 * time.Second

// asker is a home whose questions all go to one other node.
type asker struct {
	*Notes
	answers  func(writer string) bool
	isAbsent bool                     // the desk says so of a writer that does not answer
	askedAt  map[uint64]time.Duration // by call
	asked    int
	toldAt   map[string]time.Duration
	unsure   int
}

func newAsker() *asker {
	e := &env.Env{Now: time.Hour, Rand: rand.New(rand.NewPCG(1, 2))}
	e.View = &cluster.View{Nodes: []cluster.Node{{ID: 1}, {ID: desk2}}, Shards: []cluster.Shard{{Members: []cluster.Member{{Node: desk2}}}}}
	e.Pending = pendingTimeout
	a := &asker{answers: func(string) bool { return false }, askedAt: map[uint64]time.Duration{}, toldAt: map[string]time.Duration{}}
	a.Notes = New(e, a)
	return a
}

func (a *asker) Submit(request.Batch) {}

func (a *asker) Told(about event.Subject, told *event.Told) {
	if a.toldAt[about.Key] = a.env.Now; told.Unsure {
		a.unsure++
	}
}

func (a *asker) askAbout(key, writer string, call int) {
	after := []event.ID{event.Reference{Writer: writer, Call: uint64(call), Mark: 1}.ID()}
	a.AskAtHome(string(cluster.AppendKey(nil, "job", key)), []monitor.Question{{ID: event.ID{Source: "s", Seq: 1}, After: after, Since: a.env.Now}})
}

func (a *asker) tick() {
	a.env.Now += limits.Tick
	a.repeatQuestions()
	a.Start()
	var replies []*peerproto.Reply
	a.env.Out.Drain(func(_ cluster.NodeID, frame []byte) {
		r := codec.NewReader(frame[1:])
		for peerproto.ReadHeader(&r); r.Len() > 0; {
			if message := r.Bytes(); message[0] == peerproto.KindQuestion {
				var m peerproto.Question
				m.Read(new(codec.NewReader(message[1:])))
				if a.asked, a.askedAt[m.Call] = a.asked+1, a.env.Now; a.answers(m.Writer) {
					reply := &peerproto.Reply{FromWriter: true}
					reply.ID, reply.State = m.ID, clientproto.Final
					replies = append(replies, reply)
				} else if a.isAbsent {
					replies = append(replies, &peerproto.Reply{Reply: clientproto.Reply{ID: m.ID}})
				}
			}
		}
	})
	for _, reply := range replies {
		a.heardReply(desk2, reply)
	}
}

func (a *asker) run(span time.Duration) {
	for range span / limits.Tick {
		a.tick()
	}
}

func TestAQuestionAmongManyThatNobodyAnswersCostsLittle(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ questions, notes int }{{5000, 5000}, {50000, 50000}, {50000, 1}} {
		a := newAsker()
		for i := range c.questions {
			a.askAbout(fmt.Sprint(i), "gone", i%c.notes)
		}
		if a.run(pendingTimeout/2 - limits.Tick); len(a.toldAt) > 0 {
			t.Errorf("%+v: %d were given up early", c, len(a.toldAt))
		}
		for call, at := range a.askedAt {
			if a.env.Now-at > slowestRepeat {
				t.Fatalf("%+v: call %d was last asked for %v before the end", c, call, a.env.Now-at)
			}
		}
		if a.tick(); a.unsure != c.questions || len(a.asking.byID) > 0 {
			t.Errorf("%+v: %d were given up in time, and %d are open", c, a.unsure, len(a.asking.byID))
		}
		if visits := a.asking.agenda.visits; visits > 20*c.questions || a.asked > 3*c.questions {
			t.Errorf("%+v: %d visits, and %d messages", c, visits, a.asked)
		}
	}
}

func TestACrowdOfQuestionsHoldsUpNoWriterThatAnswers(t *testing.T) {
	t.Parallel()
	const crowd, others = 30000, 1000
	a := newAsker()
	for i := range crowd {
		a.askAbout(fmt.Sprint(i), "gone", i)
	}
	a.run(time.Second)
	for i := range others {
		a.askAbout(fmt.Sprint("other-", i), "other", i)
	}
	a.tick() // these are lost
	a.answers = func(writer string) bool { return writer == "other" }
	if a.run(500 * time.Millisecond); len(a.toldAt) != others {
		t.Errorf("%d of another writer's %d notes have come", len(a.toldAt), others)
	}
	a.answers = func(string) bool { return true }
	if a.run(time.Second); len(a.toldAt) != crowd+others || a.unsure > 0 {
		t.Errorf("a second after the writer's return, %d are answered, and %d unsure", len(a.toldAt), a.unsure)
	}
}

// The model looks at each inquiry in every tick.
func TestAHindranceBetweenTwoLooksIsRemembered(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		r, a := rand.New(rand.NewPCG(seed, 3)), newAsker()
		type wait struct{ storedAt, giveUpAt time.Duration }
		waits := map[string]*wait{}
		var backlog time.Duration
		for i := 0; i < 3000 || len(waits) > 0; i++ {
			if key := fmt.Sprint(i); i < 3000 && r.IntN(20) == 0 {
				a.askAbout(key, "gone", i)
				waits[key] = &wait{a.env.Now, a.env.Now + pendingTimeout/2}
			}
			now, sinceRound := a.env.Now+limits.Tick, time.Duration(0)
			if r.IntN(1000) == 0 {
				sinceRound = 2 * outOfTouch
			}
			if r.IntN(200) == 0 {
				backlog = []time.Duration{0, 0, now - time.Duration(r.IntN(10))*time.Second}[r.IntN(3)]
			}
			a.hindrances.note(now, sinceRound, backlog, a.lastTry())
			a.tick()
			for key, w := range waits {
				if sinceRound > 0 || backlog != 0 && backlog-limits.BacklogNotice <= w.storedAt {
					w.giveUpAt = max(w.giveUpAt, now+a.lastTry())
				}
				if _, told := a.toldAt[key]; told != (now >= w.giveUpAt) {
					t.Fatalf("seed %d: told is %v, %v before the end", seed, told, w.giveUpAt-now)
				} else if told {
					delete(waits, key)
				}
			}
		}
	}
}

func TestABacklogProlongsNoQuestionToAConnectorThatIsNotThere(t *testing.T) {
	t.Parallel()
	topic := causal.RecordWriter("orders") + "/0/1"
	for _, c := range []struct {
		writer          string
		isAbsent, waits bool
	}{{topic, true, false}, {topic, false, true}, {"program", true, true}} {
		for _, questions := range []int{1, 2 * crowdedAt} {
			a := newAsker()
			a.isAbsent = c.isAbsent
			for i := range questions {
				a.askAbout(fmt.Sprint(i), c.writer, i)
			}
			for began := a.env.Now; a.env.Now < began+pendingTimeout/2; a.tick() {
				a.hindrances.note(a.env.Now, 0, began, a.lastTry())
			}
			if c.waits && len(a.toldAt) > 0 || !c.waits && a.unsure != questions {
				t.Errorf("%+v: %d of %d were given up", c, len(a.toldAt), questions)
			}
		}
	}
}
