package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"rove.example/rove/internal/api/schema"
	"rove.example/rove/internal/event"
	"rove.example/rove/internal/verdict"
)

const (
	// cursorInterval, plus the half second that Next may take, stays under a second.
	cursorInterval = 400 * time.Millisecond
	// cursorBytes of verdicts bring a cursor sooner. Sockets swallow megabytes in one interval, which take a slow reader seconds.
	cursorBytes = 256 << 10
)

// verdictWriter is one answer to GET /v1/verdicts.
type verdictWriter struct {
	server      *Server
	w           http.ResponseWriter
	sub         Subscription
	follow      bool
	lines       []byte
	cursorAt    time.Time
	sinceCursor int  // bytes of verdicts
	started     bool // the status is sent
}

func (s *Server) getVerdicts(w http.ResponseWriter, r *http.Request) {
	after, outcomes, follow, err := verdictQuery(r)
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	sub, err := s.backend.Subscribe(after, outcomes, follow)
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	defer sub.Close()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()

	out := verdictWriter{server: s, w: w, sub: sub, follow: follow, cursorAt: time.Now()}
	// Nothing can refuse such a call any more. And a reader that began at the present needs a cursor to resume from.
	if follow && (after == "" || after == "now") {
		out.appendCursor(false)
		err = out.send()
	}
	if err == nil {
		err = out.run(ctx)
	}
	if err != nil && s.ctx.Err() != nil {
		err = errStopping
	}
	if err != nil && out.started {
		w.Header().Set(schema.ErrorTrailer, string(describe(err).Code))
	} else if err != nil {
		s.refuse(w, r, err)
	}
}

func verdictQuery(r *http.Request) (after string, outcomes verdict.Outcomes, follow bool, err error) {
	query := r.URL.Query()
	for _, list := range query["outcome"] {
		if list == "" {
			continue
		}
		more, err := verdict.ParseOutcomes(list)
		if err != nil {
			return "", 0, false, refusal(schema.BadRequest, "outcome: %v", err)
		}
		outcomes |= more
	}
	if outcomes == 0 {
		outcomes = verdict.AllOutcomes
	}
	if text := query.Get("follow"); text != "" {
		if follow, err = strconv.ParseBool(text); err != nil {
			return "", 0, false, refusal(schema.BadRequest, "follow must be true or false, not %.40q", text)
		}
	}
	return query.Get("after"), outcomes, follow, nil
}

// run copies verdicts until the end. A follower gets each batch at once. A
// listing holds lines back until a cursor is due, so that a failure can usually still be a status.
func (o *verdictWriter) run(ctx context.Context) error {
	for ctx.Err() == nil {
		verdicts, err := o.sub.Next(ctx)
		complete := errors.Is(err, io.EOF) && !o.follow
		if err != nil && !complete {
			return err
		}
		before := len(o.lines)
		for i := range verdicts {
			o.lines = append(verdict.AppendJSON(o.lines, &verdicts[i]), '\n')
		}
		o.sinceCursor += len(o.lines) - before
		cursorDue := complete || o.sinceCursor >= cursorBytes || time.Since(o.cursorAt) >= cursorInterval
		if cursorDue {
			o.appendCursor(complete)
		}
		if cursorDue || (o.follow && len(o.lines) > 0) {
			if err := o.send(); err != nil || complete {
				return err
			}
		}
	}
	return ctx.Err()
}

func (o *verdictWriter) appendCursor(complete bool) {
	o.lines = event.AppendString(append(o.lines, `{"cursor":`...), o.sub.Cursor())
	if complete {
		o.lines = append(o.lines, `,"complete":true`...)
	}
	o.lines = append(o.lines, "}\n"...)
	o.cursorAt, o.sinceCursor = time.Now(), 0
	o.server.awaitReader(o.w)
}

func (o *verdictWriter) send() error {
	if !o.started {
		o.started = true
		o.server.awaitReader(o.w)
		setType(o.w, schema.VerdictsType)
		o.w.Header().Set("Cache-Control", "no-store")
		o.w.Header().Set("Trailer", schema.ErrorTrailer)
	}
	if _, err := o.w.Write(o.lines); err != nil {
		return err
	}
	if o.lines = o.lines[:0]; cap(o.lines) > 4*cursorBytes {
		o.lines = nil
	}
	return http.NewResponseController(o.w).Flush()
}
