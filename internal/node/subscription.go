package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/api"
	"rove.example/rove/internal/bell"
	"rove.example/rove/internal/query"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/verdict"
)

const (
	// maxUnread is how many bytes wait for a subscriber. Past it, verdicts wait on their homes' disks.
	maxUnread = 2 << 20
	// maxQuiet is the longest that Next waits.
	maxQuiet = 450 * time.Millisecond
)

// subscription carries a feed's verdicts from the core's goroutine to a subscriber's.
type subscription struct {
	node     *node
	outcomes verdict.Outcomes
	wake     *bell.Bell

	// These belong to the core's goroutine.
	feed   *query.Feed
	closed bool

	mu     sync.Mutex
	unread offers
	after  []uint64 // the cursor's indexes once unread is taken
	end    error

	cursor   query.Cursor
	taken    offers
	verdicts []verdict.Verdict
	quiet    *time.Timer
}

type offers struct {
	items  []byte
	shards []int // whose index has moved
}

// Subscribe implements api.Backend.
func (n *node) Subscribe(after string, outcomes verdict.Outcomes, follow bool) (api.Subscription, error) {
	if n.Standing().View == nil {
		return nil, request.ErrUnavailable
	}
	wake, err := bell.New()
	if err != nil {
		return nil, err
	}
	s := &subscription{node: n, outcomes: outcomes, wake: wake, quiet: time.AfterFunc(maxQuiet, wake.Ring)}
	err = n.command(context.Background(), func(done func(error)) {
		calls := n.core.Enter().Calls()
		calls.Resolve(after, func(cursor query.Cursor, err error) {
			if err == nil && !s.closed {
				s.cursor, s.after = cursor, slices.Clone(cursor.After)
				s.feed = calls.Subscribe(cursor, outcomes, follow, s)
			}
			done(err)
		})
	})
	if err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Offer implements query.Reader.
func (s *subscription) Offer(shard int, through uint64, items []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unread.items)+8*len(s.unread.shards) > maxUnread || s.node.store.Failed() {
		return false
	}
	s.unread.items, s.unread.shards = append(s.unread.items, items...), append(s.unread.shards, shard)
	s.after[shard] = through
	return true
}

// End implements query.Reader.
func (s *subscription) End(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end = err
}

// Flush implements query.Reader.
func (s *subscription) Flush() { s.wake.Ring() }

// Next implements api.Subscription.
func (s *subscription) Next(ctx context.Context) ([]verdict.Verdict, error) {
	s.quiet.Reset(maxQuiet)
	stop := context.AfterFunc(ctx, s.Flush)
	err := cmp.Or(s.wake.Wait(), ctx.Err())
	if stop(); err != nil {
		return nil, err
	}
	s.mu.Lock()
	s.taken, s.unread = s.unread, offers{s.taken.items[:0], s.taken.shards[:0]}
	for _, shard := range s.taken.shards {
		s.cursor.After[shard] = s.after[shard]
	}
	end := s.end
	s.mu.Unlock()

	s.verdicts = query.ReadItems(s.verdicts[:0], s.taken.items, s.outcomes)
	if end != nil {
		s.Flush() // the next call must not wait
		if len(s.verdicts) == 0 {
			return nil, end
		}
	}
	return s.verdicts, nil
}

// Cursor implements api.Subscription.
func (s *subscription) Cursor() string { return s.cursor.String() }

// Close implements api.Subscription.
func (s *subscription) Close() {
	s.quiet.Stop()
	_ = s.wake.Close() // it holds no data
	s.node.poller.Post(func() {
		if s.closed = true; s.feed != nil {
			s.feed.Close()
		}
	})
}
