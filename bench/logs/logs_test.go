// Package logs times what five nodes spend on a commit below the home: logging, sending and answering it, and applying it on
// three keepers. All run on one thread, with real tables and no sockets or syncs. So a gain of 0.1 µs shows, which it does not in a cluster.
//
//	go test ./bench/logs -bench . -benchtime 1000000x
package logs

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
	"rove.example/rove/internal/storage/store"
)

const (
	nodes, live, eventsOfAKey = 5, 20_000, 6
	// perIteration is how many commits the homes take together, which they do iterationsPerTick times between two ticks.
	perIteration, iterationsPerTick = 600, 10
)

// node is its own write-ahead log, which is synced at once.
type node struct {
	*store.Store
	id       cluster.NodeID
	logs     *replication.Node
	tables   *replica.Disk
	machines []*machine
	mail     []byte
	records  []byte
	written  disk.Position
}

func (n *node) AppendWAL(record []byte) disk.Position {
	n.records, n.written = codec.Bytes(n.records, record), n.written+1
	return n.written
}

type machine struct{ replica.Replica }

func (m *machine) Apply(index uint64, entry []byte) {
	m.ApplyEntry(index, entry, new(replica.Entry), new(replica.Header))
}
func (*machine) Appended([]byte)                          {}
func (*machine) StateChanged()                            {}
func (*machine) Progressed()                              {}
func (*machine) CommittedLate(replication.Ballot, uint64) {}

type key struct {
	name          string
	shard, events int
}

type fleet struct {
	nodes             [nodes]*node
	shards            []cluster.Shard
	now               time.Duration
	logging, applying time.Duration
	proposed          uint64
}

func newFleet(b *testing.B, shards int) *fleet {
	f := &fleet{now: time.Second, shards: make([]cluster.Shard, shards)}
	for i := range f.nodes {
		f.nodes[i] = f.newNode(b, cluster.NodeID(i+1))
	}
	roles := [nodes]cluster.Level{cluster.States, cluster.States, cluster.Keys}
	for shard := range f.shards {
		s, step := &f.shards[shard], 1+shard/nodes%(nodes-1)
		for i, role := range roles {
			s.Epoch, s.Members = 1, append(s.Members, cluster.Member{Node: cluster.NodeID(1 + (shard+i*step)%nodes), Wants: role, Has: role})
		}
		for _, n := range f.nodes {
			m := &machine{*replica.New(n.tables, shard)}
			m.Log, n.machines = n.logs.NewGroup(shard, m), append(n.machines, m)
			m.Log.Configure(s)
		}
	}
	f.iterate(true)
	for shard := range f.shards {
		f.home(shard).Log.Lead()
	}
	f.iterate(true)
	return f
}

func (f *fleet) newNode(b *testing.B, id cluster.NodeID) *node {
	s, err := store.Open(b.TempDir(), store.Options{FamilyOf: replica.FamilyOf, CacheBytes: 38 << 20})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = s.Close() })
	if err := s.Replay(nil); err != nil {
		b.Fatal(err)
	}
	n := &node{Store: s, id: id}
	n.tables = &replica.Disk{Disk: n}
	n.logs = replication.NewNode(replication.Config{
		Disk: n, Saved: replica.LogSpace, Pages: replica.PageSpace, PagesOf: replica.PagesOf, Now: func() time.Duration { return f.now },
		Send: func(to cluster.NodeID, message []byte) {
			f.nodes[to-1].mail = codec.Bytes(codec.Uint(f.nodes[to-1].mail, id), message)
		},
		Prefetch: func(groups []*replication.Group) {
			for _, g := range groups {
				n.machines[g.Shard()].ExpectApply()
			}
			n.tables.Prefetch()
		},
	})
	n.logs.SetSelf(id)
	n.logs.SetFormat(cluster.Format)
	return n
}

func (f *fleet) home(shard int) *machine { return f.nodes[shard%nodes].machines[shard] }

func timed(total *time.Duration, work func()) {
	var before, after unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
	work()
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	*total += time.Duration(after.Nano() - before.Nano())
}

// iterate takes the proposals through sending, following and committing.
func (f *fleet) iterate(tick bool) {
	for step := range 3 {
		for _, n := range f.nodes {
			timed(&f.logging, func() {
				mail := codec.NewReader(n.mail)
				for n.mail = n.mail[:0]; mail.Len() > 0; {
					if err := n.logs.Receive(cluster.NodeID(mail.Uint()), mail.Bytes()); err != nil {
						panic(err)
					}
				}
				if step == 0 && tick {
					n.logs.Tick()
				}
				n.logs.Flush()
				n.logs.Post()
				n.records = n.records[:0]
				n.logs.Synced(n.written)
			})
			timed(&f.applying, func() {
				n.logs.CatchUp()
				n.logs.Apply()
			})
			if n.WantsCheckpoint() {
				n.Checkpoint()
				n.AwaitCheckpoint()
			}
		}
	}
	f.now += time.Millisecond / 2
}

// propose gives a key its next event. The last ends it, and every third has a verdict.
func (f *fleet) propose(k *key) {
	var filler [64]byte
	var header [replica.MaxHeaderBytes]byte
	m := f.home(k.shard)
	old := m.Latest(k.name)
	f.proposed++
	h := replica.Header{Version: f.proposed, Rules: 1, Host: 1, Flags: peerproto.Open, Touched: f.now, RulesDigest: 1 << 31}
	e := replica.Entry{Op: replica.Write, Key: k.name, Keep: max(len(old.State)-8, 0), Data: filler[:40], Was: old.Listed}
	if k.events++; k.events%3 == 0 {
		e.Verdicts = filler[:]
	}
	if k.events == eventsOfAKey {
		h.Flags = peerproto.Ended
	}
	e.Header = h.Append(header[:0])
	m.Propose(&e, false)
}

func BenchmarkCommit(b *testing.B) {
	for _, shards := range []int{1024, 256, 20} {
		b.Run(fmt.Sprint(shards, "-shards"), func(b *testing.B) {
			runtime.LockOSThread()
			f, r, keys := newFleet(b, shards), rand.New(rand.NewPCG(1, 1)), make([]key, live)
			f.logging, f.applying = 0, 0
			for i := 1; b.Loop(); i++ {
				k := &keys[r.IntN(live)]
				if k.events%eventsOfAKey == 0 {
					*k = key{name: string(cluster.AppendKey(nil, "parcel", strconv.FormatUint(r.Uint64(), 36))), shard: r.IntN(shards)}
				}
				if f.propose(k); i%perIteration == 0 {
					f.iterate(i%(perIteration*iterationsPerTick) == 0)
				}
			}
			f.iterate(true)
			for shard := range shards {
				if m := f.home(shard); m.Applied() != m.End() {
					b.Fatalf("shard %d has applied %d entries of %d", shard, m.Applied(), m.End())
				}
			}
			b.ReportMetric(float64(f.logging)/float64(b.N), "log-ns/op")
			b.ReportMetric(float64(f.applying)/float64(b.N), "apply-ns/op")
		})
	}
}
