package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/query"
	"rove.example/rove/internal/server/httpapi"
)

const (
	// maxUnread is how many bytes may wait for a subscriber before its feed is paused.
	maxUnread = 1 << 20
	// batchBytes is how much Next decodes at a time. A slow subscriber keeps that as verdicts and as lines, at many times the size.
	batchBytes = 8 << 10
	// keptBytes is the largest buffer that is kept while it is hardly used.
	keptBytes = 32 << 10
	// pageBytes is the size of a page.
	pageBytes = 40
	// maxQuiet is the longest that Next waits.
	maxQuiet = 450 * time.Millisecond
)

// subscription carries a feed's verdicts from the core's goroutine to a subscriber's.
type subscription struct {
	node     *node
	outcomes verdict.Outcomes
	wake     chan struct{} // holds one ring
	held     atomic.Int64  // the size of unread and taken

	// These belong to the core's goroutine.
	feed   *query.Feed
	closed bool

	mu     sync.Mutex
	unread offers
	end    error

	// These belong to the subscriber's goroutine.
	cursor   query.Cursor
	taken    offers
	returned int // how many of taken's pages Next has returned
	verdicts []verdict.Verdict
	quiet    *time.Timer
}

// offers is a run of pages, with their items in one buffer.
type offers struct {
	items     []byte
	pages     []page
	histories []cluster.History // that the pages are in
	paused    bool              // the feed waits for them to be taken
}

type page struct {
	shard      int
	through    query.Place
	start, end int // in items
}

func (o *offers) used() int { return len(o.items) + pageBytes*len(o.pages) }
func (o *offers) size() int { return cap(o.items) + pageBytes*cap(o.pages) }

// emptied keeps the buffers, unless they are left over from catching up, or take room that the subscription lacks.
func (o *offers) emptied(room int) offers {
	if o.size() > keptBytes && (o.used() < o.size()/32 || room <= 0) {
		return offers{}
	}
	return offers{items: o.items[:0], pages: o.pages[:0]}
}

// room is how much more the subscription may hold.
func (s *subscription) room() int {
	return s.node.subscribers.room(s.node.cfg.Memory.Readers(), int(s.held.Load()))
}

// hold counts a change in the size of its buffers.
func (s *subscription) hold(more int) {
	if more != 0 {
		s.held.Add(int64(more))
		s.node.subscribers.bytes.Add(int64(more))
	}
}

// Subscribe implements httpapi.Backend.
func (n *node) Subscribe(after string, wanted request.Selection) (httpapi.Subscription, error) {
	if n.Standing().View == nil {
		return nil, request.ErrUnavailable
	}
	if !wanted.Follow {
		if err := n.checkRuled(context.Background()); err != nil {
			return nil, err
		}
	}
	s := &subscription{node: n, outcomes: wanted.Outcomes, wake: make(chan struct{}, 1)}
	s.quiet = time.AfterFunc(maxQuiet, s.Flush)
	n.subscribers.count.Add(1)
	err := n.command(context.Background(), func(done func(error)) {
		calls := n.core.Enter().Calls()
		calls.Open(after, wanted, func(from *query.Opening, err error) {
			if err == nil && !s.closed {
				s.cursor = from.Cursor
				s.feed = calls.Subscribe(from, s)
				s.feed.Room = s.room
			}
			done(err)
		})
	})
	if errors.Is(err, request.ErrBadCursor) { // it may be of the real cluster
		err = cmp.Or(n.checkRuled(context.Background()), err)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Hold implements httpapi.Backend.
func (n *node) Hold(ctx context.Context, after string, part cluster.Part) error {
	if n.Standing().View == nil {
		return request.ErrUnavailable
	}
	return n.command(ctx, func(done func(error)) { done(n.core.Enter().Calls().Hold(after, part)) })
}

// Offer implements query.Reader.
func (s *subscription) Offer(shard int, through query.Place, items []byte) bool {
	if s.node.store.Failed() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	o, size := &s.unread, s.unread.size()
	o.pages = append(o.pages, page{shard, through, len(o.items), len(o.items) + len(items)})
	o.items, o.histories = append(o.items, items...), s.feed.Histories()
	if s.hold(o.size() - size); o.used() > maxUnread || o.used() > batchBytes && s.room() <= 0 {
		o.paused = true
		s.feed.Pause()
		s.Flush()
	}
	return true
}

// End implements query.Reader.
func (s *subscription) End(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end = err
	if s.node.store.Failed() { // what it could not read looks like the end
		s.end = request.ErrUnavailable
	}
}

// Flush implements query.Reader.
func (s *subscription) Flush() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Next implements httpapi.Subscription.
func (s *subscription) Next(ctx context.Context) ([]verdict.Verdict, error) {
	if s.returned == len(s.taken.pages) {
		if err := s.take(ctx); err != nil {
			return nil, err
		}
	}
	s.verdicts = s.verdicts[:0]
	for left := batchBytes; left > 0 && s.returned < len(s.taken.pages); {
		items := s.nextItems(left)
		s.verdicts, left = query.ReadItems(s.verdicts, items, s.outcomes), left-len(items)
	}
	return s.verdicts, nil
}

// nextItems returns the rest of a page, or about so many bytes of it, and moves the cursor past them.
func (s *subscription) nextItems(bytes int) []byte {
	p := &s.taken.pages[s.returned]
	items, through := s.taken.items[p.start:p.end], p.through
	if len(items) > bytes {
		r := codec.NewReader(items)
		for len(items)-r.Len() < bytes && r.Err() == nil {
			through.After, _, _ = peerproto.ReadItem(&r)
		}
		items = items[:len(items)-r.Len()]
	}
	if p.start += len(items); p.start == p.end {
		through = p.through
		s.returned++
	}
	s.cursor.Places[p.shard], s.cursor.Histories = through, s.taken.histories
	return items
}

// take waits for offers, and takes all that there are. It returns the feed's end once none are left.
func (s *subscription) take(ctx context.Context) error {
	s.quiet.Reset(maxQuiet)
	select {
	case <-s.wake:
	case <-ctx.Done():
		return ctx.Err()
	}
	emptied := s.taken.emptied(s.room())
	if emptied.size() < s.taken.size() {
		s.hold(-s.taken.size())
		s.verdicts = nil // they alias the buffer
	}
	s.mu.Lock()
	s.taken, s.unread, s.returned = s.unread, emptied, 0
	end := s.end
	s.mu.Unlock()

	if s.taken.paused {
		s.node.poller.Post(func() {
			s.node.core.Enter()
			s.feed.Resume()
		})
	} else if len(s.taken.items) >= batchBytes {
		s.node.poller.Wake() // a feed reads this node's own shards a page to an iteration
	}
	if end != nil {
		s.Flush() // the next call must not wait
	}
	if len(s.taken.pages) > 0 {
		return nil
	}
	return end
}

// Cursor implements httpapi.Subscription.
func (s *subscription) Cursor() string { return s.cursor.String() }

// Close implements httpapi.Subscription.
func (s *subscription) Close() {
	s.quiet.Stop()
	s.node.poller.Post(func() {
		s.closed = true
		if s.feed != nil {
			s.feed.Close()
		}
		s.hold(-int(s.held.Load()))
		s.node.subscribers.count.Add(-1)
	})
}
