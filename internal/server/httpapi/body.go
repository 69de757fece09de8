package httpapi

import (
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/ingest"
)

const (
	// bodyTimeout bounds how long a slow sender can hold a share of the budget.
	bodyTimeout = 10 * time.Second
	// postTimeout is how long a body waits for room, in all, before it gets 429.
	postTimeout = limits.PostQueue
	// stalledAfter is how long a body may make no progress while others wait for its room.
	stalledAfter = postTimeout / 2
	// skimTimeout is how long a refused body waits for its turn to be searched for answers.
	skimTimeout = 2 * time.Second
	// firstChunk is the most room that a body gets before any of it has arrived.
	firstChunk = 16 << 10
)

var errStalled = refusal(schema.Busy, "the body stopped arriving while others waited for its room: send it again, to any node")

// checkLength refuses a request whose body, if it has one, would be taken for an empty one and never read.
func checkLength(r *http.Request) error {
	if r.ContentLength == 0 && r.Header["Content-Length"] == nil {
		return refusal(schema.BadRequest, "the request states no Content-Length, and is not in the chunks of HTTP/1.1")
	}
	return nil
}

// readBody fills p, taking its room from the budget first. It sets the body's place once its first chunk has come.
func (s *Server) readBody(w http.ResponseWriter, r *http.Request, p *ingest.Body, place *ingest.Place, extra *overtime) error {
	body := s.watchUpload(w, r.Body)
	defer body.end()
	stated, limit := r.ContentLength >= 0, event.MaxBodyBytes
	if stated {
		limit = int(r.ContentLength)
	}
	filled, timeout := 0, postTimeout
	for size := min(firstChunk, limit); ; size = min(size*4, limit) {
		if stated && filled > 0 {
			size = limit
		}
		asked := time.Now()
		text, ok := p.Grow(r.Context(), size, timeout)
		if !ok && stated && filled > 0 {
			text, ok = s.awaitRoom(r.Context(), p, size, extra)
		}
		if !ok {
			p.Truncate(filled)
			return errBusy
		}
		timeout -= time.Since(asked)
		var err error
		for n := 0; filled < size && err == nil; filled += n {
			n, err = body.Read(text[filled:])
		}
		if size <= firstChunk {
			*place = s.ingest.Recognize(p, text[:filled])
		}
		if err == nil && size < limit {
			continue
		}
		if err == nil && !stated {
			if _, err = io.CopyN(io.Discard, body, 1); err == nil {
				return errBodyTooLarge
			}
		}
		if p.Truncate(filled); err != nil && !errors.Is(err, io.EOF) {
			return unreadable(err)
		}
		return nil
	}
}

// overtime is how long a body has waited for room past postTimeout. Its last bytes may have waited as long at its sender.
type overtime struct{ from, to time.Time }

// without returns when a byte would have arrived if there had been no such wait.
func (o overtime) without(arrived time.Time) time.Time {
	return arrived.Add(-min(max(arrived.Sub(o.from), 0), o.to.Sub(o.from)))
}

// waitsOn reports whether a large body should stay in a line that it has been in since a time.
// A refusal costs a reading of the whole body and brings another try, so it is for a line that is too long or stands still.
func (s *Server) waitsOn(since time.Time) bool {
	return time.Since(since) < movingTimeout && time.Since(s.ingest.MovedAt()) < quotaTimeout
}

// awaitRoom is Grow for a body whose postTimeout is over. It goes in steps, and before each has the deadlines wait for the body.
func (s *Server) awaitRoom(ctx context.Context, p *ingest.Body, size int, extra *overtime) (text []byte, ok bool) {
	for extra.from = time.Now(); !ok && ctx.Err() == nil && s.waitsOn(extra.from); {
		s.backend.NoteUnread(postTimeout + time.Since(extra.from))
		text, ok = p.Grow(ctx, size, postTimeout)
	}
	extra.to = time.Now()
	return text, ok
}

// upload is a body that holds room while it arrives. It is cut off if it stalls while others wait for room.
type upload struct {
	body    io.Reader
	control *http.ResponseController
	ingest  *ingest.Server

	mu      sync.Mutex
	timer   *time.Timer
	arrived int  // bytes since the last check
	reading bool // it waits for its sender, and not for room
	cut     bool
	over    bool
}

func (s *Server) watchUpload(w http.ResponseWriter, body io.Reader) *upload {
	u := &upload{body: body, control: http.NewResponseController(w), ingest: s.ingest}
	_ = u.control.SetReadDeadline(time.Now().Add(bodyTimeout)) // not every ResponseWriter has deadlines
	u.mu.Lock()
	defer u.mu.Unlock()
	u.timer = time.AfterFunc(stalledAfter, u.check)
	return u
}

// Read implements io.Reader.
func (u *upload) Read(p []byte) (int, error) {
	u.mu.Lock()
	u.reading = true
	u.mu.Unlock()
	n, err := u.body.Read(p)
	u.mu.Lock()
	defer u.mu.Unlock()
	u.reading, u.arrived = false, u.arrived+n
	if u.cut {
		return n, errStalled
	}
	return n, err
}

func (u *upload) check() {
	// Less than a packet in stalledAfter is no progress.
	const progressBytes = 1 << 10
	u.mu.Lock()
	defer u.mu.Unlock()
	switch {
	case u.over:
	case u.reading && u.arrived < progressBytes && u.ingest.Load().ForRoom > 0:
		u.cut = true
		_ = u.control.SetReadDeadline(time.Now())
	default:
		u.arrived = 0
		u.timer.Reset(stalledAfter)
	}
}

func (u *upload) end() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.over = true
	u.timer.Stop()
}

// unreadable is the refusal of a body that did not arrive whole.
func unreadable(err error) error {
	switch {
	case errors.Is(err, errStalled):
		return err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return refusal(schema.Unavailable, "the body did not arrive within %v: send it again, or in smaller parts", bodyTimeout)
	}
	return refusal(schema.BadRequest, "the body can't be read: %v", err)
}

// decoded returns the request with its Content-Encoding undone. The limits on a body count what comes out.
func decoded(r *http.Request) (*http.Request, error) {
	switch encoding := strings.Join(r.Header["Content-Encoding"], ","); strings.ToLower(encoding) {
	case "", "identity":
		return r, nil
	case "gzip", "x-gzip":
		plain := *r
		plain.Body, plain.ContentLength = &gzipBody{ReadCloser: r.Body}, -1
		return &plain, nil
	default:
		return r, refusal(schema.UnsupportedEncoding, "the Content-Encoding %.100q is not supported: send gzip, or a plain body", encoding)
	}
}

// gzipBody reads nothing until it is read itself, when the handler has set its deadline.
type gzipBody struct {
	io.ReadCloser
	plain *gzip.Reader
}

// Read implements io.Reader.
func (b *gzipBody) Read(p []byte) (n int, err error) {
	if b.plain == nil {
		if b.plain, err = gzip.NewReader(b.ReadCloser); err != nil {
			return 0, err
		}
	}
	return b.plain.Read(p)
}

// noteAnswers has the deadlines wait that a body which is refused unparsed may meet, and its next try count from this one.
func (s *Server) noteAnswers(w http.ResponseWriter, r *http.Request, standing *Standing, p *ingest.Body, arrived time.Time, extra overtime, stalled bool) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), skimTimeout)
	defer cancel()
	answers := s.ingest.Answers(ctx, *cmp.Or(standing.AnswerTypes, &[]string{clientproto.EveryType}), p, func() io.Reader {
		if stalled {
			return http.NoBody
		}
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(postTimeout)) // not every ResponseWriter has deadlines
		return r.Body
	})
	if arrived.IsZero() { // it had not all been read
		arrived = extra.without(connectionOf(r).lastArrival())
	}
	s.backend.NoteWaiting(answers, time.Since(arrived))
	s.backend.NoteUnread(time.Since(arrived)) // another event may wait for one of the rest
}
