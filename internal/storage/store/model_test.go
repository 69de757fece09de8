package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

var testSpaces = []disk.Space{0, 1, 7, 65535, disk.FirstWideSpace + 70001}

// change is one write to the tables, and the WAL record that stands for it.
type change struct {
	serial int
	clear  bool
	space  disk.Space
	key    string
	value  []byte // empty deletes
}

func randomKey(r *rand.Rand) string {
	n := r.IntN(120)
	if n == 0 {
		return ""
	}
	return fmt.Sprint(n, strings.Repeat("\x00", n%3), strings.Repeat("k", n%5*8))
}

func randomChange(r *rand.Rand, serial int) change {
	c := change{serial: serial, space: testSpaces[r.IntN(len(testSpaces))], key: randomKey(r)}
	switch n := r.IntN(200); {
	case n == 0:
		c.clear = true
	case n == 1:
		c.value = bytes.Repeat([]byte{byte(serial)}, 1+r.IntN(50_000))
	case n > 40:
		c.value = fmt.Appendf(nil, "%*s%d", r.IntN(60), "", serial)
	}
	return c
}

func (c change) encode() []byte {
	return append(codec.Bytes(codec.Uint(codec.Bool(codec.Uint(nil, c.serial), c.clear), c.space), c.key), c.value...)
}

func decodeChange(record []byte) change {
	r := codec.NewReader(record)
	return change{int(r.Uint()), r.Bool(), disk.Space(r.Uint()), r.Text(), r.Rest()}
}

// serialSpace holds the serial of the last change, so a test can tell what a crash kept.
const serialSpace = 9

func (c change) applyTo(s *Store) {
	switch {
	case c.clear:
		s.Clear(c.space)
	case len(c.value) == 0:
		s.Delete(c.space, c.key)
	case slices.Contains(blindSpaces, c.space):
		s.Put(c.space, c.key, c.value)
	default:
		old, keep := s.Get(c.space, c.key), 0
		for keep < min(len(old), len(c.value)-1) && old[keep] == c.value[keep] {
			keep++
		}
		if c.serial%3 == 0 {
			s.Retire(c.space, c.key, keep, c.value[keep:])
		} else {
			s.Splice(c.space, c.key, keep, c.value[keep:])
		}
	}
	s.Put(serialSpace, "", codec.Uint(nil, c.serial))
}

func lastSerial(s *Store) int {
	r := codec.NewReader(s.Get(serialSpace, ""))
	return int(r.Uint())
}

// model is what the tables should hold.
type model map[disk.Space]map[string][]byte

func modelOf(history []change) model {
	m := model{}
	for _, c := range history {
		m.apply(c)
	}
	return m
}

func (m model) apply(c change) {
	if c.clear || m[c.space] == nil {
		m[c.space] = map[string][]byte{}
	}
	if delete(m[c.space], c.key); len(c.value) > 0 {
		m[c.space][c.key] = c.value
	}
}

func (m model) checkScan(t *testing.T, s *Store, space disk.Space, from string, limit int) {
	t.Helper()
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(m[space])), func(key string) bool { return key < from })
	want = want[:min(limit, len(want))]
	var got []string
	s.Scan(space, from, func(key string, value []byte) bool {
		if !bytes.Equal(value, m[space][key]) || !bytes.Equal(value, s.Get(space, key)) {
			t.Fatalf("space %d, key %q: Scan gave %.20q, Get %.20q, want %.20q", space, key, value, s.Get(space, key), m[space][key])
		}
		got = append(got, strings.Clone(key))
		return len(got) < limit
	})
	if !slices.Equal(got, want) {
		t.Fatalf("space %d from %q: keys %q, want %q", space, from, got, want)
	}
	for got = nil; len(got) < limit; {
		keys := s.FetchKeys(space, from, min(limit-len(got), 7))
		for ; !keys.Done; runtime.Gosched() {
			s.Fetched()
		}
		if got, from = append(got, keys.Found...), keys.Next; from == "" {
			break
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("space %d: fetched the keys %q, want %q", space, got, want)
	}
}

func (m model) check(t *testing.T, s *Store) {
	t.Helper()
	for _, space := range testSpaces {
		m.checkScan(t, s, space, "", 1<<30)
	}
}

// tiny makes a store spill, checkpoint and reuse segments all the time.
func tiny(fs vfs.FS) Options {
	return Options{fs: fs, segmentBytes: 32 << 10, CacheBytes: 16 << 10, WALBytes: 64 << 10, FamilyOf: anyFamily}
}

// reopen opens a store and replays its changes, which must follow on from its checkpoint.
func reopen(dir string, o Options) (*Store, error) {
	s, err := Open(dir, o)
	if err != nil {
		return nil, err
	}
	err = s.Replay(func(record []byte) error {
		c := decodeChange(record)
		if last := lastSerial(s); c.serial != last+1 {
			return fmt.Errorf("change %d was replayed after %d", c.serial, last)
		}
		c.applyTo(s)
		return nil
	})
	if err != nil {
		_ = s.Close()
		return nil, err
	}
	return s, nil
}

// workload makes random changes to a store, and checks reads against a model.
type workload struct {
	*testing.T
	rand    *rand.Rand
	store   *Store
	history []change
	model   model
	synced  atomic.Int64 // the serial of the last change reported as synced
}

func newWorkload(t *testing.T, seed uint64) *workload {
	return &workload{T: t, rand: rand.New(rand.NewPCG(seed, 0))}
}

// open checks that the store holds all that was synced, and goes on from what it holds.
func (w *workload) open(dir string, o Options) {
	w.Helper()
	var base int64
	o.Synced = func(p disk.Position) { w.synced.Store(base + int64(p)) }
	s, err := reopen(dir, o)
	if err != nil {
		w.Fatal(err)
	}
	base = int64(lastSerial(s))
	if base < w.synced.Load() {
		w.Fatalf("%d changes were synced, but only %d survived", w.synced.Load(), base)
	}
	w.synced.Store(base)
	s.EraseEvery(time.Duration(w.rand.IntN(2))) // never, or as often as it can
	w.store, w.history = s, w.history[:base]
	w.model = modelOf(w.history)
	w.model.check(w.T, s)
}

func (w *workload) write() {
	w.apply(randomChange(w.rand, len(w.history)+1))
}

func (w *workload) apply(c change) {
	record := c.encode()
	w.store.AppendWAL(record)
	c.applyTo(w.store)
	w.history = append(w.history, c)
	w.model.apply(c)
	if w.rand.IntN(4) == 0 {
		w.flush()
	}
	if w.rand.IntN(8) == 0 && w.store.WantsCheckpoint() || w.rand.IntN(300) == 0 {
		w.store.Checkpoint()
	}
	if w.rand.IntN(60) == 0 {
		w.store.AwaitCheckpoint()
	}
}

// flush now and then syncs on a borrowed goroutine, which races with the WAL's own, and with Close.
func (w *workload) flush() {
	if s := w.store; len(w.history)%3 != 0 {
		s.Flush()
	} else if s.Gather() {
		go s.Sync(s.opts.Synced)
	}
}

func (w *workload) run(steps int) {
	w.Helper()
	for range steps {
		w.store.Fetch(testSpaces[w.rand.IntN(len(testSpaces))], randomKey(w.rand))
		w.write()
		space, key := testSpaces[w.rand.IntN(len(testSpaces))], randomKey(w.rand)
		if got, want := w.store.Get(space, key), w.model[space][key]; !bytes.Equal(got, want) || (got == nil) != (want == nil) {
			w.Fatalf("Get(%d, %q) = %.20q, want %.20q", space, key, got, want)
		}
		if w.rand.IntN(10) == 0 {
			w.model.checkScan(w.T, w.store, space, key, 1+w.rand.IntN(30))
		}
	}
}

func (w *workload) close() {
	w.Helper()
	if err := w.store.Close(); err != nil {
		w.Fatal(err)
	}
	if int(w.synced.Load()) != len(w.history) {
		w.Fatalf("Close synced %d of %d changes", w.synced.Load(), len(w.history))
	}
}

func (w *workload) checkBytes() {
	w.Helper()
	w.store.AwaitCheckpoint()
	for w.store.busy {
		w.store.tidy()
	}
	c, counted := w.store.cache, 0
	for id := range c.inUse.all() {
		counted += c.size(id)
	}
	for i := range c.tables {
		u := &c.tables[i].unfiled
		counted += blockBytes * (len(u.full) + min(int(u.open.length), 1))
	}
	if counted != c.bytes {
		w.Fatalf("the cache holds %d bytes, but believes %d", counted, c.bytes)
	}
}

func TestTablesMatchAModel(t *testing.T) {
	t.Parallel()
	const seeds uint64 = max(1, 8/thinning)
	for seed := range seeds {
		w, o, dir := newWorkload(t, seed), tiny(vfs.NewMem()), "data"
		if seed == 0 {
			o.fs, dir = vfs.Default, t.TempDir()
		}
		o.CacheBytes <<= seed % 4
		for range 3 {
			w.open(dir, o)
			w.run(3000)
			if stats := w.store.Stats(); seed%4 == 0 && stats.ColdWrites == 0 || stats.Checkpoints < 2 {
				t.Fatalf("the test never reached the cold tables: %+v", stats)
			}
			w.checkBytes()
			w.close()
		}
	}
}

func anyFamily(space disk.Space) disk.Family { return disk.Family(space % disk.Space(disk.Families)) }
