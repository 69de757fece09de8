package cold

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"math/bits"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

var (
	benchRows   = flag.Int("rows", 12_000_000, "how many rows the benchmarks store first")
	benchBlock  = flag.Int("block", 0, "the bytes of a block, in place of the usual")
	benchMemory = flag.Int("memory", 16, "MiB for indexes and filters")
)

// benchRow returns a row with a random name, like a sleeping monitor or like a tombstone.
func benchRow(family disk.Family, n int, name, value []byte) (disk.Space, []byte, []byte) {
	hash := benchHash(n)
	space, _ := bits.Mul64(hash, 600)
	name = binary.BigEndian.AppendUint64(name[:0], hash*600)
	value = codec.Uint(value[:0], 3_000_000+n>>24*162_000)
	if family == disk.Named {
		name = hex.AppendEncode(append(name, "\x06parcel"...), name)[8:]
		value = strconv.AppendInt(append(value, "\x02\x01depot-"...), int64(n%400), 10)
		value = codec.Uint(codec.Fixed64(append(codec.Fixed64(value, hash*3), "what every such monitor has alike"...), hash*5), n)
	}
	return disk.Space(space)*disk.Space(disk.Families) + disk.Space(family), name, value
}

func benchHash(n int) uint64 {
	return hashKey(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(n)))
}

// BenchmarkLookups fills one family with batches like those of checkpoints, and then looks for keys at random.
func BenchmarkLookups(b *testing.B) {
	for family, label := range []string{"monitors", "tombstones"} {
		b.Run(label, func(b *testing.B) { benchLookups(b, disk.Family(family)) })
	}
}

func benchLookups(b *testing.B, family disk.Family) {
	const perBatch = 40_000
	fs := &countingFS{FS: vfs.Default}
	o := usual(fs, filepath.Join(b.TempDir(), "tables"))
	o.Memory, o.blockBytes = *benchMemory<<20, *benchBlock
	c, name, value := must(Open(o)), make([]byte, 64), make([]byte, 128)
	order := make([][2]uint64, perBatch)
	for first := 0; first < *benchRows; first += perBatch {
		for i := range order {
			order[i] = [2]uint64{benchHash(first + i), uint64(first + i)}
		}
		slices.SortFunc(order, func(a, b [2]uint64) int { return cmp.Compare(a[0], b[0]) })
		batch := c.Begin()
		for _, row := range order {
			space, name, value := benchRow(family, int(row[1]), name, value)
			batch.Put(space, codec.View(name), value)
		}
		check(batch.Commit())
	}
	c.Settle()
	check(c.Close())
	began := time.Now()
	o.Fresh = false
	c = must(Open(o))
	defer c.Close()
	check(c.Limits(func(disk.Space, string) {}))
	live, _ := c.Size()
	b.Logf("%.1f bytes a row, written %.1f times; opened in %v", float64(live)/float64(*benchRows), float64(fs.written.Load())/float64(live), time.Since(began))
	c.Settle()
	for reads := int64(0); reads != fs.reads.Load(); time.Sleep(time.Second) { // until all is verified
		reads = fs.reads.Load()
	}
	for absent, label := range []string{"present", "absent"} {
		b.Run(label, func(b *testing.B) {
			b.ReportAllocs()
			reads, read := fs.reads.Load(), fs.read.Load()
			for b.Loop() {
				space, name, _ := benchRow(family, rand.IntN(*benchRows)+absent<<40, name, value)
				if found := c.MayHave(space, codec.View(name)) && c.Get(value, space, codec.View(name)) != nil; found != (absent == 0) {
					b.Fatalf("%q is found: %v", name, found)
				}
			}
			b.ReportMetric(float64(fs.reads.Load()-reads)/float64(b.N), "reads/op")
			b.ReportMetric(float64(fs.read.Load()-read)/float64(b.N), "read-B/op")
		})
	}
}
