package httpapi

import (
	"context"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/server/ingest"
)

const (
	// cursorInterval, plus the half second that Next may take, stays under a second.
	cursorInterval = 400 * time.Millisecond
	// cursorBytes of verdicts bring a cursor sooner. Sockets swallow megabytes in one interval, which take a slow reader seconds.
	cursorBytes = 256 << 10
	// heldBytes of lines are sent even in the middle of a batch, where no cursor can stand.
	heldBytes = 2 * cursorBytes
	// followerBytes take their place for a follower, whose lines wait for no cursor.
	followerBytes = 32 << 10
	// maxFormBytes is room for any cursor.
	maxFormBytes    = 256 << 10
	listingAttempts = 3
	// maxFollowers bounds a node's idle work, since each follower renews its place in every shard.
	maxFollowers = 128
)

var errFollowers = refusal(schema.Busy, "this node already has %d followers of verdicts: use another node", maxFollowers)

// verdictWriter is one answer to GET /v1/verdicts.
type verdictWriter struct {
	server      *Server
	w           http.ResponseWriter
	sub         Subscription
	follow      bool
	filter      request.Filter
	lines       []byte
	cursorAt    time.Time
	sinceCursor int  // bytes of verdicts
	started     bool // the status is sent
}

// getVerdicts also takes its parameters as a posted form, since proxies limit a URL, and a cursor grows with the shards.
func (s *Server) getVerdicts(w http.ResponseWriter, r *http.Request) {
	err := readForm(w, r)
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	wanted, filter, err := selection(r.Form)
	if err == nil && wanted.Follow && !mayLast(r) {
		err = errCrowded
	}
	if err == nil && wanted.Follow {
		defer s.followers.Add(-1)
		if s.followers.Add(1) > maxFollowers {
			err = errFollowers
		}
	} else if err == nil {
		err = s.listings.take(r.Context(), turnWait)
	}
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()

	out := verdictWriter{server: s, w: w, follow: wanted.Follow, filter: filter}
	// If verdicts expire under a listing that has sent nothing, it begins again. It then either owes them no more,
	// or is refused with a cursor that resumes past them.
	for range listingAttempts {
		err = out.read(ctx, r.Form.Get("after"), wanted)
		if _, refused := errors.AsType[*request.Loss](err); refused || out.started || !errors.Is(err, request.ErrGone) {
			break
		}
		err = request.ErrUnavailable
	}
	if err != nil && s.ctx.Err() != nil {
		err = ingest.ErrStopping
	}
	if err != nil && out.started {
		w.Header().Set(schema.ErrorTrailer, string(describe(err).Code))
	} else if err != nil {
		s.refuse(w, r, err)
	}
}

// postHold hears how far a slow reader has got.
func (s *Server) postHold(w http.ResponseWriter, r *http.Request) {
	var wanted request.Selection
	err := readForm(w, r)
	if err == nil {
		wanted, _, err = selection(r.Form)
	}
	if err == nil {
		err = s.backend.Hold(r.Context(), r.Form.Get("after"), wanted.Part)
	}
	if err != nil {
		s.refuse(w, r, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func readForm(w http.ResponseWriter, r *http.Request) error {
	if r.Method != http.MethodPost {
		r.Form = r.URL.Query()
		return nil
	}
	if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != schema.FormType {
		return refusal(schema.BadRequest, "the body must be a form, with the Content-Type %s", schema.FormType)
	}
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(bodyTimeout)) // not every ResponseWriter has deadlines
	r.Body = http.MaxBytesReader(w, r.Body, maxFormBytes)
	if err := r.ParseForm(); err != nil {
		return refusal(schema.BadRequest, "reading the form: %v", err)
	}
	_ = control.SetReadDeadline(time.Time{}) // or the stream would end with it
	return checkParameters(r, r.Form)
}

func selection(query url.Values) (wanted request.Selection, filter request.Filter, err error) {
	if filter, err = filterIn(query); err != nil {
		return wanted, filter, err
	}
	wanted.Outcomes, wanted.LiveOnly = filter.Outcomes, !filter.Shadow
	if text := query.Get("part"); text != "" {
		if err := wanted.Part.UnmarshalText([]byte(text)); err != nil {
			return wanted, filter, refusal(schema.BadRequest, "part %v", err)
		}
	}
	if text := query.Get("follow"); text != "" {
		if wanted.Follow, err = strconv.ParseBool(text); err != nil {
			return wanted, filter, refusal(schema.BadRequest, "follow must be true or false, not %.40q", text)
		}
	}
	return wanted, filter, nil
}

// read answers from a new subscription.
func (o *verdictWriter) read(ctx context.Context, after string, wanted request.Selection) (err error) {
	if o.sub, err = o.server.backend.Subscribe(after, wanted); err != nil {
		return err
	}
	defer o.sub.Close()
	o.lines, o.sinceCursor, o.cursorAt = nil, 0, time.Now()
	if o.follow { // a reader that began at the start or the present needs a cursor to resume from
		o.appendCursor(false)
		if err := o.send(); err != nil {
			return err
		}
	}
	return o.run(ctx)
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
		if err := o.add(verdicts); err != nil {
			return err
		}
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

func (o *verdictWriter) mostHeld() int {
	if o.follow {
		return followerBytes
	}
	return heldBytes
}

func (o *verdictWriter) add(verdicts []verdict.Verdict) error {
	for i := range verdicts {
		if !o.filter.Matches(&verdicts[i]) {
			continue
		}
		if len(o.lines) >= o.mostHeld() {
			o.server.awaitReader(o.w)
			if err := o.send(); err != nil {
				return err
			}
		}
		before := len(o.lines)
		o.lines = append(verdict.AppendJSON(o.lines, &verdicts[i]), '\n')
		o.sinceCursor += len(o.lines) - before
	}
	return nil
}

func (o *verdictWriter) appendCursor(complete bool) {
	o.lines = event.AppendString(append(o.lines, `{"cursor":`...), o.sub.Cursor())
	if complete {
		o.lines = append(o.lines, `,"complete":true`...)
	} else if o.follow && o.server.backend.Standing().unfit() != "" { // it can't tell machines that are down from its being cut off
		o.lines = append(o.lines, `,"ready":false`...)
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
		o.w.Header().Set("X-Accel-Buffering", "no") // or nginx holds lines back until it has a buffer full
		o.w.Header().Set("Trailer", schema.ErrorTrailer)
	}
	if _, err := o.w.Write(o.lines); err != nil {
		return err
	}
	o.lines = o.lines[:0]
	if cap(o.lines) > 2*o.mostHeld() {
		o.lines = nil
	}
	return http.NewResponseController(o.w).Flush()
}
