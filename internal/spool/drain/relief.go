package drain

import (
	"context"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// New events stay with the second node for minDiversion, and twice as long after each relapse, up to maxDiversion.
const minDiversion, maxDiversion = 50 * time.Millisecond, 2 * time.Second

// relief is a link to a second node, which takes over what the drainer's own node is late with.
// An item belongs to one link at a time, so it is counted once however many nodes answer it.
// Only the drainer's goroutine uses a relief.
type relief struct {
	drainer *Drainer
	own     *link
	second  *link // nil until it is first needed

	index     int                    // of the second node
	dialled   chan *clientproto.Conn // not nil during a dial, and gets nil if that fails
	dialAfter time.Duration

	diverted   bool // new events go to the second node
	diversion  time.Duration
	switchedAt time.Duration
}

// steer hands late items to the other link, and returns the link for new ones.
func (r *relief) steer() *link {
	if len(r.drainer.config.Nodes) == 1 {
		return r.own
	}
	now := r.drainer.now()
	r.tend(now)
	if r.second != nil && r.diverted {
		r.own.tell()
	} else if r.second != nil {
		r.second.tell()
	}
	ownLate, ownWell := r.own.health(now)
	if r.second == nil {
		if ownLate {
			r.dial(now)
		}
		return r.own
	}
	secondLate, secondWell := r.second.health(now)
	switch {
	case ownLate && secondWell:
		r.own.handOver(r.second)
		r.divert(now)
	case secondLate && ownWell:
		r.second.handOver(r.own)
		r.goBack(now)
	case ownWell && now-r.switchedAt >= r.diversion:
		r.goBack(now)
	}
	if r.diverted {
		return r.second
	}
	return r.own
}

func (r *relief) divert(now time.Duration) {
	r.diversion = min(max(2*r.diversion, minDiversion), maxDiversion)
	if now-r.switchedAt > maxDiversion/2 {
		r.diversion = minDiversion
	}
	r.diverted, r.switchedAt = true, now
	r.drainer.ring.Greeted(&r.second.conn.Greeting)
}

func (r *relief) goBack(now time.Duration) {
	if r.diverted {
		r.diverted, r.switchedAt = false, now
		r.second.standBy()
		r.drainer.ring.Greeted(&r.own.conn.Greeting)
	}
}

// dial tries the next of the other nodes.
func (r *relief) dial(now time.Duration) {
	if r.dialled != nil || now < r.dialAfter {
		return
	}
	s := r.drainer
	r.index = (r.index + 1) % len(s.config.Nodes)
	if r.index == r.own.index {
		r.index = (r.index + 1) % len(s.config.Nodes)
	}
	dialled, index := make(chan *clientproto.Conn, 1), r.index
	r.dialled = dialled
	go func() {
		conn, _ := s.dial(r.own.ctx, index, minTimeout) // the own node may yet answer, so a failure is not reported
		dialled <- conn
		s.Wake()
	}()
}

// tend takes up a new stream to a second node, or clears away one that has ended.
func (r *relief) tend(now time.Duration) {
	if r.second != nil && r.second.ctx.Err() != nil {
		r.goBack(now)
		r.second.close()
		r.second = nil
	}
	select {
	case conn := <-r.dialled:
		r.dialled, r.dialAfter = nil, now+tick
		if conn != nil {
			r.second = newLink(r.drainer, conn, r.index)
			r.second.relieving = true
			r.second.open(r.own.ctx)
			context.AfterFunc(r.second.ctx, r.drainer.Wake)
		}
	default:
	}
}

// close follows the end of the own link.
func (r *relief) close() {
	if r.dialled != nil {
		if conn := <-r.dialled; conn != nil {
			conn.HangUp()
		}
	}
	if r.second != nil {
		r.second.close()
	}
}
