package httpapi

import (
	"bytes"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/server/ingest"
)

// maxWaitingBytes bounds the posts in a waitingRoom. It is more than a node takes in the time that they may wait.
const maxWaitingBytes = limits.IngestBytes

// waitingRoom has the lane's posts that wait for the quota, and belongs to its poller's goroutine. Each costs a kilobyte
// or two, and no goroutine or timer, so a backlog makes no event dearer. See journal/a-backlog-that-costs-nothing.md.
type waitingRoom struct {
	posts   []*waitingPost // with some that have left since the last sweep
	bytes   int
	scratch []byte
}

type waitingPost struct {
	conn    *expressConn
	packed  []byte // its text, which most often shrinks to a fifth; nil once it has left
	arrived time.Time
	turn    *ingest.Turn
}

// wait puts a post in line. One that finds the room full, or stays for too long, is left to postEvents to refuse.
func (x *expressLane) wait(c *expressConn, text []byte, arrived time.Time) {
	room := &x.waiting
	if room.bytes >= maxWaitingBytes {
		c.detour(text, true)
		return
	}
	room.scratch = s2.Encode(room.scratch[:cap(room.scratch)], text)
	w := &waitingPost{c, bytes.Clone(room.scratch), arrived, x.server.ingest.NewTurn(text, text[:min(len(text), firstChunk)])}
	if len(room.posts) == 0 {
		x.sweepSoon()
	}
	room.posts, room.bytes = append(room.posts, w), room.bytes+len(w.packed)
	w.turn.Await(func() { x.poller.Post(func() { x.admit(w) }) })
}

// leave returns a post's text, which is valid until the next comes or leaves.
func (room *waitingRoom) leave(w *waitingPost) []byte {
	room.scratch, _ = s2.Decode(room.scratch[:cap(room.scratch)], w.packed) // it was encoded here
	room.bytes, w.packed = room.bytes-len(w.packed), nil
	return room.scratch
}

func (x *expressLane) sweepSoon() { time.AfterFunc(unreadAfter/2, func() { x.poller.Post(x.sweep) }) }

// sweep ends the waits that are over, and has the deadlines wait for the other posts.
func (x *expressLane) sweep() {
	room, now, longest := &x.waiting, time.Now(), time.Duration(0)
	room.posts = slices.DeleteFunc(room.posts, func(w *waitingPost) bool {
		if w.packed == nil {
			return true
		}
		waited := now.Sub(w.arrived)
		if longest = max(longest, waited); waited >= quotaWait(w.turn.IsSmall()) && w.turn.GiveUp() {
			w.conn.detour(room.leave(w), true)
		}
		return false
	})
	if longest >= unreadAfter/2 {
		x.server.backend.NoteUnread(longest)
	}
	if len(room.posts) > 0 {
		x.sweepSoon()
	}
}

// admit submits a post whose turn has come. It does so even if the sender has left, whose next try then counts from this one.
func (x *expressLane) admit(w *waitingPost) {
	c, s := w.conn, x.server
	defer s.survive(c.abort)
	p, standing, text := s.ingest.NewBody(), s.backend.Standing(), x.waiting.leave(w)
	if p.Use(w.turn); c.prepareAtOnce(standing, p, text, w.arrived) != nil {
		p.Recycle()
		c.detour(text, true)
		return
	}
	c.mu.Lock()
	if c.stage == detoured {
		c.dated = true
		c.enter(checking, timeLeft(time.Since(w.arrived)))
	}
	c.mu.Unlock()
	s.submit(standing, request.Batch{Events: p.Events, Sink: expressSink{p, c}, Arrived: w.arrived})
}
