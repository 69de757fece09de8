package core

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/beat"
	"rove.example/rove/internal/protocol/host"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

// mostHeld events are a batch in themselves. More would use up the quota that all senders share.
const mostHeld = request.FirstSharedQuota / 2

// holding is what waits for the beat at this node. Entries wait in their logs.
type holding struct {
	batches []heldBatch
	events  int
	until   time.Duration

	syncing disk.Position // a sync through here was begun
}

type heldBatch struct {
	request.Batch
	since time.Duration // by the process's clock
}

func isPatient(b *request.Batch) bool {
	_, backlogged := b.Sink.Sender()
	return !backlogged && !senderWaits(b)
}

func senderWaits(b *request.Batch) bool {
	sink, ok := b.Sink.(request.Patient)
	return !ok || !sink.Patient()
}

// hasteOf is for a batch that is not patient. In a large cluster some host always has a backlog, so that takes only its own node off the beat.
func (c *Core) hasteOf(b *request.Batch) beat.Haste {
	if c.env.View != nil && c.env.IsLarge() && !senderWaits(b) {
		return beat.Told
	}
	return beat.Own
}

// admit takes a batch in, now or at the next beat.
func (c *Core) admit(b request.Batch) {
	now, at := c.env.Now, c.env.Now
	if c.beat.NoteInput(now); !isPatient(&b) {
		c.hurry(c.hasteOf(&b))
		c.env.Stats.EventsAwaited += uint64(len(b.Events))
	} else if c.env.View != nil {
		at = c.beat.Admission(now, b.Age+b.Events[0].Age)
	}
	if at <= now {
		c.deal(b, (*host.Host).Submit)
		return
	}
	h := &c.held
	if len(h.batches) == 0 {
		h.until = at
	}
	h.batches, h.events = append(h.batches, heldBatch{b, c.now}), h.events+len(b.Events)
	if at-now > 2*limits.BeatLead {
		c.env.Stats.EventsHeld += uint64(len(b.Events))
	}
}

// release takes in the batches that have waited long enough, or all of them.
func (c *Core) release(all bool, take func(*host.Host, request.Batch)) {
	h := &c.held
	h.batches = slices.DeleteFunc(h.batches, func(b heldBatch) bool {
		if !all && isPatient(&b.Batch) {
			return false
		}
		b.Age, h.events = b.Age+c.now-b.since, h.events-len(b.Events)
		c.deal(b.Batch, take)
		return true
	})
}

// noteFrame is due for each frame of the shards' protocol that another node has sent.
func (c *Core) noteFrame() {
	c.beat.NoteInput(c.env.Now)
	if c.env.Beat = c.beat.At(c.env.Now); !c.env.Beat.InStep && c.beat.Stepping(c.env.Now) {
		c.env.Stats.LateFrames++
	}
}

// tickBeat needs a meeting. A home keeps its steps while only a few of its peers are dense.
func (c *Core) tickBeat() {
	p := beat.Place{RoundTrip: c.env.RoundTrip, Ahead: c.control.Ahead(), Seated: c.seated(), Large: c.env.View != nil && c.env.IsLarge()}
	if c.router.IsDense() || !p.Seated && c.router.Leeway() > 0 {
		p.Stride = c.router.Stride()
	}
	c.beat.Tick(c.env.Now, p)
}

// keepBeat is due in each iteration, once it has its inputs.
func (c *Core) keepBeat() {
	if c.env.Beat = c.beat.At(c.env.Now); c.env.Now >= c.held.until || c.held.events >= mostHeld {
		c.release(true, (*host.Host).Submit)
	}
}

// heldSince is when the first of the events that wait for the beat arrived, or else now.
func (c *Core) heldSince() time.Duration {
	since := c.env.Now
	for _, b := range c.held.batches {
		since = min(since, c.env.Now-(c.now-b.since)-b.Age-min(b.Events[0].Age, c.beat.Longest()))
	}
	return max(since, 1)
}

// Hurry is due when a sender that was patient has begun to wait.
func (c *Core) Hurry() {
	c.hurry(beat.Own)
	c.release(false, (*host.Host).Submit)
	c.giveAll(func(l *lane) { l.host.Hurry() })
}

// hurry takes the node off the beat. Its lanes then let go of the entries that they hold.
func (c *Core) hurry(haste beat.Haste) {
	if c.beat.Hurry(c.env.Now, haste) {
		c.active = c.all
	}
}

// changesLead reports whether a message is part of an election. That has many legs, and events that have waited once already wait for it.
func changesLead(message []byte) bool {
	kind := replication.KindOf(message)
	return message[0] == peerproto.KindReplication && (kind == replication.KindPrepare || kind == replication.KindPromise)
}

// syncIsDue reports whether the log should be synced now.
func (c *Core) syncIsDue() bool {
	if c.env.Now < c.env.Beat.SyncAt {
		return false
	}
	if c.env.Beat.LateSync && c.disk.written > c.held.syncing {
		c.env.Stats.LateSyncs++
	}
	c.held.syncing = c.disk.written
	return true
}

// sendFrame passes a sender's haste on to the nodes that work for it.
func (c *Core) sendFrame(to cluster.NodeID, frame []byte) {
	if haste, ok := c.beat.Tells(c.env.Now); ok && len(frame) < peerproto.FrameTarget {
		frame = codec.Bytes(frame, []byte{peerproto.KindHurry, byte(haste)})
	}
	c.router.Send(to, frame)
}

// Pause follows a Flush. It says when the next iteration begins, and is given the start of this one. All are times of the process's clock.
func (c *Core) Pause(began time.Duration) beat.Pause {
	if c.halted() {
		return beat.Pause{Rest: c.now, Due: beat.Never}
	}
	lead := c.env.Now - c.now
	p := c.beat.After(began+lead, c.env.Now, c.Pace())
	p.Due = min(p.Due, c.lanesDue(), c.router.Due(), c.notes.Due(), c.checkDue())
	if len(c.held.batches) > 0 {
		p.Due = min(p.Due, c.held.until)
	}
	if c.disk.written > c.held.syncing {
		p.Due = min(p.Due, c.env.Beat.SyncAt)
	}
	return beat.Pause{Rest: p.Rest - lead, Due: min(p.Due, c.env.Now+time.Hour) - lead}
}

// NextBeat returns the period, and the time of a beat by the process's clock. Both are 0 if there is none.
func (c *Core) NextBeat() (period, at time.Duration) {
	if c.beat.Period() == 0 || c.env.View == nil {
		return 0, 0
	}
	return c.beat.Period(), c.beat.Next(c.env.Now) - c.env.Now + c.now
}
