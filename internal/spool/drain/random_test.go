package drain_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/streamtest"
)

// process is a ring whose drainers come and go.
type process struct {
	identity ring.Identity
	ring     *ring.Writer
	node     *streamtest.Node
	nodes    []drain.Node
	rounds   *drain.Rounds
	pool     *drain.Pool
	moves    atomic.Int64

	mu      sync.Mutex
	stored  ring.Progress
	current *life
	kill    func()
}

// life is one drainer. It implements drain.Ring.
type life struct {
	*process
	*drain.Drainer
	cursor ring.Cursor
	killed bool // under the process's lock
}

func (l *life) Look() drain.Clock         { return drain.Clock{Now: ring.Now(), Known: true} }
func (l *life) Next() (ring.Record, bool) { return l.cursor.Next(l.ring) }
func (l *life) Remains() *drain.Remains   { return nil }
func (l *life) Sleep()                    {}
func (l *life) Tail(found func(uint64))   { found(l.ring.Tail()) }
func (l *life) Acked([]byte)              {}
func (l *life) Report(error)              {}

func (l *life) Greeted(*clientproto.Greeting)                         {}
func (l *life) Ask([]clientproto.Question, func([]clientproto.Reply)) {}

func (l *life) Again(bodies [][]byte) {
	for _, body := range bodies {
		l.ring.AppendAgain(body)
	}
	l.moves.Add(1)
	l.Wake()
}

func (l *life) Progressed() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.killed {
		l.stored = l.Progress()
		l.ring.SetProgress(&l.stored)
	}
}

// restart kills the drainer, and starts another from nothing but the stored progress.
func (p *process) restart() {
	if p.kill != nil {
		p.kill()
	}
	l := &life{process: p, cursor: ring.Cursor{At: p.stored.Free, Salt: p.identity.Salt}}
	l.Drainer = drain.New(l, drain.Config{Identity: p.identity, From: p.stored, Drained: true, Nodes: p.nodes, Pool: p.pool, Rounds: p.rounds})
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx) })
	p.current, p.kill = l, func() {
		p.mu.Lock()
		l.killed = true
		p.mu.Unlock()
		cancel()
		running.Wait()
	}
}

func (p *process) settled() uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.stored.Settled
}

func newProcess(t *testing.T, buffer int) *process {
	p := &process{identity: ring.Identity{Process: "shop.p", Buffer: buffer, Window: 256, GiveUp: time.Hour}, node: streamtest.Start(t, 1)}
	p.ring, _ = ring.NewWriter(p.identity, "", 0)
	p.nodes = p.node.Itself()
	p.restart()
	t.Cleanup(func() { p.kill() })
	return p
}

func (p *process) flush(t *testing.T) {
	t.Helper()
	tail := p.ring.Tail()
	p.current.Hurry(tail)
	eventually(t, "the ring is settled", func() bool { return p.settled() >= tail })
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

type emitted struct {
	key string
	event.ID
}

// However drainers die, streams break and keys stall, the cluster gets every record or the news of its drop.
// It gets an event that resumes a key only after the key's earlier ones, unless that event is unsure. No position is settled too soon.
func TestEveryRecordOutlivesItsDrainers(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed, nil)
		})
	}
}

// A drainer may have no room to read as far as the records that an earlier one has had moved.
func TestEveryRecordOutlivesDrainersWithLittleRoom(t *testing.T) {
	t.Parallel()
	runRandomFaults(t, 1, drain.NewPool(24<<10))
}

func runRandomFaults(t *testing.T, seed uint64, pool *drain.Pool) {
	const buffer = 32 << 10
	p, random, answers := newProcess(t, buffer), rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	if p.pool = pool; seed >= 6 {
		p.nodes, p.rounds, seed = piped(t, p.node), new(drain.Rounds), seed-5
		p.restart()
	}
	var (
		mu       sync.Mutex
		history  = map[string][]event.ID{}
		arrived  = map[emitted]bool{}
		ends     = map[emitted]uint64{}
		stalling atomic.Bool
	)
	stalling.Store(true)
	p.node.SetPolicy(func(e *event.Event) clientproto.Result {
		mu.Lock()
		defer mu.Unlock()
		for _, id := range history[e.Key] {
			if id == e.ID || !e.Resumes || e.Unsure {
				break
			}
			if !arrived[emitted{e.Key, id}] {
				t.Errorf("%v has resumed %s before %v came", e.ID, e.Key, id)
			}
		}
		switch {
		case stalling.Load() && strings.HasPrefix(e.Key, "stalled") && answers.IntN(8) > 0, answers.IntN(50) == 0:
			return clientproto.Retry
		case answers.IntN(300) == 0:
			return clientproto.Refused
		}
		arrived[emitted{e.Key, e.ID}] = true
		return clientproto.Acked
	})
	check := func() {
		settled := p.settled()
		_, suspects := p.node.Drops()
		mu.Lock()
		defer mu.Unlock()
		for e, end := range ends {
			if end <= settled && !arrived[e] && !suspects("parcel", e.key) {
				t.Fatalf("%v is settled, and the cluster knows nothing of it", e)
			}
			if end <= settled {
				delete(ends, e)
			}
		}
	}
	calls := uint64(0)
	for round := 0; round < 1500 || p.moves.Load() < 20; round++ {
		for range 10 {
			e := event.Event{Entity: "parcel", Key: fmt.Sprint("well", random.IntN(2000)), Type: "scanned"}
			if random.IntN(int(20+40*seed)) == 0 {
				e.Key = fmt.Sprint("stalled", random.IntN(200))
			}
			mu.Lock()
			past := history[e.Key]
			if e.ID = (event.ID{Source: fmt.Sprint("shop.p#", len(past)), Seq: 1}); len(past) > 0 && random.IntN(3) > 0 {
				e.ID = event.ID{Source: past[len(past)-1].Source, Seq: past[len(past)-1].Seq + 1}
			}
			if e.Resumes = e.Seq == 1 && len(past) > 0; p.ring.Append(buffer, clientproto.Events, clientproto.AppendEvent(nil, &e), nil) {
				history[e.Key], ends[emitted{e.Key, e.ID}] = append(past, e.ID), p.ring.Tail()
			}
			mu.Unlock()
		}
		if note := clientproto.AppendNotes(nil, "shop.p", []clientproto.Note{{First: calls, Count: 1}}); p.ring.Append(buffer, clientproto.Notes, note[clientproto.HeaderBytes:], nil) {
			calls++
		}
		p.current.Wake()
		time.Sleep(time.Millisecond)
		switch random.IntN(int(40 << seed)) {
		case 0:
			p.restart()
		case 1:
			p.node.SetDown(false)
		case 2:
			check()
		}
	}
	stalling.Store(false)
	p.flush(t)
	if check(); len(ends) > 0 || p.node.Stored() != int(calls) {
		t.Errorf("%d events are not settled, and %d of %d notes are stored", len(ends), p.node.Stored(), calls)
	}
}

func TestARollIsAnsweredOnlyOnceTheRingIsSettled(t *testing.T) {
	t.Parallel()
	p := newProcess(t, 1<<20)
	var tries atomic.Int64
	p.node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Key == "stalled" {
			tries.Add(1)
			return clientproto.Retry
		}
		return clientproto.Acked
	})
	emit := func(key string) {
		p.ring.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &event.Event{Entity: "parcel", Key: key, Type: "paid", ID: event.ID{Source: "s", Seq: 1}}), nil)
	}
	emit("well")
	p.flush(t)
	emit("stalled") // with no bell
	p.node.CallRoll()
	eventually(t, "the event is sent again", func() bool { return tries.Load() >= 2 })
	if p.node.Heard() > 0 {
		t.Error("the ring was heard with an event unanswered")
	}
	p.node.SetPolicy(nil)
	eventually(t, "the ring is heard", func() bool { return p.node.Heard() > 0 })
}

func TestAnEventStatesHowLongItLayInTheRing(t *testing.T) {
	t.Parallel()
	const wait = 300 * time.Millisecond
	p := newProcess(t, 1<<20)
	p.kill()
	began := time.Now()
	p.ring.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &event.Event{Entity: "parcel", Key: "P", Type: "paid", ID: event.ID{Source: "s", Seq: 1}}), nil)
	time.Sleep(wait)
	p.restart()
	p.flush(t)
	if age := p.node.Events()[0].Age; age < wait || age > time.Since(began) {
		t.Errorf("its age is %v after %v", age, time.Since(began))
	}
}

func TestMergedNotesOutliveTheirDrainer(t *testing.T) {
	t.Parallel()
	p := newProcess(t, 1<<20)
	p.node.SetDown(true)
	for call := range uint64(3) {
		p.ring.Append(ring.NoLimit, clientproto.Notes, clientproto.AppendNotes(nil, "shop.p", []clientproto.Note{{First: call, Count: 1}})[clientproto.HeaderBytes:], nil)
	}
	p.current.Hurry(p.ring.Tail())
	eventually(t, "they are read", func() bool { return p.current.Progress().Read == p.ring.Tail() })
	time.Sleep(10 * time.Millisecond) // and merged
	p.current.Progressed()
	p.kill()
	p.node.SetDown(false)
	p.restart()
	if p.flush(t); p.node.Stored() != 3 {
		t.Errorf("%d notes are stored", p.node.Stored())
	}
}
