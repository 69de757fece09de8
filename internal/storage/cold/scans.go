package cold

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

// Scanner scans for one goroutine. It may miss what was committed since its last Refresh, or since it was made.
type Scanner struct {
	tables *Tables
	paused []pausedScan
	since  time.Time
}

type pausedScan struct {
	space disk.Space
	it    *pebble.Iterator
}

// NewScanner returns a scanner, whose last call must be Refresh.
func (c *Tables) NewScanner() *Scanner { return &Scanner{tables: c} }

// Scan visits a space's rows from a key on, until visit returns false. Key and value are valid only during the call.
func (c *Scanner) Scan(space disk.Space, from string, visit func(key string, value []byte) bool) {
	if c.tables.health.err() != nil {
		return
	}
	c.tables.reads.Add(1)
	it, err := c.iterator(space)
	if err != nil {
		c.tables.check(err)
		return
	}
	if first := appendKey(nil, int(space), from); !it.Valid() || !bytes.Equal(it.Key(), first) {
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
	c.tables.closeScan(it)
}

// iterator returns a paused one of the space, or else a new one.
func (c *Scanner) iterator(space disk.Space) (*pebble.Iterator, error) {
	if i := slices.IndexFunc(c.paused, func(p pausedScan) bool { return p.space == space }); i >= 0 {
		it := c.paused[i].it
		c.paused = slices.Delete(c.paused, i, i+1)
		return it, nil
	}
	return iterate(c.tables.db, space)
}

func iterate(r pebble.Reader, space disk.Space) (*pebble.Iterator, error) {
	prefix := appendKey(nil, int(space), "")
	return r.NewIter(&pebble.IterOptions{
		LowerBound:      prefix,
		UpperBound:      appendKey(nil, int(space)+1, ""),
		PointKeyFilters: []pebble.BlockPropertyFilter{blocksWith(prefix), nil}[:1], // Pebble wants room for one more
	})
}

// pause keeps an iterator, unless it stands at a large value, whose memory it would hold.
func (c *Scanner) pause(space disk.Space, it *pebble.Iterator, valueBytes int) {
	if valueBytes > blockBytes {
		c.tables.closeScan(it)
		return
	}
	switch len(c.paused) {
	case 0:
		c.since = time.Now()
	case maxPaused:
		c.tables.closeScan(c.paused[0].it)
		c.paused = slices.Delete(c.paused, 0, 1)
	}
	c.paused = append(c.paused, pausedScan{space, it})
}

// Tidy lets go of old files. It is cheap, and should be called often.
func (c *Scanner) Tidy() {
	if len(c.paused) > 0 && time.Since(c.since) >= pausedFor {
		c.Refresh()
	}
}

// Refresh makes later scans see all that is committed.
func (c *Scanner) Refresh() {
	for _, p := range c.paused {
		c.tables.check(c.tables.health.guard(p.it.Close))
	}
	c.paused = nil
}

// closeScan may need Pebble's lock, which Pebble keeps if it gives up.
func (c *Tables) closeScan(it *pebble.Iterator) {
	if c.health.err() == nil {
		c.check(it.Close())
	} else {
		c.check(c.health.guard(it.Close))
	}
}

// Snapshot is the tables at one moment.
type Snapshot struct {
	tables *Tables
	rows   *pebble.Snapshot
}

// Snapshot does not wait for the disk. It keeps the room of replaced rows until it is closed.
func (c *Tables) Snapshot() *Snapshot { return &Snapshot{c, c.db.NewSnapshot()} }

// Scan is like Scanner.Scan. It returns an error if the disk has failed, and so rows may be missing.
func (s *Snapshot) Scan(space disk.Space, from string, visit func(key string, value []byte) bool) error {
	it, err := iterate(s.rows, space)
	if s.tables.check(err); err == nil {
		for ok := it.SeekGE(appendKey(nil, int(space), from)); ok; {
			value, err := it.ValueAndErr()
			ok = err == nil && visit(codec.View(it.Key()[prefixBytes:]), value) && it.Next()
		}
		s.tables.closeScan(it)
	}
	return s.tables.health.err()
}

// Close follows the snapshot's scans.
func (s *Snapshot) Close() { s.tables.check(s.tables.health.guard(s.rows.Close)) }
