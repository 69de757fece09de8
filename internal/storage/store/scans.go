package store

import (
	"bytes"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
)

// Opening a scan reads a block in each of Pebble's levels, which costs as much as several hundred steps. So the
// iterators of the last maxPaused scans that stopped early stay open. They keep deleted files, hence pausedFor.
const maxPaused, pausedFor = 6, time.Second

// pausedScans belongs to the store's caller. Its iterators lack what was ingested since they were opened,
// so they must be closed before the cache lets go of that.
type pausedScans struct {
	paused []pausedScan
	since  time.Time
}

type pausedScan struct {
	space disk.Space
	it    *pebble.Iterator
}

func (c *coldTables) scan(space disk.Space, from string, visit func(key string, value []byte) bool) {
	if c.health.err() != nil {
		return
	}
	c.reads.Add(1)
	it, err := c.iterator(space)
	if err != nil {
		c.check(err)
		return
	}
	if first := appendColdKey(nil, int(space), from); !it.Valid() || !bytes.Equal(it.Key(), first) {
		it.SeekGE(first)
	}
	for ; it.Valid(); it.Next() {
		value, err := it.ValueAndErr()
		if err != nil {
			break
		}
		if !visit(codec.View(it.Key()[prefixBytes:]), value) {
			c.pause(space, it, len(value))
			return
		}
	}
	c.closeScan(it)
}

// iterator returns a paused one of the space, or else a new one.
func (c *coldTables) iterator(space disk.Space) (*pebble.Iterator, error) {
	if i := slices.IndexFunc(c.paused, func(p pausedScan) bool { return p.space == space }); i >= 0 {
		it := c.paused[i].it
		c.paused = slices.Delete(c.paused, i, i+1)
		return it, nil
	}
	prefix := appendColdKey(nil, int(space), "")
	return c.db.NewIter(&pebble.IterOptions{
		LowerBound:      prefix,
		UpperBound:      appendColdKey(nil, int(space)+1, ""),
		PointKeyFilters: []pebble.BlockPropertyFilter{blocksWith(prefix), nil}[:1], // Pebble wants room for one more
	})
}

// pause keeps an iterator, unless it stands at a large value, whose memory it would hold.
func (c *coldTables) pause(space disk.Space, it *pebble.Iterator, valueBytes int) {
	if valueBytes > blockBytes {
		c.closeScan(it)
		return
	}
	switch len(c.paused) {
	case 0:
		c.since = time.Now()
	case maxPaused:
		c.closeScan(c.paused[0].it)
		c.paused = slices.Delete(c.paused, 0, 1)
	}
	c.paused = append(c.paused, pausedScan{space, it})
}

func (c *coldTables) closeOldScans() {
	if len(c.paused) > 0 && time.Since(c.since) >= pausedFor {
		c.closeScans()
	}
}

func (c *coldTables) closeScans() {
	for _, p := range c.paused {
		c.check(c.health.guard(p.it.Close))
	}
	c.paused = nil
}

// closeScan may need Pebble's lock, which Pebble keeps if it gives up.
func (c *coldTables) closeScan(it *pebble.Iterator) {
	if c.health.err() == nil {
		c.check(it.Close())
	} else {
		c.check(c.health.guard(it.Close))
	}
}
