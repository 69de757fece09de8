package store

import (
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// parcels is a node's share of the usual load: live keys that are each read and
// rewritten twelve times, and append-only verdicts, over 1,024 shards.
type parcels struct {
	store *Store
	rand  *rand.Rand
	live  []struct{ id, events int }
	born  int
	count uint64
	key   []byte
}

func newParcels(tb testing.TB, o Options, live int) *parcels {
	p := &parcels{store: must(reopen(tb.TempDir(), o)), rand: rand.New(rand.NewPCG(1, 2)), live: make([]struct{ id, events int }, live)}
	tb.Cleanup(func() { _ = p.store.Close() })
	for i := range p.live {
		p.born++
		p.live[i].id, p.live[i].events = p.born, i%12
	}
	return p
}

func (p *parcels) name(id int) (disk.Space, string) {
	p.key = strconv.AppendInt(append(p.key[:0], "\x06parcelP"...), int64(uint32(id)*2654435761), 36)
	return disk.Space(id % 1024 * 3), codec.View(p.key)
}

// value is half random and half text, so it compresses to about half.
func (p *parcels) value(size int) []byte {
	v := make([]byte, size)
	copy(v[size/2:], "released at depot-4, and no payment that covers the duty happened before it")
	for i := 0; i+8 <= size/2; i += 8 {
		binary.LittleEndian.PutUint64(v[i:], p.rand.Uint64())
	}
	return v
}

func (p *parcels) event() {
	m := &p.live[p.rand.IntN(len(p.live))]
	space, key := p.name(m.id)
	p.store.Get(space, key)
	m.events++
	value := p.value(30 + 18*m.events)
	p.store.AppendWAL(value)
	p.store.Put(space, key, value)
	if m.events%4 == 0 {
		p.count++
		p.key = binary.BigEndian.AppendUint64(p.key[:0], p.count)
		p.store.Put(space+1, codec.View(p.key), p.value(100))
	}
	if m.events == 12 {
		p.born++
		m.id, m.events = p.born, 0
	}
}

// turn is one turn of a node's loop. It returns the time taken by checkpoints.
func (p *parcels) turn(events int) time.Duration {
	for range events {
		p.event()
	}
	p.store.Flush()
	began := time.Now()
	if p.store.WantsCheckpoint() {
		p.store.Checkpoint()
	}
	spent := time.Since(began)
	if p.store.Backlog() > 8<<20 {
		time.Sleep(time.Millisecond)
	}
	return spent
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkParcels reports all CPU for an event, background work included. Give it -benchtime 6000000x.
func BenchmarkParcels(b *testing.B) {
	p := newParcels(b, Options{}, 48_000)
	before := cpuTime()
	for done := 0; done < b.N; done += 1000 {
		p.turn(1000)
	}
	events, stats := float64(b.N), p.store.Stats()
	b.ReportMetric(float64(cpuTime()-before)/events, "cpu-ns/op")
	b.ReportMetric(float64(stats.ColdReads)/events, "cold-reads/op")
	b.ReportMetric(float64(stats.ColdWrites)/events, "cold-writes/op")
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	b.ReportMetric(float64(m.HeapAlloc)/(1<<20), "heap-MiB")
}

// BenchmarkSyncLatency syncs 20 events at a time, while checkpoints come and go.
func BenchmarkSyncLatency(b *testing.B) {
	var synced atomic.Uint64
	progress := make(chan struct{}, 1)
	p := newParcels(b, Options{Synced: func(at disk.Position) {
		synced.Store(uint64(at))
		select {
		case progress <- struct{}{}:
		default:
		}
	}}, 48_000)
	var waits, pauses []time.Duration
	for b.Loop() {
		pauses = append(pauses, p.turn(20))
		began := time.Now()
		for synced.Load() < uint64(p.store.wal.position) {
			<-progress
		}
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	for name, share := range map[string]float64{"p50": 0.5, "p99": 0.99, "p99.9": 0.999, "max": 1} {
		b.ReportMetric(float64(waits[int(share*float64(len(waits)-1))].Microseconds()), name+"-µs")
	}
	b.ReportMetric(float64(slices.Max(pauses).Microseconds()), "max-pause-µs")
	b.ReportMetric(float64(p.store.Stats().Checkpoints), "checkpoints")
}

func BenchmarkTables(b *testing.B) {
	p := newParcels(b, Options{}, 48_000)
	for range 1500 {
		p.turn(1000)
	}
	p.store.AwaitCheckpoint()
	s, value := p.store, p.value(100)
	live := func() (disk.Space, string) { return p.name(p.live[p.rand.IntN(len(p.live))].id) }
	ten := func(space disk.Space, from string) {
		n := 0
		s.Scan(space, from, func(string, []byte) bool { n++; return n < 10 })
	}
	for _, c := range []struct {
		name string
		op   func()
	}{
		{"name only", func() { live() }},
		{"put", func() { space, key := live(); s.Put(space, key, value) }},
		{"get", func() { s.Get(live()) }},
		{"get absent", func() { s.Get(p.name(p.born + 1 + p.rand.IntN(1e6))) }},
		{"get cold", func() { space, key := p.name(1 + p.rand.IntN(20_000)); s.cold.Get(nil, space, key) }},
		{"scan empty", func() { ten(2, "") }},
		{"scan ten", func() { ten(live()) }},
		{"clear empty", func() { s.Clear(2) }},
	} {
		b.Run(c.name, func(b *testing.B) {
			for b.Loop() {
				c.op()
			}
		})
	}
}
