package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/sys/poll"
)

// A refused body is read and thrown away within these bounds.
const (
	drainBytes   = 64 << 20
	drainTimeout = 2 * time.Second
)

var statusOf = map[schema.Code]int{
	schema.BadRequest:          http.StatusBadRequest,
	schema.BadEvent:            http.StatusBadRequest,
	schema.UnknownEntity:       http.StatusBadRequest,
	schema.BadRules:            http.StatusBadRequest,
	schema.BadCursor:           http.StatusBadRequest,
	schema.Unauthorized:        http.StatusUnauthorized,
	schema.Forbidden:           http.StatusForbidden,
	schema.NotFound:            http.StatusNotFound,
	schema.MethodNotAllowed:    http.StatusMethodNotAllowed,
	schema.CursorGone:          http.StatusGone,
	schema.PreconditionFailed:  http.StatusPreconditionFailed,
	schema.TooLarge:            http.StatusRequestEntityTooLarge,
	schema.UnsupportedEncoding: http.StatusUnsupportedMediaType,
	schema.Busy:                http.StatusTooManyRequests,
	schema.NotReady:            http.StatusServiceUnavailable,
	schema.Unavailable:         http.StatusServiceUnavailable,
}

// answerError is an error that already has its answer.
type answerError struct{ body schema.Error }

func (e *answerError) Error() string { return e.body.Message }

func refusal(code schema.Code, format string, args ...any) error {
	return &answerError{schema.Error{Code: code, Message: fmt.Sprintf(format, args...)}}
}

func lineRefusal(code schema.Code, line int, cause error) error {
	return &answerError{schema.Error{Code: code, Line: line, Message: fmt.Sprintf("line %d: %v", line, cause)}}
}

func notReady(standing *Standing) error {
	return refusal(schema.NotReady, "this node is not ready: %s", standing.unfit())
}

// describe gives the answer for an error. Whatever is not the caller's fault is worth another try.
func describe(err error) schema.Error {
	if known, ok := errors.AsType[*answerError](err); ok {
		return known.body
	}
	if loss, ok := errors.AsType[*request.Loss](err); ok {
		return schema.Error{Code: schema.CursorGone, Message: loss.Error(), Cursor: loss.Cursor}
	}
	code := schema.Unavailable
	switch {
	case errors.Is(err, request.ErrNotFound):
		code = schema.NotFound
	case errors.Is(err, request.ErrGone):
		code = schema.CursorGone
	case errors.Is(err, request.ErrBadCursor):
		code = schema.BadCursor
	case errors.Is(err, request.ErrNotLost), errors.Is(err, request.ErrAlone):
		code = schema.BadRequest
	}
	return schema.Error{Code: code, Message: err.Error()}
}

// refuse answers with an error. It also reads the rest of the request's body,
// because many clients see no answer until they have sent it all.
func (s *Server) refuse(w http.ResponseWriter, r *http.Request, err error) {
	body := describe(err)
	status := statusOf[body.Code]
	s.metrics.refusals.WithLabelValues(string(body.Code)).Inc()
	s.log.LogAttrs(r.Context(), slog.LevelDebug, "call refused", slog.String("call", r.Pattern),
		slog.String("from", r.RemoteAddr), slog.String("code", string(body.Code)), slog.String("cause", body.Message))
	if status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", `Bearer realm="rove"`)
	}
	if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
		w.Header().Set("Retry-After", "1")
	}
	switch {
	case status == http.StatusRequestEntityTooLarge:
		// The answer goes first, since the body may never end. A failure here means that the caller has gone.
		control := http.NewResponseController(w)
		_ = control.EnableFullDuplex()
		w.Header().Set("Connection", "close")
		writeJSON(w, status, body)
		_ = control.Flush()
		discardBody(w, r)
		return
	case errors.Is(err, errStalled), r.ContentLength != 0 && r.Header.Get("Expect") == "" && !discardBody(w, r):
		w.Header().Set("Connection", "close")
	}
	writeJSON(w, status, body)
}

// discardBody throws away the rest of a body, and reports whether it reached the end.
func discardBody(w http.ResponseWriter, r *http.Request) bool {
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(drainTimeout)) // not every ResponseWriter has deadlines
	_, err := io.CopyN(io.Discard, r.Body, drainBytes)
	return errors.Is(err, io.EOF)
}

// marshal is json.Marshal with a newline, and without the escapes that would respell users' text.
func marshal(value any) ([]byte, error) {
	var body bytes.Buffer
	encoder := json.NewEncoder(&body)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return body.Bytes(), err
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	body, err := marshal(value)
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	setType(w, "application/json")
	w.WriteHeader(status)
	_, _ = w.Write(body) // the caller may have gone
}

// setType also keeps browsers from taking users' text for a page.
func setType(w http.ResponseWriter, contentType string) {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
}

// asJSON makes a handler of a function that returns an answer's body.
func (s *Server) asJSON(answer func(*http.Request) (any, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if value, err := answer(r); err != nil {
			s.refuse(w, r, err)
		} else {
			writeJSON(w, http.StatusOK, value)
		}
	}
}

// awaitReader starts the caller's time to read what is written next. Without it, an unread answer is held for good.
func (s *Server) awaitReader(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(s.readerTimeout)) // not every ResponseWriter has deadlines
}

// patientBytes is how much of an answer its caller must read in readerTimeout.
const patientBytes = 32 << 10

// patientWriter starts the caller's time afresh for each part of an answer, so that only a reader that stalls is cut off.
type patientWriter struct {
	http.ResponseWriter
	server  *Server
	socket  net.Conn // or nil
	written int
}

// Write implements http.ResponseWriter.
func (w *patientWriter) Write(p []byte) (n int, err error) {
	if w.socket != nil && w.written <= patientBytes && w.written+len(p) > patientBytes {
		poll.BoundUnsent(w.socket, 2*patientBytes)
	}
	w.written += len(p)
	for first := true; err == nil && (first || n < len(p)); first = false {
		w.server.awaitReader(w.ResponseWriter)
		var part int
		part, err = w.ResponseWriter.Write(p[n:min(len(p), n+patientBytes)])
		n += part
	}
	return n, err
}

// Unwrap serves http.ResponseController.
func (w *patientWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// orEmpty makes a nil list show as [] and not as null.
func orEmpty[T any](list []T) []T {
	if list == nil {
		return []T{}
	}
	return list
}
