package cold

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/disk"
)

// countingFS counts what is read from files of rows, and written to them.
type countingFS struct {
	vfs.FS
	reads, read, written atomic.Int64
}

type countedFile struct {
	vfs.File
	fs *countingFS
}

func (fs *countingFS) wrap(name string, f vfs.File) vfs.File {
	if f == nil || !strings.HasSuffix(name, fileSuffix) {
		return f
	}
	return countedFile{f, fs}
}

func (fs *countingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	return fs.wrap(name, f), err
}

func (fs *countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	return fs.wrap(name, f), err
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.fs.reads.Add(1)
	f.fs.read.Add(int64(len(b)))
	return f.File.ReadAt(b, offset)
}

func (f countedFile) Write(b []byte) (int, error) {
	f.fs.written.Add(int64(len(b)))
	return f.File.Write(b)
}

const agedBatches, agedRows = 100, 1000

// aged returns tables in which a space has had many batches, each all over its keys. The rows have the even numbers.
func aged(t *testing.T, space disk.Space, adjust func(*Options)) (*Tables, *countingFS) {
	fs := &countingFS{FS: vfs.NewMem()}
	o := usual(fs, "tables")
	o.fileBytes = 128 << 10
	adjust(&o)
	c := must(Open(o))
	t.Cleanup(func() { check(c.Close()) })
	for i := range agedBatches {
		fill(c, space, 2*i, 2*agedBatches, agedRows)
		c.Settle()
	}
	return c, fs
}

func TestALookupReadsOneSmallBlockAndAnAbsentKeyNone(t *testing.T) {
	const lookups = 10_000
	c, fs := aged(t, 0, func(*Options) {})
	if live, _ := c.Size(); fs.written.Load() > 4*int64(live) {
		t.Errorf("%d bytes were written for %d", fs.written.Load(), live)
	}
	for absent, mostReads := range []int64{lookups * 105 / 100, lookups * 3 / 100} {
		reads, read := fs.reads.Load(), fs.read.Load()
		for i := range lookups {
			if got := c.Get(nil, 0, numbered(14*i+absent)); got == nil != (absent == 1) {
				t.Fatalf("row %d is %q", 14*i+absent, got)
			}
		}
		if reads, read = fs.reads.Load()-reads, fs.read.Load()-read; reads > mostReads || read > reads*4200 {
			t.Errorf("%d lookups took %d reads of %d bytes, and may take %d", lookups, reads, read, mostReads)
		}
	}
}

func TestAnAbsentHashCostsFewReadsEvenIfTheFiltersDoNotFit(t *testing.T) {
	const lookups = 10_000
	c, fs := aged(t, disk.Space(disk.Hashed), func(o *Options) { o.Memory, o.blockBytes = 12<<10, 16<<10 })
	before := fs.reads.Load()
	for i := range lookups {
		c.Get(nil, disk.Space(disk.Hashed), numbered(14*i+1))
	}
	if reads := fs.reads.Load() - before; reads < lookups/2 || reads > 2*lookups+100 {
		t.Errorf("%d lookups took %d reads", lookups, reads)
	}
}

func TestFiltersAndPagesKeepToTheMemory(t *testing.T) {
	const memory = 48 << 10
	c, _ := aged(t, 0, func(o *Options) { o.Memory, o.blockBytes = memory, 256 })
	for i := range agedBatches * agedRows / 7 {
		if c.Get(nil, 0, numbered(14*i)) == nil {
			t.Fatalf("row %d is lost", 14*i)
		}
	}
	c.Settle()
	filters, pages := 0, 0
	for t := range c.current.Load().tables {
		if f := t.filter.Load(); f != nil {
			filters += len(*f)
		}
		pages += int(t.pageBytes.Load())
	}
	if filters == 0 || pages == 0 || filters+pages > memory {
		t.Errorf("filters take %d bytes, and pages %d", filters, pages)
	}
}

func TestAnErasureWritesEachRowOnceAndNoHashedOne(t *testing.T) {
	for family := range disk.Families {
		c, fs := aged(t, disk.Space(family), func(*Options) {})
		most, _ := c.Size()
		before := fs.written.Load()
		must(c.Erase(t.Context()))
		if written := uint64(fs.written.Load() - before); written > most || written > 0 && family == disk.Hashed {
			t.Errorf("an erasure of family %d wrote %d bytes, and may write %d", family, written, most)
		}
	}
}

func TestCopiesOfShardsAreNotRewrittenAndTheirRoomComesBack(t *testing.T) {
	const copies = 40
	fs := &countingFS{FS: vfs.NewMem()}
	o := usual(fs, "tables")
	o.fileBytes = 1 << 20
	c := must(Open(o))
	defer c.Close()
	for i := range disk.Space(copies) {
		fill(c, 0, int(i), copies, 10)
		fill(c, 3+3*i, 0, 1, 5000)
		c.Settle()
	}
	before, _ := c.Size()
	if one := c.SizeOf(3); uint64(fs.written.Load()) > before*11/10 || one < before/(copies+2) || one > before/(copies-2) {
		t.Errorf("%d bytes were written for %d, of which one copy has %d", fs.written.Load(), before, one)
	}
	b := c.Begin()
	for i := range disk.Space(copies) {
		b.Put(3+3*i, numbered(1), []byte("so that the erasure puts many in one file"))
	}
	check(b.Commit())
	must(c.Erase(t.Context()))
	b = c.Begin()
	for i := range disk.Space(copies / 2) {
		b.Clear(3 + 6*i)
	}
	check(b.Commit())
	c.Settle()
	check(c.Close())
	if live, merging := c.Size(); live+merging > before*55/100 {
		t.Errorf("with half of %d bytes cleared, %d and %d are left", before, live, merging)
	}
}

func TestALargeMergeStoresRecurringNamesOnce(t *testing.T) {
	const rows = 30_000
	value := func(row int) []byte {
		return fmt.Appendf(nil, "%d from %x", row, sha256.Sum224(fmt.Append(nil, benchHash(row)%500)))
	}
	fs := vfs.NewMem()
	o := usual(fs, "tables")
	o.fileBytes = 256 << 10
	c := must(Open(o))
	for half := range 2 {
		b := c.Begin()
		for row := half; row < rows; row += 2 {
			b.Put(0, numbered(row), value(row))
		}
		check(b.Commit())
	}
	before, _ := c.Size()
	must(c.Erase(t.Context()))
	check(c.Close())
	c = must(Open(usual(fs, "tables")))
	defer c.Close()
	if after, _ := c.Size(); after > before/2 {
		t.Errorf("%d bytes have become %d", before, after)
	}
	for row := 0; row < rows; row += 7 {
		if got := c.Get(nil, 0, numbered(row)); !bytes.Equal(got, value(row)) {
			t.Fatalf("row %d is %q", row, got)
		}
	}
}
