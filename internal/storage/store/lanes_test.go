package store

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

// Table 0 is shared, and each of the others belongs to one lane.
func TestRowsOutliveAnyChangeOfLanes(t *testing.T) {
	const spaces, keys = 7, 60
	fs, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	var model [spaces][keys]string
	for life, lanes := range []int{3, 1, 5, 2, 8, 4} {
		o := tiny(fs)
		o.CacheBytes, o.Lanes = 16<<10, lanes
		o.LaneOf = func(space disk.Space, key string) int {
			if space == 0 {
				return int(key[0]) % lanes
			}
			return int(space) % lanes
		}
		s, err := reopen("data", o)
		if err != nil {
			t.Fatal(err)
		}
		use := func(number int, seed uint64) {
			lane, random := s.Lanes()[number], rand.New(rand.NewPCG(seed, 0))
			for row := range spaces * keys {
				space, key, want := disk.Space(row/keys), string(rune('A'+row%keys)), &model[row/keys][row%keys]
				if o.LaneOf(space, key) != number {
					continue
				}
				if got := lane.Get(space, key); string(got) != *want {
					t.Errorf("in life %d, row %d of table %d is %q, not %q", life, row%keys, space, got, *want)
				}
				if n := random.IntN(8); n < 3 {
					*want = fmt.Sprint(random.Uint64())[:5*n]
					lane.Put(space, key, []byte(*want))
				}
			}
		}
		for range 10 {
			var turns sync.WaitGroup
			for number := range lanes {
				seed := random.Uint64()
				turns.Go(func() { use(number, seed) })
			}
			s.AppendWAL([]byte("a record"))
			turns.Wait()
			s.AwaitCheckpoint()
			s.Checkpoint()
		}
		if s.Stats().ColdWrites == 0 {
			t.Error("no row has left a cache")
		}
		if err := s.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
