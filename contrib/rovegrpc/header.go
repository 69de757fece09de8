package rovegrpc

import (
	"context"
	"runtime"

	"google.golang.org/grpc"
)

// headerWatch notices when [grpc.SendHeader] looks a stream up in its context, which goes round all interceptors.
// A wrapper of that stream would be simpler, but [grpc.SetSendCompressor] refuses one.
type headerWatch struct {
	context.Context
	beforeSend func()
}

func (w *headerWatch) Value(key any) any {
	value := w.Context.Value(key)
	if _, ok := value.(grpc.ServerTransportStream); ok && calledBy("google.golang.org/grpc.SendHeader") {
		w.beforeSend()
	}
	return value
}

func calledBy(function string) bool {
	var callers [128]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for {
		if frame, more := frames.Next(); frame.Function == function || !more {
			return frame.Function == function
		}
	}
}
