package rovegrpc

import (
	"context"
	"reflect"
	"runtime"

	"google.golang.org/grpc"
)

// headerWatch stamps the header when [grpc.SendHeader] looks the stream up, which goes round all interceptors.
// A wrapper of that stream would be simpler, but [grpc.SetSendCompressor] refuses one.
//
// An early header prevents retries. So other look-ups stamp it only for a caller that has no other way to the handler's tokens.
type headerWatch struct {
	context.Context
	stream *serverStream
}

func (w headerWatch) Value(key any) any {
	value := w.Context.Value(key)
	if _, ok := value.(grpc.ServerTransportStream); ok && (!w.stream.takesFields() || inSendHeader()) {
		w.stream.stamp(w.stream.takesFields())
	}
	return value
}

var sendHeaderName = runtime.FuncForPC(reflect.ValueOf(grpc.SendHeader).Pointer()).Name()

// inSendHeader reports whether [grpc.SendHeader] is among the callers.
func inSendHeader() bool {
	var callers [128]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for {
		if frame, more := frames.Next(); frame.Function == sendHeaderName || !more {
			return frame.Function == sendHeaderName
		}
	}
}
