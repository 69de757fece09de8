package rovegrpc

import (
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"rove.example/rove/internal/base/unexported"
)

// attemptEnded reports whether a stream's latest attempt has ended, and whether that can be known. gRPC's own ways to ask would wait, or prevent a retry.
func attemptEnded(stream grpc.ClientStream) (ended, known bool) {
	own := unexported.Wrapped(stream, "google.golang.org/grpc", "clientStream")
	mu := unexported.Field[sync.Mutex](own, "mu")
	if mu == nil {
		return false, false
	}
	mu.Lock()
	defer mu.Unlock()
	attempt, ok := unexported.Part(unexported.Part(own, "attempt"), "transportStream").(interface{ Done() <-chan struct{} })
	if !ok {
		return false, false
	}
	select {
	case <-attempt.Done():
		return true, true
	default:
		return false, true
	}
}

// streamLimit returns how many streams the connection of a server's stream may have, or 0 if that is not known.
func streamLimit(stream grpc.ServerTransportStream) int64 {
	if limit := unexported.Field[uint32](unexported.Part(stream, "st"), "maxStreams"); limit != nil {
		return int64(*limit)
	}
	return 0
}

// isStopping reports whether that connection has been told to take no more streams, and not for its age.
func isStopping(stream grpc.ServerTransportStream, age time.Duration) bool {
	conn := unexported.Part(stream, "st")
	mu, limits := unexported.Field[sync.Mutex](conn, "mu"), unexported.Field[keepalive.ServerParameters](conn, "kp")
	if mu == nil || limits == nil || age+time.Second > limits.MaxConnectionAge {
		return false
	}
	mu.Lock()
	defer mu.Unlock()
	return unexported.Part(conn, "drainEvent") != nil
}
