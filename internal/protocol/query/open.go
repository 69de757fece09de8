package query

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// present is the cursor text that stands for the end of the verdicts so far.
	present = "now"
	// followCheck is how long a follower waits for the news that its cursor would skip verdicts. A shard that answers later ends the feed.
	followCheck = 400 * time.Millisecond
	// lossCheck is how much longer it waits for the other shards once there is a loss, so that one new cursor does for all.
	lossCheck = 1500 * time.Millisecond
)

// Opening is a checked cursor, from which a feed can begin.
type Opening struct {
	Cursor
	id      uint64 // of its barrier and then of its feed, so that a home keeps verdicts for both as for one reader
	wanted  request.Selection
	targets []uint64 // without Follow: each shard's newest verdicts
	// fromStart means that the reading begins only once the homes keep their verdicts for it.
	fromStart bool
	loose     bool // as in given, while no shard has been reset
}

// Open checks what a reader gave for "after": a cursor, "" for the start, or "now".
// If the cursor would skip verdicts, the error is a *request.Loss.
func (c *Calls) Open(after string, wanted request.Selection, done func(*Opening, error)) {
	o := &Opening{Cursor: startCursor(c.env.View, c.env.Now), id: c.env.NewVersion(), wanted: wanted, fromStart: after == ""}
	c.vouchFor(&o.Cursor)
	switch {
	case after == present:
		c.barrier(0, nil, giveUpAfter, func(barriers []peerproto.BarrierReply, complete bool) {
			if !complete {
				done(nil, request.ErrUnavailable)
				return
			}
			for i, f := range barriers {
				o.Places[i] = Place{f.History, f.LastVerdict}
			}
			o.Histories, o.targets = c.env.View.Histories, make([]uint64, len(barriers))
			done(o, nil)
		})
	case after != "":
		c.resume(o, after, done)
	case wanted.Follow:
		done(o, nil)
	default:
		c.check(o, request.Loss{}, giveUpAfter, done)
	}
}

// resume goes on from a cursor. One that this node's view does not account for is judged by a view that the leader has confirmed.
func (c *Calls) resume(o *Opening, text string, done func(*Opening, error)) {
	g, err := decodeCursor(text, c.env.View, c.signingKeys())
	switch {
	case err != nil:
		done(nil, err)
	case g.isOf(c.env.View):
		c.resumeInPlace(o, &g, done)
	default:
		c.Confirm(func(err error) {
			switch {
			case err != nil:
				done(nil, request.ErrUnavailable)
			case g.isOf(c.env.View):
				c.resumeInPlace(o, &g, done)
			case g.sharedWith(c.env.View) < uint64(len(c.env.View.Histories)):
				done(nil, c.startOver(&g))
			default:
				c.refuseLonger(&g, done)
			}
		})
	}
}

func (c *Calls) resumeInPlace(o *Opening, g *given, done func(*Opening, error)) {
	o.Cursor, o.Histories = g.Cursor, c.env.View.Histories
	o.loose = g.loose && !slices.ContainsFunc(o.Histories, func(h cluster.History) bool { return h.Lossy })
	if g.key != nil {
		c.vouchFor(&o.Cursor) // its key may be on the way out
	}
	if g.histories < uint64(len(o.Histories)) { // cluster time may have gone back there
		o.Since = min(o.Since, max(0, o.Histories[g.histories].At-time.Millisecond))
	}
	timeout := giveUpAfter
	if o.wanted.Follow && !o.loose {
		timeout = followCheck
	}
	c.check(o, request.Loss{}, timeout, done)
}

// refuseLonger answers a cursor that has all of the view's histories, and more. That is evidence of a restore, which must wait until a shard
// has gone on from the restored disks. If all shards serve with no new history, the cursor is from a copy of this cluster, such as a trial.
func (c *Calls) refuseLonger(g *given, done func(*Opening, error)) {
	c.barrier(0, nil, giveUpAfter, func(_ []peerproto.BarrierReply, complete bool) {
		c.Confirm(func(err error) {
			if err != nil || !complete || g.isOf(c.env.View) || slices.ContainsFunc(c.env.View.Shards, func(s cluster.Shard) bool { return s.Comparing() }) {
				done(nil, request.ErrUnavailable)
				return
			}
			done(nil, c.startOver(g))
		})
	})
}

// startOver refuses a cursor from a history that the cluster does not have. Nothing tells which verdicts its reader has had.
func (c *Calls) startOver(g *given) error {
	view := c.env.View
	c.heedLoss(&g.Cursor, g.sharedWith(view))
	start := startCursor(view, c.env.Now)
	c.vouchFor(&start)
	return &request.Loss{Restored: true, Cursor: start.String()}
}

// check asks every shard whether the reader would miss verdicts, and moves its places past any loss.
func (c *Calls) check(o *Opening, loss request.Loss, timeout time.Duration, done func(*Opening, error)) {
	c.barrier(0, o, timeout, func(barriers []peerproto.BarrierReply, complete bool) {
		o.Histories, o.targets = c.env.View.Histories, make([]uint64, len(barriers))
		since := c.env.Now
		for i, f := range barriers {
			if f.ID == 0 {
				continue
			}
			if p := o.Places[i]; f.Shared < p.After && !o.loose {
				s := &c.env.View.Shards[i]
				if s.History < f.History { // this node can't tell yet whether the loss is known
					done(nil, request.ErrUnavailable)
					return
				}
				if loss.Restored = true; s.ResetAt < o.Histories[p.History].At { // or else a reset accounts for it
					c.heedLoss(&o.Cursor, p.History)
				}
			}
			loss.Expired, since = loss.Expired || f.ExpiredAt != 0, max(since, f.ExpiredAt)
			o.targets[i] = f.LastVerdict
			o.Places[i] = Place{f.History, f.Shared}
		}
		if o.key == nil && o.isWithin(barriers) {
			c.vouchFor(&o.Cursor)
		}
		if o.fromStart {
			o.Since, loss = since, request.Loss{}
		}
		switch lost := loss.Restored || loss.Expired; {
		case lost && !complete && timeout == followCheck:
			c.check(o, loss, lossCheck, done)
		case lost:
			o.Since = since
			loss.Cursor = o.String()
			done(nil, &loss)
		case !complete && (!o.wanted.Follow || o.loose): // the next cursor would not say that its places are loose
			done(nil, request.ErrUnavailable)
		default:
			done(o, nil)
		}
	})
}

func (o *Opening) bookmark(shard int) peerproto.Bookmark {
	p := o.Places[shard]
	return peerproto.Bookmark{History: p.History, After: p.After, Outcomes: o.wanted.Outcomes, LiveOnly: o.wanted.LiveOnly, Since: o.Since}
}
