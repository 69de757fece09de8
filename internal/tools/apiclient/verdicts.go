package apiclient

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	json "github.com/goccy/go-json"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

const (
	// silenceLimit is how long a node may send nothing. It owes a cursor every second.
	silenceLimit = 2500 * time.Millisecond
	// resumeLimit is how long a stream that does not follow goes on trying without progress.
	resumeLimit = 10 * time.Second
	// unreadyLimit is how long a follower stays with a node that says it is not ready. The others may be no better.
	unreadyLimit = 2 * time.Second
	maxLineBytes = 16 << 20
	// maxQueryBytes is the longest query that goes in a URL. Proxies commonly allow 8 KiB.
	maxQueryBytes = 7 << 10

	verdictsPath = "/v1/verdicts"
)

// Query selects verdicts.
type Query struct {
	After    string           // a cursor; empty means from the start
	Outcomes verdict.Outcomes // zero means all
	Filter   request.Filter   // its own Outcomes don't count
	Part     cluster.Part
	Follow   bool
	// PastLoss begins with what is left after the cursor, whatever has been lost until the stream opens. A later loss is still an error.
	PastLoss bool
	// OnCursor is called from Next with each cursor, once all verdicts before it were returned.
	OnCursor func(cursor string)
	// OnBreak is called from Next each time that the stream has to be resumed.
	OnBreak func(cause error)
	// OnWait is called from Next before it reads from the network, the moment to flush buffered output.
	OnWait func()
	// Stored, if set, returns the cursor from which the caller would start again, where that lags behind the stream's.
	// It is called from another goroutine.
	Stored func() string
}

// Verdicts reads the cluster's verdicts, for one goroutine. When a node fails it
// resumes on the next, and hides only the verdicts that the resumption repeats.
type Verdicts struct {
	ctx    context.Context
	client *Client
	query  Query // After is the latest cursor

	holder      holder
	stopHolding context.CancelFunc

	node     int
	response *http.Response // nil while not connected
	lines    *bufio.Scanner
	watchdog *time.Timer
	hangUp   context.CancelCauseFunc
	readyAt  time.Time // when it connected, or the node last was ready

	sinceCursor []string            // ids of the verdicts read since the cursor
	repeats     map[string]struct{} // ids returned before a break, and due again
	failures    int
	refusals    int // the latest failures that waiting won't mend
	failedAt    time.Time
	complete    bool
	line        verdictLine
	verdict     verdict.Verdict
}

// verdictLine is any line of the stream.
type verdictLine struct {
	ID string `json:"id"`
	verdict.JSON
	Cursor   string `json:"cursor"`
	Complete bool   `json:"complete"`
	Ready    *bool  `json:"ready"`
}

// Verdicts opens a stream on the first node that answers. Ending ctx ends a waiting Next.
func (c *Client) Verdicts(ctx context.Context, q Query) (*Verdicts, error) {
	s := &Verdicts{ctx: ctx, client: c, query: q, node: int(c.current.Load()), repeats: map[string]struct{}{}}
	var failure error
	for range c.urls {
		switch err := s.begin(); {
		case err == nil:
			s.holder.cursor = s.query.After
			ctx, s.stopHolding = context.WithCancel(ctx)
			go s.holder.run(ctx, c, q)
			return s, nil
		case s.isFinal(err):
			return nil, err
		case Temporary(err):
			failure = err
		}
		s.node = (s.node + 1) % len(c.urls)
	}
	return nil, failure
}

// begin connects for the first time. A cursor past a loss lasts only for seconds, so it is used at once.
// If losses never cease, the caller hears of them.
func (s *Verdicts) begin() error {
	for began := time.Now(); ; {
		err := s.connect()
		resume := CursorPastLoss(err)
		if resume == "" || !s.query.PastLoss || time.Since(began) > resumeLimit {
			return err
		}
		s.query.After = resume
	}
}

// isFinal counts a failure, and reports whether no node is worth another try.
func (s *Verdicts) isFinal(err error) bool {
	if Temporary(err) {
		s.refusals = 0
		return false
	}
	s.refusals++
	return !OfOneNode(err) || s.refusals >= len(s.client.urls)
}

// EachVerdict reads a listing to its end, and returns the cursor after it. A verdict is valid as one from Next is.
func (c *Client) EachVerdict(ctx context.Context, q Query, visit func(*verdict.Verdict)) (cursor string, err error) {
	listing, err := c.Verdicts(ctx, q)
	if err != nil {
		return "", err
	}
	defer listing.Close()
	for {
		v, err := listing.Next()
		if errors.Is(err, io.EOF) {
			return listing.Cursor(), nil
		} else if err != nil {
			return "", err
		}
		visit(v)
	}
}

// Next waits for a verdict. The struct is reused by the next call, but its strings may be kept.
// Without Follow it returns io.EOF after the last one.
func (s *Verdicts) Next() (*verdict.Verdict, error) {
	for !s.complete {
		found, err := s.readLine()
		if found {
			return &s.verdict, nil
		}
		if err != nil {
			if err := s.prepareResume(err); err != nil {
				return nil, err
			}
		}
	}
	return nil, io.EOF
}

// Line is the JSON of the verdict that Next returned last, valid until the next call.
func (s *Verdicts) Line() []byte { return s.lines.Bytes() }

// Cursor is the latest cursor. Resuming from it misses nothing, and repeats what came after it.
func (s *Verdicts) Cursor() string { return s.query.After }

// Close ends the stream. It must not run beside Next.
func (s *Verdicts) Close() {
	s.stopHolding()
	s.disconnect()
}

func (s *Verdicts) disconnect() {
	if s.response != nil {
		s.hangUp(nil)
		s.response.Body.Close()
		s.response = nil
	}
}

func (q *Query) parameters() url.Values {
	filter := q.Filter
	filter.Outcomes = q.Outcomes
	query := filter.Parameters()
	if q.After != "" {
		query.Set("after", q.After)
	}
	if q.Part.Count() > 1 {
		query.Set("part", q.Part.String())
	}
	return query
}

func (s *Verdicts) connect() error {
	query := s.query.parameters()
	if s.query.Follow {
		query.Set("follow", "true")
	}
	ctx, hangUp := context.WithCancelCause(s.ctx)
	silent := fmt.Errorf("%s has gone silent", s.client.shown[s.node])
	s.hangUp, s.watchdog = hangUp, time.AfterFunc(silenceLimit, func() { hangUp(silent) })
	defer s.watchdog.Stop()
	response, err := s.request(ctx, query.Encode())
	if err != nil {
		hangUp(nil)
		return err
	}
	if kind := response.Header.Get("Content-Type"); !strings.HasPrefix(kind, schema.VerdictsType) {
		hangUp(nil)
		response.Body.Close()
		return fmt.Errorf("%s is not a rove node: its /v1/verdicts has the content type %q, not %s", s.client.shown[s.node], kind, schema.VerdictsType)
	}
	s.response, s.lines = response, bufio.NewScanner(watchedReader{response.Body, s.watchdog, &s.holder, s.query.OnWait})
	s.readyAt = time.Now()
	s.lines.Buffer(make([]byte, 64<<10), maxLineBytes)
	return nil
}

func (s *Verdicts) request(ctx context.Context, query string) (*http.Response, error) {
	if len(query) > maxQueryBytes {
		return s.client.open(ctx, s.node, http.MethodPost, verdictsPath, []byte(query))
	}
	return s.client.open(ctx, s.node, http.MethodGet, verdictsPath+"?"+query, nil)
}

// watchedReader runs the watchdog only while it waits, so a slow caller does not look like a silent node.
type watchedReader struct {
	body     io.Reader
	watchdog *time.Timer
	holder   *holder
	onWait   func()
}

func (r watchedReader) Read(p []byte) (int, error) {
	if r.onWait != nil {
		r.onWait()
	}
	r.watchdog.Reset(silenceLimit)
	defer r.watchdog.Stop()
	r.holder.noteWaiting(true)
	defer r.holder.noteWaiting(false)
	return r.body.Read(p)
}

// readLine reads one line, and reports whether it was a new verdict.
func (s *Verdicts) readLine() (found bool, err error) {
	if s.response == nil {
		if err := s.connect(); err != nil {
			return false, err
		}
	}
	if !s.lines.Scan() {
		return false, s.whyEnded()
	}
	line := &s.line
	*line = verdictLine{}
	if err := json.Unmarshal(s.lines.Bytes(), line); err != nil {
		return false, errors.Join(s.lines.Err(), fmt.Errorf("a broken line in the verdict stream: %w", err))
	}
	if line.ID == "" {
		s.takeCursor()
		return false, s.checkReady()
	}
	if err := line.Into(&s.verdict); err != nil {
		return false, err
	}
	s.sinceCursor = append(s.sinceCursor, line.ID)
	if _, repeat := s.repeats[line.ID]; repeat {
		delete(s.repeats, line.ID)
		return false, nil
	}
	s.failures = 0
	return true, nil
}

func (s *Verdicts) takeCursor() {
	s.complete = s.line.Complete
	if s.line.Cursor == "" {
		return
	}
	if s.query.Follow {
		s.failures = 0
	}
	clear(s.sinceCursor)
	s.query.After, s.sinceCursor = s.line.Cursor, s.sinceCursor[:0]
	s.holder.noteCursor(s.query.After)
	if s.query.OnCursor != nil {
		s.query.OnCursor(s.query.After)
	}
}

// checkReady leaves a node that may be cut off. It goes on sending cursors, so its silence won't show that.
func (s *Verdicts) checkReady() error {
	if s.line.Ready == nil || *s.line.Ready {
		s.readyAt = time.Now()
	} else if time.Since(s.readyAt) > unreadyLimit {
		return fmt.Errorf("%s is not ready, and may not hear of new verdicts", s.client.shown[s.node])
	}
	return nil
}

// askForLoss returns the refusal of the cursor, with the one that resumes past the loss. Only a listing waits for slow shards to give it.
func (s *Verdicts) askForLoss() error {
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	response, err := s.request(ctx, s.query.parameters().Encode())
	if err != nil {
		return err
	}
	response.Body.Close()
	return request.ErrGone
}

func (s *Verdicts) whyEnded() error {
	if err := s.lines.Err(); err != nil {
		return fmt.Errorf("the verdict stream broke: %w", err)
	}
	switch code := schema.Code(s.response.Trailer.Get(schema.ErrorTrailer)); code {
	case schema.CursorGone:
		return s.askForLoss()
	case schema.Unavailable:
		return &Error{http.StatusServiceUnavailable, schema.Error{Code: code, Message: request.ErrUnavailable.Error()}}
	}
	return errors.New("the verdict stream ended early")
}

// prepareResume returns nil if the stream should go on at the next node.
func (s *Verdicts) prepareResume(cause error) error {
	s.disconnect()
	if s.failures == 0 {
		s.failedAt = time.Now()
	}
	if err := s.ctx.Err(); err != nil {
		return err
	}
	if s.isFinal(cause) || (!s.query.Follow && time.Since(s.failedAt) > resumeLimit) {
		return cause
	}
	if s.query.OnBreak != nil {
		s.query.OnBreak(cause)
	}
	for _, id := range s.sinceCursor {
		s.repeats[id] = struct{}{}
	}
	s.sinceCursor = nil
	nodes := len(s.client.urls)
	s.node = (s.node + 1) % nodes
	s.failures++
	if s.failures%nodes == 0 {
		return pause(s.ctx, s.failures/nodes-1)
	}
	return nil
}
