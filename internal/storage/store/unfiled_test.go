package store

import (
	"bytes"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

// blindSpaces are written without a look at the old value.
var blindSpaces = []disk.Space{20, 21, 22}

// lookAt checks one of the ways to read a table, each of which must file it.
func (w *workload) lookAt(space disk.Space) {
	w.Helper()
	key := w.history[len(w.history)-1-w.rand.IntN(min(len(w.history), 50))].key
	switch want := w.model[space][key]; w.rand.IntN(5) {
	case 0:
		w.store.Fetch(space, key)
	case 1:
		w.model.checkScan(w.T, w.store, space, "", 1<<30)
	case 2:
		older, rows := w.store.cold.Snapshot(), 0
		defer older.Close()
		err := w.store.freezeTable(space, older).read(func(key string, value []byte) bool {
			rows++
			return bytes.Equal(value, w.model[space][key])
		})
		if err != nil || rows != len(w.model[space]) {
			w.Fatalf("an export of table %d has %d good rows of %d: %v", space, rows, len(w.model[space]), err)
		}
	case 3:
		w.store.Splice(space, key, len(want), nil)
	default:
		if got := w.store.Get(space, key); !bytes.Equal(got, want) {
			w.Fatalf("Get(%d, %q) = %.20q, want %.20q", space, key, got, want)
		}
	}
}

func TestUnfiledWritesMatchAModel(t *testing.T) {
	t.Parallel()
	var writes, unfiled, metCheckpoint int
	const seeds uint64 = max(2, 12/thinning)
	for seed := range seeds {
		w, fs := newWorkload(t, seed), vfs.NewCrashableMem()
		for range 3 {
			o := tiny(fs)
			o.CacheBytes <<= seed % 2
			w.open("data", o)
			for _, space := range blindSpaces {
				w.model.checkScan(t, w.store, space, "", 1<<30)
			}
			for range 6000 {
				c := randomChange(w.rand, len(w.history)+1)
				c.space, c.clear = blindSpaces[w.rand.IntN(len(blindSpaces))], c.clear && c.serial%3 == 0
				if c.serial%16 != 0 { // a table with many rewrites would stay filed
					c.key += strconv.Itoa(c.serial % 500)
				}
				w.apply(c)
				u := &w.store.cache.table(c.space).unfiled
				if writes++; !u.empty() {
					unfiled++
				}
				if w.rand.IntN(400) == 0 || u.frozen > 0 && w.rand.IntN(100) == 0 {
					metCheckpoint += min(int(u.frozen), 1)
					w.lookAt(c.space)
				}
			}
			synced := w.synced.Load()
			fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 1))})
			w.checkBytes()
			w.close()
			w.synced.Store(synced)
		}
	}
	if 10*unfiled < writes || metCheckpoint == 0 {
		t.Errorf("only %d of %d writes were unfiled, and %d reads met a checkpoint", unfiled, writes, metCheckpoint)
	}
}

func TestOnlyRowsThatPassThroughGoUnfiled(t *testing.T) {
	s := must(reopen("data", Options{fs: vfs.NewMem(), segmentBytes: 256 << 10, CacheBytes: 1 << 20}))
	defer s.Close()
	value, next := noise(100), 0
	for _, c := range []struct {
		keys          int
		read, unfiled bool
	}{{1 << 30, false, true}, {4000, false, false}, {1 << 30, false, true}, {1 << 30, true, false}} {
		for range 9 {
			checkpointNow(s)
			if c.read {
				s.Get(0, "0")
			}
			for range 5000 {
				next++
				s.Put(0, strconv.Itoa(next%c.keys), value)
			}
		}
		if unfiled := !s.cache.table(0).unfiled.empty(); unfiled != c.unfiled || !c.unfiled && s.last.hotBytes == 0 {
			t.Errorf("%+v: unfiled is %v, and the hot file has %d bytes", c, unfiled, s.last.hotBytes)
		}
	}
}
