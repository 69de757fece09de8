package query

import (
	"io"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// refusalPause is how long a page that the reader refused waits to be read again.
	refusalPause = 100 * time.Millisecond
	// maxOverrun is how many bytes of new verdicts a paused reader is still given.
	maxOverrun = 1 << 20
)

// Reader takes a feed's verdicts. The core calls it, so it must not block.
type Reader interface {
	// Offer gives all of a shard's wanted verdicts up to a place, as the items
	// of a peerproto.Page, which the reader must copy. A reader that returns false is
	// offered them again later. One that is merely slow should Pause the feed.
	Offer(shard int, through Place, items []byte) bool
	// Flush follows a run of offers, and End.
	Flush()
	// End is the last offer: io.EOF after a complete read, or why there is none.
	End(err error)
}

// Feed merges every shard's verdicts for one reader.
type Feed struct {
	request.Selection
	// Room, if set, is how many more bytes the reader may hold. One that has none still gets a page at a time, unless it has paused.
	Room func() int

	calls  *Calls
	id     uint64
	reader Reader
	// As in Cursor:
	since     time.Duration
	histories []cluster.History

	// beginBy is until when a reading from the start may still count as just beginning, and so as not owed what has expired.
	beginBy time.Duration

	queued  bool // it waits for its turn to begin
	beganAt time.Duration
	unheard int // answers that it needs to end that turn

	shards    []feedShard
	behind    int // shards that wait for a turn
	lastAsked int // the shard that was asked last
	window    window
	unread    int // without follow: shards that have not reached their target
	giveUp    time.Duration
	holdAt    time.Duration
	overrun   int // bytes pushed since the pause began
	paused    bool
	offered   bool
	closed    bool
}

// feedShard is a feed's place in one shard.
type feedShard struct {
	history uint64 // that after is in
	after   uint64 // the reader has all through this index
	known   uint64 // the home has sent all through this one, since the last read
	target  uint64 // without follow: where to stop
	stage   stage
	askAt   time.Duration // when it is asked next, unless it is behind
	read    read          // the latest
}

// stage is what a feed waits for in one shard.
type stage uint8

const (
	resting stage = iota // for new verdicts, or for askAt
	behind               // for its turn to be asked
	asked                // for the home's answer
)

// Subscribe feeds a reader the verdicts after an opening: all that were final then, or with Follow also all to come.
func (c *Calls) Subscribe(from *Opening, reader Reader) *Feed {
	f := &Feed{
		Selection: from.wanted, calls: c, id: from.id, reader: reader, since: from.Since, histories: from.Histories,
		queued: true, window: window{flow: &c.flow},
		shards: make([]feedShard, len(from.Places)), giveUp: c.env.Now + giveUpAfter, holdAt: c.env.Now + holdEvery,
	}
	if from.fromStart {
		f.beginBy = c.env.Now + giveUpAfter
	}
	f.lastAsked = int(f.id % uint64(len(f.shards))) // so that short visits don't all favour the same shards
	for i, p := range from.Places {
		s := &f.shards[i]
		s.history, s.after = p.History, p.After
		if !f.Follow && s.after < from.targets[i] {
			s.target = from.targets[i]
			f.unread++
		}
	}
	c.feeds = append(c.feeds, f)
	if !f.Follow && f.unread == 0 {
		f.end(io.EOF)
	}
	c.beginFeeds()
	return f
}

// Histories are those that the places offered so far are in. See Cursor.
func (f *Feed) Histories() []cluster.History { return f.histories }

// Pause leaves verdicts on their homes' disks until Resume. The pages that are on their way are still offered, as far as there is Room.
func (f *Feed) Pause() { f.paused = true }

// Resume ends a pause.
func (f *Feed) Resume() {
	f.paused, f.overrun, f.giveUp = false, 0, f.calls.env.Now+giveUpAfter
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

func (f *Feed) room() int {
	if f.Room == nil {
		return maxWindow
	}
	return min(f.Room(), maxWindow)
}

// takes reports whether a page that comes in its turn is offered, or else left to be read again.
func (f *Feed) takes(p *peerproto.Page) bool {
	return !f.paused || (p.Answer || f.overrun <= maxOverrun) && len(p.Items) < f.room()
}

// wants reports whether the feed has more to read from a shard.
func (f *Feed) wants(s *feedShard) bool { return f.Follow || s.after < s.target }

func (f *Feed) tick() {
	if f.closed {
		return
	}
	if f.calls.env.Now >= f.holdAt {
		f.holdUnread()
	}
	if f.paused || f.queued {
		return
	}
	if !f.Follow && f.calls.env.Now >= f.giveUp {
		f.end(request.ErrUnavailable)
		return
	}
	f.askWhatIsDue()
}

// page takes a home's answer to a read, or new verdicts that it pushes. Pages may be lost, repeated or late.
func (f *Feed) page(p *peerproto.Page) {
	if f.closed {
		return
	}
	s, now := &f.shards[p.Shard], f.calls.env.Now
	switch checked := p.Answer && p.After == s.after; {
	case p.History < s.history:
		return
	case checked && p.Gone && now < f.beginBy && (s.after == 0 || !f.Follow):
		f.since, s.askAt = now, now
		return
	case checked && p.Gone:
		f.end(request.ErrGone)
		return
	case p.History > s.history && !checked: // the home has yet to say that the reader's place is in its log
		s.askAt = min(s.askAt, now+refusalPause)
		return
	}
	// Only one answer may lead to the next read, or each repeated read would be repeated for good.
	if p.Answer && s.stage == asked && p.After == s.read.after {
		f.answered(s, p)
	}
	if !p.Answer && f.paused {
		f.overrun += len(p.Items)
	}
	s.known = max(s.known, p.Through)
	fits := p.After <= s.after && (p.Through > s.after || p.History > s.history) && f.takes(p)
	switch {
	case fits && !f.offer(p):
		s.askAt = min(s.askAt, now+refusalPause)
	case s.stage == resting && (p.More || s.after < s.known) && f.wants(s):
		s.stage = behind
		f.behind++
	}
	if !f.Follow && f.unread == 0 {
		f.end(io.EOF)
	}
}

// offer passes on the part of a page that the reader does not have.
func (f *Feed) offer(p *peerproto.Page) bool {
	s, items := &f.shards[p.Shard], p.Items
	for r := codec.NewReader(items); r.Len() > 0; items = r.Rest() {
		if index, _, _ := peerproto.ReadItem(&r); index > s.after {
			break
		}
	}
	if !f.reader.Offer(p.Shard, Place{p.History, p.Through}, items) {
		return false
	}
	last := s.after < s.target && p.Through >= s.target
	s.history, s.after, f.offered = p.History, p.Through, f.offered || len(items) > 0
	if last {
		f.unread--
		f.release(p.Shard)
	}
	return true
}

// ReadItems appends the wanted verdicts of an offer to list. They alias items.
func ReadItems(list []verdict.Verdict, items []byte, wanted verdict.Outcomes) []verdict.Verdict {
	for r := codec.NewReader(items); r.Len() > 0; {
		_, key, verdicts := peerproto.ReadItem(&r)
		for v := range peerproto.Verdicts(key, verdicts) {
			if wanted.Has(v.Outcome) {
				list = append(list, v)
			}
		}
	}
	return list
}
