package core

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/query"
	"rove.example/rove/internal/storage/store"
)

const (
	pendingTimeout = 5 * time.Second
	// shortFreeze is too short for the others to give the node up.
	shortFreeze = 200 * time.Millisecond
)

// trio is three cores on one clock, with a network and disks that take no time.
type trio struct {
	*testing.T
	now   time.Duration
	nodes []*member
}

type member struct {
	Timed
	disk.Disk
	written disk.Position
	inbox   [][]byte
}

func (m *member) AppendWAL(record []byte) disk.Position {
	m.written = m.Disk.AppendWAL(record)
	return m.written
}

func newTrio(t *testing.T) *trio {
	c, addrs := &trio{T: t}, []string{"a:1", "b:1", "c:1"}
	send := func(addr string, frame []byte) {
		to := c.nodes[slices.Index(addrs, addr)]
		to.inbox = append(to.inbox, slices.Clone(frame))
	}
	for range addrs {
		c.nodes = append(c.nodes, &member{})
	}
	for i, m := range c.nodes {
		tables, err := store.Open(t.TempDir(), store.Options{})
		c.must(err)
		t.Cleanup(func() { c.must(tables.Close()) })
		m.Disk = tables
		m.Timed, err = NewTimed(Config{
			Name: addrs[i][:1], Addr: addrs[i], Seeds: addrs, Holds: true, Shards: 4, Disk: m, Replay: tables.Replay, Send: send,
			Timeouts: cluster.Timeouts{Pending: pendingTimeout, Retain: time.Hour, RetainIdle: time.Hour},
			Rand:     rand.New(rand.NewPCG(1, uint64(i))), Log: slog.New(slog.DiscardHandler),
		}, func() time.Duration { return c.now })
		c.must(err)
	}
	c.run(5*time.Second, c.nodes)
	c.nodes[0].Enter().PutRules("entity: parcel\nrules:\n  - {name: paid, when: released, require: paid}\n", func(_ uint64, err error) { c.must(err) })
	c.run(time.Second, c.nodes)
	return c
}

func (c *trio) must(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// split returns a follower, which is sent heartbeats even while it is frozen, and the other nodes.
func (c *trio) split() (follower *member, others []*member) {
	i := slices.IndexFunc(c.nodes, func(m *member) bool { return m.Peek().Control().Leader() != m.Peek().Control().Self() })
	return c.nodes[i], slices.Delete(slices.Clone(c.nodes), i, i+1)
}

// run lets time pass, in which only these nodes run.
func (c *trio) run(span time.Duration, nodes []*member) {
	for end := c.now + span; c.now < end; {
		c.now += env.TickEvery
		for _, m := range nodes {
			m.Enter().Tick()
		}
		for range 10 {
			for _, m := range nodes {
				c.receive(m, m.Enter)
				m.Enter().Flush(func() {})
				m.Enter().Synced(m.written)
			}
		}
	}
}

func (c *trio) receive(m *member, core func() *Core) {
	frames := m.inbox
	m.inbox = nil
	for _, frame := range frames {
		c.must(core().Receive(frame))
	}
}

// ways are two ways for an input to reach a core that was frozen after its iteration began.
// Peek keeps the iteration's old reading of the clock, and so shows that the tests would see the harm.
var ways = map[string]struct {
	core    func(Timed) *Core
	harmful bool
}{"Enter": {Timed.Enter, false}, "Peek": {Timed.Peek, true}}

func TestFreezeInAnIterationDoesNotMoveClusterTimeAhead(t *testing.T) {
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t)
			frozen, others := c.split()
			offset := frozen.Enter().Now() - c.now
			c.run(shortFreeze, others)
			c.receive(frozen, func() *Core { return way.core(frozen.Timed) })
			if ahead := frozen.Enter().Now() - c.now - offset; (ahead > 0) != way.harmful {
				t.Errorf("the node's time is %v ahead", ahead)
			}
			c.run(time.Second, c.nodes)
			for _, m := range c.nodes { // the others follow no such step
				if ahead := m.Enter().Now() - c.now - offset; ahead > 0 {
					t.Errorf("cluster time is %v ahead", ahead)
				}
			}
		})
	}
}

type anyResult struct{ request.Unpaced }

func (anyResult) Done(int, request.Result) {}

func TestFreezeInAnIterationDoesNotFireADeadlineEarly(t *testing.T) {
	for name, way := range ways {
		t.Run(name, func(t *testing.T) {
			c := newTrio(t)
			frozen, others := c.split()
			c.run(shortFreeze, others)
			e := event.Event{Entity: "parcel", Key: "P", Type: "released", ID: event.ID{Source: "s", Seq: 2}}
			c.must(e.Seal())
			way.core(frozen.Timed).Submit(request.Batch{Events: []event.Event{e}, Sink: anyResult{}})
			// The monitor's home tells the host that it is new, and the host then folds.
			for range 3 {
				way.core(frozen.Timed).Flush(func() {})
				for _, m := range others {
					c.receive(m, m.Enter)
					m.Enter().Flush(func() {})
				}
				c.receive(frozen, func() *Core { return way.core(frozen.Timed) })
			}

			c.run(pendingTimeout-shortFreeze/2, c.nodes)
			if early := c.status() == request.Inconclusive; early != way.harmful {
				t.Errorf("the deadline fired early: %v", early)
			}
			c.run(shortFreeze, c.nodes)
			if status := c.status(); status != request.Inconclusive {
				t.Errorf("after its deadline the monitor is %q", status)
			}
		})
	}
}

func (c *trio) status() (status request.Status) {
	c.nodes[1].Enter().Calls().Lookup("parcel", "P", func(g query.Gathered, err error) {
		m := g.Decode()
		c.must(err)
		status = m.Status
	})
	c.run(env.TickEvery, c.nodes)
	return status
}
