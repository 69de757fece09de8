package ingest

import (
	"context"
	"fmt"
	"time"
)

// A frame that can't be taken in parts is held until it is whole. Past LightBytes, it needs a share of unfinishedBytes for that, and has restTimeout.
const unfinishedBytes, restTimeout = 64 << 20, 30 * time.Second

var errUnfinished = fmt.Errorf("the rest of a frame did not come within %v", restTimeout)

// rest is a stream's wait for the remainder of a large frame.
type rest struct {
	end     context.CancelFunc
	hasRoom bool
}

// awaitRest is due when only some bytes of an intake have come. It stops the reading until there is room for all.
func (st *Stream) awaitRest(have, size int) {
	if have < LightBytes {
		return
	}
	if st.rest == nil {
		ctx, end := context.WithCancel(st.open)
		st.rest = &rest{end: end}
		go st.holdRoom(ctx, st.rest, size)
	}
	if !st.rest.hasRoom {
		st.conn.Pause()
	}
}

func (st *Stream) holdRoom(ctx context.Context, r *rest, size int) {
	var room share
	defer st.server.unfinished.release(&room)
	for !st.server.unfinished.acquire(ctx, claim{share: &room, amount: size, heavy: true}, time.Hour) {
		if ctx.Err() != nil {
			return
		}
	}
	st.conn.Poller().Post(func() {
		if r.hasRoom = true; st.rest == r {
			st.conn.Resume()
		}
	})
	select {
	case <-ctx.Done():
	case <-time.After(restTimeout):
		st.conn.Poller().Post(func() {
			if st.rest == r && st.next.kind == 0 && !st.heldBack {
				st.end(errUnfinished)
			}
		})
		<-ctx.Done()
	}
}

// gotRest is due when an intake has its room in the budget.
func (st *Stream) gotRest() {
	if st.rest != nil {
		st.rest.end()
		st.rest = nil
	}
}
