package ingest

import (
	"fmt"
	"log/slog"
	"net/http"
	"runtime/debug"
)

// LogPanic reports what a deferred function has recovered from a call or a stream, unless that is only the sign that it was reported.
func LogPanic(log *slog.Logger, cause any) {
	if cause != http.ErrAbortHandler { //nolint:errorlint // it is never wrapped
		log.Error("a call ended in a panic", "cause", fmt.Sprint(cause), "stack", string(debug.Stack()))
	}
}
