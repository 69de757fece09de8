package rovegrpc

import (
	"context"
	"reflect"
	"runtime"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// headerWatch stamps a header that is sent through the context's [grpc.ServerTransportStream], which goes round all interceptors.
//
// An early header prevents retries. So a mere look-up stamps it only for a caller that has no other way to the handler's tokens.
type headerWatch struct {
	context.Context
	stream *serverStream
}

func (w headerWatch) Value(key any) any {
	value := w.Context.Value(key)
	if _, ok := value.(grpc.ServerTransportStream); !ok {
		return value
	}
	asker := whoLooksUp()
	if !w.stream.takesFields() || asker == grpcPrefix+"SendHeader" {
		w.stream.stamp(w.stream.takesFields())
	} else if own, ok := value.(transportStream); ok && !strings.HasPrefix(asker, grpcPrefix) { // SetSendCompressor refuses a wrapper
		return stampingStream{own, w.stream}
	}
	return value
}

// transportStream has the methods of gRPC's own stream that a program can reach.
type transportStream interface {
	grpc.ServerTransportStream
	Context() context.Context
	Header() (metadata.MD, error)
	Trailer() metadata.MD
	HeaderWireLength() int
	ContentSubtype() string
	RecvCompress() string
	SendCompress() string
	SetSendCompress(name string) error
	ClientAdvertisedCompressors() []string
}

type stampingStream struct {
	transportStream
	stream *serverStream
}

func (s stampingStream) SendHeader(header metadata.MD) error {
	s.stream.stamp(true)
	return s.transportStream.SendHeader(header)
}

// grpcPrefix begins the names of gRPC's own functions.
var grpcPrefix = reflect.TypeFor[grpc.Server]().PkgPath() + "."

// whoLooksUp names the function that has called [grpc.ServerTransportStreamFromContext].
func whoLooksUp() string {
	var callers [128]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for frame, more := frames.Next(); more; frame, more = frames.Next() {
		if frame.Function == grpcPrefix+"ServerTransportStreamFromContext" {
			frame, _ = frames.Next()
			return frame.Function
		}
	}
	return grpcPrefix // it may be any of those
}
