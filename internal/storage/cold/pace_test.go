package cold

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/storage/pace"
)

// spend leaves a budget no spare time for days.
func spend(b *pace.Budget) {
	ended, end := context.WithCancel(context.Background())
	end()
	b.Adjust(disk.Behind)
	work := b.Begin()
	work.Prepay(ended, time.Hour, pace.Never)
}

// The events never leave any time. Merges must still keep up with them, and evenly, or their debt would fall due at the worst moment.
func TestMergesKeepThePaceOfNewRowsInABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches, keys = 200, 300_000
		rows, every := 4000+rand.IntN(4000), time.Duration(200+rand.IntN(800))*time.Millisecond
		var writes atomic.Int64
		o := usual(hooked(vfs.NewMem(), func(op errorfs.Op) error {
			if isRowWrite(op) {
				writes.Add(1)
			}
			return nil
		}), "tables")
		spend(o.Budget)
		c := must(Open(o))
		defer c.Close()
		var mostRuns int
		var mostWrites int64
		for i := range batches {
			before := writes.Load()
			fill(c, 0, i%(keys/rows), keys/rows, rows)
			time.Sleep(every)
			mostRuns, mostWrites = max(mostRuns, len(c.current.Load().runs)), max(mostWrites, writes.Load()-before)
		}
		if usual := writes.Load() / batches; mostRuns > laggingRuns*3/4 || mostWrites > 3*(usual+1) {
			t.Errorf("with %d rows every %v there were up to %d runs, and %d writes for a batch in place of %d", rows, every, mostRuns, mostWrites, usual)
		}
	})
}

func TestAMergeRestsUnlessTheNodeIsIdleOrThereAreTooManyRuns(t *testing.T) {
	for _, c := range []struct {
		strain         disk.Strain
		lagging, rests bool
	}{{disk.Idle, false, false}, {disk.Busy, false, true}, {disk.Behind, true, false}} {
		o := usual(vfs.NewMem(), "tables")
		tables := must(Open(o))
		fill(tables, 0, 0, 1, 20_000)
		o.Budget.Adjust(c.strain)
		tables.lagging.Store(c.lagging)
		m := tables.mergeAll(disk.Named)
		if <-m.done; m.work.Rested > 0 != c.rests {
			t.Errorf("%+v: the merge rested for %v", c, m.work.Rested)
		}
		check(tables.Close())
	}
}

func TestAnErasureEndsThoughEventsLeaveNoTime(t *testing.T) {
	o := usual(vfs.NewMem(), "tables")
	spend(o.Budget)
	c := must(Open(o))
	defer c.Close()
	fill(c, 0, 0, 1, 20_000)
	if rested := must(c.Erase(t.Context())); rested == 0 {
		t.Error("it never rested")
	}
}

func TestPassingRowsMakeNoOthersBeRewrittenAndGoWhenCleared(t *testing.T) {
	const passing = 1
	o := usual(vfs.NewMem(), "tables")
	o.FamilyOf = func(space disk.Space) disk.Family { return disk.Family(space) * disk.Passing }
	c := must(Open(o))
	fill(c, 0, 0, 1, 1000)
	kept := c.current.Load().runs[0].tables[0].name()
	for i := range 20 {
		fill(c, passing, i, 20, 1000)
	}
	c.Settle()
	check(c.Close())
	o.Fresh = false
	c = must(Open(o))
	defer c.Close()
	if c.Get(nil, passing, numbered(7)) == nil {
		t.Error("a passing row is gone after a restart")
	}
	b := c.Begin()
	b.Clear(passing)
	check(b.Commit())
	if runs := c.current.Load().runs; len(runs) != 1 || runs[0].tables[0].name() != kept {
		t.Errorf("%d runs are left, and the first has %s in place of %s", len(runs), runs[0].tables[0].name(), kept)
	}
}

func TestOnlyRunsThatWillLastAreCompressedHard(t *testing.T) {
	sizeAt := func(every time.Duration) (live uint64) {
		synctest.Test(t, func(*testing.T) {
			const batches, rows = 200, 20_000
			o := usual(vfs.NewMem(), "tables")
			o.fileBytes = 256 << 10
			c := must(Open(o))
			defer c.Close()
			for i := range batches {
				b := c.Begin()
				for row := i; row < rows; row += batches {
					b.Put(0, numbered(row), fmt.Appendf(nil, "%x", sha256.Sum224(fmt.Append(nil, benchHash(row)%500))))
				}
				check(b.Commit())
				time.Sleep(every)
			}
			c.Settle()
			live, _ = c.Size()
		})
		return live
	}
	if brief, lasting := sizeAt(time.Millisecond), sizeAt(time.Minute); lasting > brief*2/3 {
		t.Errorf("rows that came slowly take %d bytes, and those of a flood %d", lasting, brief)
	}
}
