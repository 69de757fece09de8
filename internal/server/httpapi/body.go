package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
)

const (
	// postPatience is how long a body waits for room, in all, before it gets 429.
	postPatience = 400 * time.Millisecond
	// firstChunk is the first guess at the size of a body that states none.
	firstChunk = 16 << 10
)

// readBody fills p.body, taking its room from the budget first.
func (s *Server) readBody(w http.ResponseWriter, r *http.Request, p *post) error {
	size := int(r.ContentLength)
	if size < 0 {
		size = firstChunk
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout)) // not every ResponseWriter has deadlines
	for filled, patience := 0, postPatience; ; size = min(size*4, event.MaxBodyBytes) {
		asked := time.Now()
		if !s.grow(r.Context(), p, size, patience) {
			return errBusy
		}
		patience -= time.Since(asked)
		var err error
		for n := 0; filled < size && err == nil; filled += n {
			n, err = r.Body.Read(p.body.bytes[filled:])
		}
		if err == nil && r.ContentLength < 0 {
			if size < event.MaxBodyBytes {
				continue
			}
			if _, err = io.CopyN(io.Discard, r.Body, 1); err == nil {
				return errBodyTooLarge
			}
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return unreadable(err)
		}
		p.body.bytes = p.body.bytes[:filled]
		return nil
	}
}

// unreadable is the refusal of a body that did not arrive whole.
func unreadable(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return refusal(schema.Unavailable, "the body did not arrive within %v: send it again, or in smaller parts", bodyTimeout)
	}
	return refusal(schema.BadRequest, "the body can't be read: %v", err)
}

// grow gives p a body of the size, which starts with what it had.
func (s *Server) grow(ctx context.Context, p *post, size int, patience time.Duration) bool {
	capacity := capacityFor(size)
	if !s.budget.acquire(ctx, claim{share: &p.share, lane: s.budget.laneFor(capacity), bytes: capacity - p.share.bytes}, patience) {
		return false
	}
	old := p.body
	p.body = newBuffer(size)
	if old != nil {
		copy(p.body.bytes, old.bytes)
		old.free()
	}
	return true
}
