package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// beforeWrites calls hook before each operation that changes fs. An error fails the operation.
func beforeWrites(fs vfs.FS, hook func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
			return nil
		}
		return hook()
	}))
}

// linkAlone keeps Link from running beside CrashClone, with which it can deadlock.
type linkAlone struct {
	vfs.FS
	cloning *sync.Mutex
}

func (fs linkAlone) Link(from, to string) error {
	fs.cloning.Lock()
	defer fs.cloning.Unlock()
	return fs.FS.Link(from, to)
}

// Each round cuts the power before every write and sync, from the store's
// creation or recovery on, and checks each disk so left. The next round goes on from one of them.
func TestPowerLossAtEveryPoint(t *testing.T) {
	t.Parallel()
	type crash struct {
		fs     *vfs.MemFS
		synced int64
	}
	seed := rand.Uint64()
	t.Log("seed", seed)
	w, fs := newWorkload(t, seed), vfs.NewCrashableMem()
	for range 4 {
		var mu sync.Mutex
		var crashes []crash
		luck := rand.New(rand.NewPCG(w.rand.Uint64(), 0))
		w.open("a/data", tiny(beforeWrites(linkAlone{fs, &mu}, func() error {
			mu.Lock()
			defer mu.Unlock()
			if luck.IntN(thinning) > 0 && len(crashes) > 1 {
				return nil
			}
			synced := w.synced.Load()
			crashes = append(crashes, crash{fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: luck.IntN(3) * 50, RNG: luck}), synced})
			return nil
		})))
		w.run(700)
		w.close()

		next := crashes[len(crashes)/2+luck.IntN(len(crashes)/2)]
		fs = next.fs.CrashClone(vfs.CrashCloneCfg{})
		w.synced.Store(next.synced)
		for _, c := range crashes {
			after := newWorkload(t, 0)
			after.history = slices.Clip(w.history)
			after.synced.Store(c.synced)
			after.open("a/data", tiny(c.fs))
			after.close()
		}
		t.Logf("checked %d crashes", len(crashes))
	}
}

func TestFullDiskFailsOnceAndLosesNothingSynced(t *testing.T) {
	for seed := range uint64(40 / thinning) {
		w, fs := newWorkload(t, seed), vfs.NewCrashableMem()
		var left, failures atomic.Int64
		left.Store(1 << 30)
		failed := make(chan error, 2)
		o := tiny(beforeWrites(fs, func() error {
			if left.Add(-1) == 0 { // only once: a disk that recovers must not be trusted again
				return syscall.ENOSPC
			}
			return nil
		}))
		o.Failed = func(err error) { failures.Add(1); failed <- err }
		w.open("data", o)
		for w.store.health.err() == nil {
			if left.Load() < -100 || len(w.history) == 0 { // some errors do no harm
				left.Store(int64(1 + seed*3))
			}
			w.write()
		}
		written := len(w.history)
		for range 100 {
			w.write()
		}
		if err := w.store.Close(); err == nil || !errors.Is(err, <-failed) || failures.Load() != 1 {
			t.Fatalf("Close: %v, after %d failures", err, failures.Load())
		}
		if int(w.synced.Load()) > written {
			t.Fatalf("change %d was reported as synced after the failure", w.synced.Load())
		}
		w.open("data", tiny(fs.CrashClone(vfs.CrashCloneCfg{})))
		w.close()
	}
}

func TestLargeRecordSpansSegments(t *testing.T) {
	t.Parallel()
	dir, big := t.TempDir(), make([]byte, 64<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(big)
	var want [][]byte
	for range 2 {
		s, err := Open(dir, Options{})
		if err != nil {
			t.Fatal(err)
		}
		var got [][]byte
		if err := s.Replay(func(record []byte) error { got = append(got, record); return nil }); err != nil {
			t.Fatal(err)
		}
		if !slices.EqualFunc(got, want, bytes.Equal) {
			t.Fatalf("replayed %d records, which differ", len(got))
		}
		if want == nil {
			want = [][]byte{[]byte("first"), big, {}, []byte("last")}
			for _, record := range want {
				s.AppendWAL(record)
			}
		}
		if err := s.Close(); err != nil || s.Backlog() != 0 {
			t.Fatalf("Close: %v, with a backlog of %d", err, s.Backlog())
		}
	}
}

func TestRecordCutShortByACrashIsDroppedForGood(t *testing.T) {
	w, fs := newWorkload(t, 0), vfs.NewCrashableMem()
	w.open("data", tiny(fs))
	w.store.AppendWAL(change{serial: 1, value: make([]byte, 100_000)}.encode())
	w.history = make([]change, 1)
	w.close()
	for number := int64(1); number <= w.store.wal.segments.last; number++ { // as if only its first frame had landed
		f := must(openBlockFile(w.store.dir.sub(walName), segmentName(number)))
		if err := errors.Join(f.WriteBlocks(make([]byte, w.store.opts.segmentBytes), 0), f.Close()); err != nil {
			t.Fatal(err)
		}
	}
	w.synced.Store(0)
	for range 2 {
		w.open("data", tiny(fs))
		w.history = append(w.history, change{serial: len(w.history) + 1, key: "k", value: []byte("after")})
		w.store.AppendWAL(w.history[len(w.history)-1].encode())
		w.close()
	}
}
