package rovegrpc

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"
)

// searchedTime is how long a handler must have waited for a half-close, if its caller may have spent closingTime on a search.
const searchedTime = closingTime / 2

var errNoRoom = errors.New("a stream's caller paused before CloseSend while the server was stopping or at its limit of streams, " +
	"so the call with its last events may have been shut out")

// room knows whether a server's connection could take the call that goes ahead of a half-close.
type room struct {
	opened time.Time

	mu      sync.Mutex
	limit   int64 // 0 until an upload has begun
	calls   int64
	wasFull time.Time
}

type roomKey struct{}

// roomFor returns nil unless a stream's server has [ServerOptions].
func roomFor(ctx context.Context) *room {
	r, _ := ctx.Value(roomKey{}).(*room)
	if r != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.limit == 0 {
			r.limit = streamLimit(grpc.ServerTransportStreamFromContext(ctx))
		}
	}
	return r
}

func countCall(ctx context.Context, change int64) {
	r, ok := ctx.Value(roomKey{}).(*room)
	if !ok {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.full() {
		r.wasFull = time.Now()
	}
	r.calls += change
}

func (r *room) full() bool { return r.limit > 0 && r.calls >= r.limit }

// mayHaveShutOut reports whether a caller may have searched in vain while its handler waited for the half-close.
// The server gets no byte by which it could tell that from a pause.
func (r *room) mayHaveShutOut(ctx context.Context, waitedSince time.Time) bool {
	if r == nil || time.Since(waitedSince) < searchedTime {
		return false
	}
	if isStopping(grpc.ServerTransportStreamFromContext(ctx), time.Since(r.opened)) {
		return true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.full() || time.Since(r.wasFull) < searchedTime
}
