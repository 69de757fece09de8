package cold

import (
	"context"
	"time"

	"rove.example/rove/internal/base/disk"
)

const (
	// An erasure is planned to write so many bytes of rows in a second of work, which a slow processor does.
	erasedPerSecond = 30 << 20
	// Its rests leave it between a quarter and a sixteenth of a processor.
	leastErasureRests, mostErasureRests = 3, 15
)

// SpreadErasures lets each take about so long, and so disturb the node's work less. Any goroutine may call it.
func (c *Tables) SpreadErasures(over time.Duration) { c.erasureTime.Store(int64(over)) }

func (c *Tables) erasureRests() int {
	work := time.Duration(float64(weigh(c.current.Load().runs))/erasedPerSecond*float64(time.Second)) + 1
	return int(min(max(time.Duration(c.erasureTime.Load())/work-1, leastErasureRests), mostErasureRests))
}

// Erase rids the files of the rows that were deleted or replaced before the call, unless the disk has no room for that.
// It writes each row once, in place of the merges that are running, and leaves disk.Hashed tables alone.
// It returns how much of its time it has rested. Calls must not overlap.
func (c *Tables) Erase(ctx context.Context) (rested time.Duration, err error) {
	for _, family := range []disk.Family{disk.Named, disk.Ordered, disk.Passing} {
		m := c.mergeAll(family)
		stop := context.AfterFunc(ctx, m.cancel)
		<-m.done
		stop()
		if rested += m.work.Rested; m.err != nil {
			return rested, m.err
		}
	}
	return rested, nil
}

func (c *Tables) mergeAll(family disk.Family) *merge {
	c.editing.Lock()
	c.withheld[family] = true
	c.editing.Unlock()
	c.awaitMerges(func(m *merge) bool {
		if m.family == family {
			m.cancel()
		}
		return m.family == family
	})
	c.editing.Lock()
	defer c.editing.Unlock()
	c.withheld[family] = false
	runs, _ := c.current.Load().runsOf(family)
	return c.beginMerge(family, runs, c.erasureRests())
}
