package store

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

var tombstones = flag.Int("tombstones", 30_000_000, "how many keys BenchmarkAbsentTombstone stores first")

func randomTombstone(r *rand.Rand, key *[8]byte) (disk.Space, string) {
	binary.BigEndian.PutUint64(key[:], r.Uint64())
	return disk.Space(r.IntN(600)), codec.View(key[:])
}

// bury stores so many keys of eight random bytes, with values like those of a replica's tombstones, and moves them to the cold tables.
func bury(s *Store, count int) {
	r, key := rand.New(rand.NewPCG(1, 1)), new([8]byte)
	for n := range count {
		space, name := randomTombstone(r, key)
		s.Retire(space, name, 0, codec.Bool(codec.Uint(nil, 3_000_000+n*16/count*162_000), false))
		if n%1000 == 0 && s.WantsCheckpoint() || n == count-1 {
			s.Checkpoint()
			s.AwaitCheckpoint()
		}
	}
	s.cold.Settle()
}

func TestFilterGrowsWithItsKeys(t *testing.T) {
	t.Parallel()
	const keys, probes = 3 << 19 / thinning, 10_000
	s := must(reopen("data", Options{fs: vfs.NewMem(), segmentBytes: 256 << 10, CacheBytes: 15 << 20 / thinning}))
	defer s.Close()
	bury(s, keys)
	stored, absent, key := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, 2)), new([8]byte)
	before := s.Stats().ColdReads
	for range probes {
		s.Get(randomTombstone(absent, key))
	}
	if reads := s.Stats().ColdReads - before; reads > probes/25 {
		t.Errorf("%d of %d absent keys took a read", reads, probes)
	}
	for range probes {
		if s.Get(randomTombstone(stored, key)) == nil {
			t.Fatal("a key is lost")
		}
	}
}

// BenchmarkAbsentTombstone reports what a birth's read costs on an aged store, and the bytes of a tombstone. Give it -benchtime 20000x.
func BenchmarkAbsentTombstone(b *testing.B) {
	s := must(reopen(b.TempDir(), Options{FamilyOf: func(disk.Space) disk.Family { return disk.Hashed }}))
	defer s.Close()
	bury(s, *tombstones)
	r, key := rand.New(rand.NewPCG(2, 2)), new([8]byte)
	var took []time.Duration
	before := s.Stats().ColdReads
	for b.Loop() {
		began := time.Now()
		s.Get(randomTombstone(r, key))
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)*99/100]), "p99-ns")
	b.ReportMetric(float64(s.Stats().ColdReads-before)/float64(len(took)), "reads/op")
	b.ReportMetric(float64(s.TableBytes())/float64(*tombstones), "disk-B/key")
}
