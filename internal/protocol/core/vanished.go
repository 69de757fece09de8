package core

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/notes"
	"rove.example/rove/internal/protocol/query"
	"rove.example/rove/internal/protocol/watermark"
)

func (c *Core) wallAt(at time.Duration) time.Time { return c.env.Wall().Add(at - c.env.Now) }

func (c *Core) logGivenUp(name string, seen time.Duration) {
	c.env.Log.Warn("a sender has vanished, and may have lost its last events", "sender", name, "last_heard", c.wallAt(seen))
}

// inquiry is watermark.Node's Inquire under way. Any node may repeat it, and a loss still gets one verdict.
type inquiry struct {
	request.Unpaced
	watermark.Absence
	core *Core
	done func(over bool, err error)
}

func (c *Core) inquire(a watermark.Absence, done func(over bool, err error)) {
	if c.env.NewestRules() == 0 { // no event can have been checked
		done(a.GivenUp, nil)
		return
	}
	q := &inquiry{Absence: a, core: c, done: done}
	c.calls.Lookup(event.NotesEntity, notes.EndKey(a.Name), func(_ query.Gathered, err error) {
		if errors.Is(err, request.ErrNotFound) {
			q.tryLoss(1)
		} else {
			done(err == nil, err)
		}
	})
}

// tryLoss passes over the verdicts of a process's earlier losses, after which it has shown life again. Each has a key of its own.
func (q *inquiry) tryLoss(number int) {
	c := q.core
	notice := event.Vanished(strings.ToValidUTF8(q.Name, "?"), c.wallAt(q.Seen))
	if number > 1 {
		notice.Key += "#" + strconv.Itoa(number)
	}
	c.calls.Lookup(notice.Entity, notice.Key, func(found query.Gathered, err error) {
		switch absent := errors.Is(err, request.ErrNotFound); {
		case absent && q.GivenUp:
			c.Submit(request.Batch{Events: []event.Event{notice}, Sink: q})
		case absent:
			q.done(false, nil)
		case err != nil:
			q.done(false, err)
		case found.JudgedSince(q.Seen):
			q.done(true, nil)
		default:
			q.tryLoss(number + 1)
		}
	})
}

// Done implements request.Sink.
func (q *inquiry) Done(_ int, result request.Result) {
	if result == request.Retry {
		q.done(false, request.ErrUnavailable)
		return
	}
	if c := q.core; c.vanished != nil {
		c.vanished(q.Name, c.wallAt(q.Seen))
	}
	q.done(true, nil)
}
