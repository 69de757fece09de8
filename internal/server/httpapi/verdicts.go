package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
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
	query := r.URL.Query()
	after := query.Get("after")
	wanted, err := selection(query)
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	sub, err := s.backend.Subscribe(after, wanted)
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	defer sub.Close()
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()

	out := verdictWriter{server: s, w: w, sub: sub, follow: wanted.Follow, cursorAt: time.Now()}
	// Nothing can refuse such a call any more. And a reader that began at the present needs a cursor to resume from.
	if wanted.Follow && (after == "" || after == "now") {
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

func selection(query url.Values) (wanted request.Selection, err error) {
	for _, list := range query["outcome"] {
		if list == "" {
			continue
		}
		more, err := verdict.ParseOutcomes(list)
		if err != nil {
			return wanted, refusal(schema.BadRequest, "outcome: %v", err)
		}
		wanted.Outcomes |= more
	}
	wanted.Outcomes = cmp.Or(wanted.Outcomes, verdict.AllOutcomes)
	if text := query.Get("part"); text != "" {
		if err := wanted.Part.UnmarshalText([]byte(text)); err != nil {
			return wanted, refusal(schema.BadRequest, "part %v", err)
		}
	}
	if text := query.Get("follow"); text != "" {
		if wanted.Follow, err = strconv.ParseBool(text); err != nil {
			return wanted, refusal(schema.BadRequest, "follow must be true or false, not %.40q", text)
		}
	}
	return wanted, nil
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
