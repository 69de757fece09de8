package client

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/ring"
)

// reportEvery is how often the count of drops and the filters go into the ring.
const reportEvery = 250 * time.Millisecond

// drops has the events that found no room in the ring.
type drops struct {
	count    atomic.Uint64
	filtered atomic.Uint64 // of those, the ones whose keys went into a filter
	// unnamedTo is the ring's tail at the last drop that went into a filter.
	unnamedTo atomic.Uint64
	timer     *time.Timer
	timerSet  atomic.Bool

	reporting sync.Mutex
	reported  uint64 // of count

	mu sync.Mutex
	// The entities with keys in a filter that is not in the ring. Those in taken are on their way there.
	unreported, taken []string
}

// drop tells the cluster of an event that does not go into the ring: by a notice if there is room, and otherwise by its key.
//
// A notice costs the cluster more than its event would. So once notices have filled their room, an overflow gets no more of them while it lasts.
func (c *Client) drop(e *event.Event, why problem) {
	if !c.closed.Load() && len(e.Entity)+len(e.Key)+len(e.Source) <= event.MaxBytes { // or else no monitor has such a name
		var room [usualHeadBytes]byte
		notice := clientproto.AppendHead(room[:0], &event.Event{Entity: e.Entity, Key: e.Key, ID: e.ID, Dropped: true})
		lasts := why == overflow && c.ring.Free() < c.drops.unnamedTo.Load()
		if (lasts || !c.ring.AppendApart(uint64(c.options.DropBytes), clientproto.Events, notice)) && e.Entity != "" && e.Key != "" {
			c.drops.unnamedTo.Store(c.ring.Tail())
			c.filter(e.Entity, e.Key)
		}
	}
	c.drops.count.Add(1)
	c.note(why)
	c.reportDropsSoon()
}

// filter remembers a dropped event's key. The ring's header names its entity, in case the process dies before its report.
func (c *Client) filter(entity, key string) {
	d := &c.drops
	c.unnamed.add(entity, key)
	d.filtered.Add(1)
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.unreported) >= maxUnnamedEntities {
		entity = ""
	}
	if !slices.Contains(d.unreported, entity) {
		d.unreported = append(d.unreported, strings.Clone(entity))
		c.ring.SetUnreported(slices.Concat(d.taken, d.unreported))
	}
}

func (c *Client) reportDropsSoon() {
	if d := &c.drops; !d.timerSet.Load() && !d.timerSet.Swap(true) {
		d.timer.Reset(reportEvery)
	}
}

func (c *Client) reportDropsNow() {
	if c.drops.timerSet.Store(false); !c.closed.Load() && !c.reportDrops(false) {
		c.reportDropsSoon()
	}
}

// reportDrops appends the filters and the count, and reports whether all drops so far are in the ring. Only the last report may overfill it.
func (c *Client) reportDrops(last bool) bool {
	d := &c.drops
	d.reporting.Lock()
	defer d.reporting.Unlock()
	count := d.count.Load() // before the filters are taken, which then have them all
	if count == d.reported {
		return true
	}
	if c.ring.Used()/2 > c.noticeLimit() && !last {
		return false
	}
	d.mu.Lock()
	d.taken, d.unreported = d.unreported, nil
	d.mu.Unlock()
	for _, frame := range c.unnamed.takeFrames() {
		c.appendReport(frame)
	}
	c.appendReport(clientproto.AppendDrops(nil, clientproto.DropCount{New: count - d.reported, Total: count, Process: c.process}))
	d.mu.Lock()
	defer d.mu.Unlock()
	d.reported, d.taken = count, nil
	c.ring.SetUnreported(d.unreported)
	return true
}

// appendReport makes a record of a stream's frame, which takes no room from events.
func (c *Client) appendReport(frame []byte) {
	c.ring.AppendApart(ring.NoLimit, clientproto.Kind(frame[clientproto.HeaderBytes-1]), frame[clientproto.HeaderBytes:])
	c.drainer.Arm()
}

// appendNotes makes a record of a frame of notes. It goes with the notices only if the buffer is full.
func (c *Client) appendNotes(frame []byte) {
	if payload := frame[clientproto.HeaderBytes:]; !c.ring.Append(uint64(c.options.BufferBytes), clientproto.Notes, payload, nil) {
		c.ring.AppendApart(uint64(c.options.DropBytes), clientproto.Notes, payload)
	}
	c.drainer.Arm()
}
