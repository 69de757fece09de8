package query

import (
	"io"
	"time"

	"rove.example/rove/internal/codec"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/verdict"
	"rove.example/rove/internal/wire"
)

const (
	// renewEvery is how often a follower confirms its place with each home.
	renewEvery = 2 * time.Second
	// Every shard is asked for a small page at once. While one has more, its pages grow, and
	// only askedBytes of those are in flight. So many shards that are a little behind catch up together.
	smallPage, largePage = 1 << 10, 64 << 10
	pageGrowth           = 4
	askedBytes           = 1 << 20
	// horizonCheck is how long a follower's first verdicts wait for the news that its cursor has expired.
	horizonCheck = 300 * time.Millisecond
)

// Reader takes a feed's verdicts. The core calls it, so it must not block.
type Reader interface {
	// Offer gives all of a shard's wanted verdicts up to a log index, as the items
	// of a wire.Page, which the reader must copy. A reader that is full returns
	// false, and is offered them again later.
	Offer(shard int, through uint64, items []byte) bool
	// Flush follows a run of offers, and End.
	Flush()
	// End is the last offer: io.EOF after a complete read, or why there is none.
	End(err error)
}

// Feed merges every shard's verdicts for one reader.
type Feed struct {
	calls    *Calls
	id       uint64
	reader   Reader
	outcomes verdict.Outcomes
	follow   bool
	// From oldAt on, verdicts may have expired since the reading began.
	oldAt time.Duration

	shards  []feedShard
	unread  int // without follow: shards that have not reached their target
	asked   int // the sum of the shards' asked
	backlog []int
	giveUp  time.Duration
	begun   bool
	offered bool
	closed  bool
}

type feedShard struct {
	after  uint64
	target uint64 // without follow: where to stop
	epoch  uint64 // in which it was last asked
	askAt  time.Duration
	limit  int  // of its largest page since it was last up to date
	asked  int  // the same, while a grown page is in flight
	queued bool // it is in the backlog
}

// Subscribe feeds a reader the verdicts after a cursor: all that are final now, or with follow also all to come.
func (c *Calls) Subscribe(from Cursor, outcomes verdict.Outcomes, follow bool, reader Reader) *Feed {
	f := &Feed{
		calls: c, id: c.env.NewVersion(), reader: reader, outcomes: outcomes, follow: follow,
		oldAt: from.Since + min(c.env.Retain, c.env.RetainIdle), shards: make([]feedShard, len(from.After)),
	}
	for i, after := range from.After {
		f.shards[i].after = after
	}
	c.feeds = append(c.feeds, f)
	switch {
	case !follow:
		c.fence(0, giveUpAfter, f.begin)
	case c.env.Now > f.oldAt:
		c.fence(0, horizonCheck, f.begin)
	default:
		f.begin(nil, false)
	}
	return f
}

// Close ends the feed without a word to its reader.
func (f *Feed) Close() { f.closed = true }

func (f *Feed) end(err error) {
	if !f.closed {
		f.closed = true
		f.reader.End(err)
		f.reader.Flush()
	}
}

// missed reports whether verdicts that the reader is owed have expired.
func (f *Feed) missed(s *feedShard, purged uint64) bool {
	return purged > s.after && f.calls.env.Now > f.oldAt
}

func (f *Feed) begin(fences []wire.Fenced, complete bool) {
	for i, fence := range fences {
		s := &f.shards[i]
		if f.missed(s, fence.Purged) {
			f.end(request.ErrGone)
		}
		if s.target = fence.LastVerdict; s.after < s.target {
			f.unread++
		}
	}
	switch {
	case f.follow:
	case !complete:
		f.end(request.ErrUnavailable)
	case f.unread == 0:
		f.end(io.EOF)
	}
	f.begun, f.giveUp = true, f.calls.env.Now+giveUpAfter
	f.tick()
}

func (f *Feed) tick() {
	if f.closed || !f.begun {
		return
	}
	now := f.calls.env.Now
	if !f.follow && now >= f.giveUp {
		f.end(request.ErrUnavailable)
		return
	}
	for i := range f.shards {
		if s := &f.shards[i]; now >= s.askAt && !s.queued && (f.follow || s.after < s.target) {
			f.ask(i, smallPage)
		}
	}
	f.askForMore()
}

func (f *Feed) viewChanged() {
	for i := range f.shards {
		if s := &f.shards[i]; s.epoch != f.calls.env.View.Shards[i].Epoch {
			s.askAt = 0
		}
	}
}

func (f *Feed) ask(shard, limit int) {
	env, s := f.calls.env, &f.shards[shard]
	home, route := env.Route(shard)
	m := wire.Read{ID: f.id, After: s.after, Limit: limit, Outcomes: f.outcomes, Follow: f.follow}
	env.Out.Send(home, m.Append(env.Out.Scratch(), route))
	s.epoch, s.askAt, s.limit = route.Epoch, env.Now+resendAfter, max(s.limit, limit)
	if f.setAsked(s, 0); limit > smallPage {
		f.setAsked(s, limit)
	}
}

func (f *Feed) setAsked(s *feedShard, bytes int) {
	f.asked, s.asked = f.asked-s.asked+bytes, bytes
}

func (f *Feed) askForMore() {
	for len(f.backlog) > 0 && f.asked < askedBytes {
		shard := f.backlog[0]
		f.backlog, f.shards[shard].queued = f.backlog[1:], false
		f.ask(shard, min(pageGrowth*f.shards[shard].limit, largePage))
	}
}

func (f *Feed) page(p *wire.Page) {
	if f.closed {
		return
	}
	s, now := &f.shards[p.Shard], f.calls.env.Now
	if p.Answer {
		f.setAsked(s, 0)
		f.giveUp = now + giveUpAfter
		if !p.More && !s.queued {
			s.limit = smallPage
		}
	}
	switch {
	case p.After > s.after: // a page was lost or refused
		s.askAt = min(s.askAt, now+resendAfter/3)
		return
	case f.missed(s, p.Purged) && p.After == s.after:
		f.end(request.ErrGone)
		return
	case p.Through > s.after && !f.offer(p):
		s.askAt = now + resendAfter/3
		return
	case p.More && !s.queued && (f.follow || s.after < s.target):
		s.queued, f.backlog = true, append(f.backlog, p.Shard)
	case p.Answer && f.follow:
		// Spread the renewals, so that they don't all fall on one tick.
		s.askAt = now + renewEvery/2 + time.Duration(f.calls.env.Rand.Int64N(int64(renewEvery)))
	}
	f.askForMore()
	if !f.follow && f.unread == 0 {
		f.end(io.EOF)
	}
}

// offer passes on the part of a page that the reader does not have.
func (f *Feed) offer(p *wire.Page) bool {
	s, items := &f.shards[p.Shard], p.Items
	for r := codec.NewReader(items); r.Len() > 0; items = r.Rest() {
		if index, _, _ := wire.ReadItem(&r); index > s.after {
			break
		}
	}
	if !f.reader.Offer(p.Shard, p.Through, items) {
		return false
	}
	if s.after < s.target && p.Through >= s.target {
		f.unread--
	}
	s.after, f.offered = p.Through, f.offered || len(items) > 0
	return true
}

// ReadItems appends the wanted verdicts of an offer to list. They alias items.
func ReadItems(list []verdict.Verdict, items []byte, wanted verdict.Outcomes) []verdict.Verdict {
	for r := codec.NewReader(items); r.Len() > 0; {
		_, key, verdicts := wire.ReadItem(&r)
		for v := range wire.Verdicts(key, verdicts) {
			if wanted.Has(v.Outcome) {
				list = append(list, v)
			}
		}
	}
	return list
}
