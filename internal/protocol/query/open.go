package query

import (
	"slices"
	"time"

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
	// remoteFrom is the number of histories in a view that had none of those which the cursor names, or 0.
	remoteFrom int
}

// Open checks what a reader gave for "after": a cursor, "" for the start, or "now".
// If the cursor would skip verdicts, the error is a *request.Loss.
func (c *Calls) Open(after string, wanted request.Selection, done func(*Opening, error)) {
	o := &Opening{Cursor: startCursor(c.env.View, c.env.Now), id: c.env.NewVersion(), wanted: wanted, fromStart: after == ""}
	var loss request.Loss
	var err error
	c.vouchFor(&o.Cursor)
	switch {
	case after == present:
		c.barrier(0, nil, giveUpAfter, func(barriers []peerproto.BarrierReply, complete bool) {
			if !complete {
				done(nil, request.ErrUnavailable)
				return
			}
			for i, f := range barriers {
				o.Places[i] = Place{f.History, f.LastVerdict, f.Provenance}
			}
			o.Histories, o.targets = c.env.View.Histories, make([]uint64, len(barriers))
			done(o, nil)
		})
		return
	case after == "" && wanted.Follow:
		done(o, nil)
		return
	case after != "":
		loss.Restored, err = c.resume(o, after)
	}
	switch {
	case err != nil:
		done(nil, err)
	case wanted.Follow:
		c.check(o, loss, followCheck, done)
	default:
		c.check(o, loss, giveUpAfter, done)
	}
}

// resume reads a cursor, and heeds what it shows of histories that the cluster has lost.
func (c *Calls) resume(o *Opening, text string) (rewound bool, err error) {
	cursor, parted, err := parseCursor(text, c.env.View, c.signingKeys()...)
	if cursor.key != nil {
		c.vouchFor(&cursor) // its key may be on the way out
	}
	for _, shard := range parted.shards {
		if c.heedLoss(&cursor, shard, parted.shared) {
			break
		}
	}
	if o.Cursor = cursor; parted.remote && cursor.key != nil {
		o.remoteFrom = len(c.env.View.Histories)
	}
	return parted.rewound, err
}

// check asks every shard whether the reader would miss verdicts, and moves its places past any loss.
func (c *Calls) check(o *Opening, loss request.Loss, timeout time.Duration, done func(*Opening, error)) {
	c.barrier(0, o, timeout, func(barriers []peerproto.BarrierReply, complete bool) {
		o.Histories, o.targets = c.env.View.Histories, make([]uint64, len(barriers))
		since, heeded := c.env.Now, false
		for i, f := range barriers {
			if f.ID == 0 {
				continue
			}
			if p := o.Places[i]; f.Shared < p.After {
				if c.env.View.Shards[i].History < f.History { // this node can't tell yet whether the loss is known
					done(nil, request.ErrUnavailable)
					return
				}
				loss.Restored, heeded = true, heeded || c.heedLoss(&o.Cursor, i, p.History)
			}
			loss.Expired, since = loss.Expired || f.ExpiredAt != 0, max(since, f.ExpiredAt)
			o.targets[i] = f.LastVerdict
			o.moveTo(&f)
		}
		c.heedRemoteLoss(o, barriers)
		if o.key == nil && o.isWithin(barriers) {
			c.vouchFor(&o.Cursor)
		}
		if o.fromStart {
			o.Since, loss = since, request.Loss{}
		}
		switch lost := loss.Restored || loss.Expired; {
		case lost && !complete && timeout == followCheck:
			c.check(o, loss, lossCheck, done)
		case lost && o.mayBeFarAhead(barriers):
			done(nil, request.ErrUnavailable)
		case lost:
			o.Since = since
			loss.Cursor = o.String()
			done(nil, &loss)
		case !complete && !o.wanted.Follow:
			done(nil, request.ErrUnavailable)
		default:
			done(o, nil)
		}
	})
}

// mayBeFarAhead reports whether a cursor that named no history of the view may only show that this node is behind.
// One answer is enough, and the reader of a part waits for none, so that a lost shard holds up nobody while another serves.
func (o *Opening) mayBeFarAhead(barriers []peerproto.BarrierReply) bool {
	answered := slices.ContainsFunc(barriers, func(f peerproto.BarrierReply) bool { return f.ID != 0 })
	return o.remoteFrom != 0 && !answered && o.wanted.Part.Count() == 1
}

// moveTo puts a shard's place in the log that its home has now.
func (o *Opening) moveTo(f *peerproto.BarrierReply) {
	p := &o.Places[f.Shard]
	switch {
	case f.Adopts && f.Shared < p.After:
		o.leave(f.Shard, peerproto.TagOf(o.Histories, p.History))
	case !f.Adopts && o.Lost != nil:
		o.Lost[f.Shard] = nil
	}
	// A place that stays keeps its provenance, since the earlier that is, the more a reset can tell from it.
	if p.History != f.History || p.After != f.Shared || p.Provenance == (peerproto.Provenance{}) {
		*p = Place{f.History, f.Shared, f.Provenance}
	} else if p.Provenance.Reign == f.Provenance.Reign {
		p.Provenance.Ends = f.Provenance.Ends // which only get fewer
	}
}

func (o *Opening) bookmark(shard int) peerproto.Bookmark {
	p := o.Places[shard]
	return peerproto.Bookmark{History: p.History, After: p.After, Provenance: p.Provenance, Outcomes: o.wanted.Outcomes, LiveOnly: o.wanted.LiveOnly, Since: o.Since}
}
