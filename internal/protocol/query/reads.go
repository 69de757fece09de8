package query

import (
	"math"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// renewEvery is how often a follower confirms its place with each home.
	renewEvery = limits.WatchRenewal
	// Every shard is asked for a small page at once, and its pages grow while it has more.
	// So many shards that are a little behind catch up together.
	smallPage, largePage = peerproto.SmallPage, 64 << 10
	pageGrowth           = 4
	// tightPage is for a reader that has no room.
	tightPage = 16 << 10
	// longestResend is the longest wait before a read is repeated.
	longestResend = time.Second
	// holdEvery is how often a feed that can't read on asks the homes to keep its verdicts.
	holdEvery = 3 * time.Second
)

// read is a question for a page, with its repeats.
type read struct {
	after  uint64
	limit  int
	serial uint32 // of the shard's leader
	began  time.Duration
	claim  claim
}

// askWhatIsDue begins and renews the following of shards, and repeats the reads that have no answer.
func (f *Feed) askWhatIsDue() {
	now := f.calls.env.Now
	for i := range f.shards {
		if !f.Part.Has(i) {
			continue
		}
		s := &f.shards[i]
		if now < s.askAt || s.stage == behind {
			continue
		}
		if f.calls.env.Leaders()[i].Serial != s.read.serial || now-s.read.began >= giveUpAfter {
			f.window.release(&s.read.claim) // its page is not likely to come
		}
		switch {
		case !f.wants(s):
		case s.stage == resting:
			f.ask(i, smallPage)
		default:
			if f.calls.env.Leaders()[i].Serial == s.read.serial {
				f.calls.env.Appeal(i, resendAfter)
			}
			f.send(i, smallPage) // a page that is only slow should not come twice
		}
	}
}

// holdUnread keeps verdicts from expiring in the shards that wait for a slow reader, or for their turn.
func (f *Feed) holdUnread() {
	f.holdAt = f.calls.env.Now + holdEvery
	for i := range f.shards {
		if s := &f.shards[i]; f.Part.Has(i) && f.wants(s) && (f.paused || f.queued || s.stage == behind) {
			f.sendRead(i, s.after, 0)
		}
	}
}

// release tells a home that it need keep nothing more for a listing.
func (f *Feed) release(shard int) {
	f.sendRead(shard, math.MaxUint64, 0)
}

// askForMore gives the shards that are behind their turns, as far as the window allows.
// Going round the shards in order spreads the reads over the homes.
func (f *Feed) askForMore() {
	for f.behind > 0 && !f.paused && !f.closed && f.window.open(f.calls.env.Now, f.room()) {
		f.lastAsked = (f.lastAsked + 1) % len(f.shards)
		if s := &f.shards[f.lastAsked]; s.stage == behind {
			f.behind--
			f.ask(f.lastAsked, min(pageGrowth*s.read.limit, largePage, max(f.room(), tightPage)))
			s.read.claim = f.window.claim(s.read.limit)
		}
	}
}

func (f *Feed) ask(shard, limit int) {
	s := &f.shards[shard]
	s.stage, s.read = asked, read{limit: limit, began: f.calls.env.Now}
	f.send(shard, limit)
}

func (f *Feed) sendRead(shard int, after uint64, limit int) {
	env, s := f.calls.env, &f.shards[shard]
	home, route := env.Route(shard)
	m := peerproto.Read{ID: f.id, Limit: limit, Follow: f.Follow}
	m.Bookmark = peerproto.Bookmark{History: s.history, After: after, Outcomes: f.Outcomes, LiveOnly: f.LiveOnly, Since: f.since}
	env.Out.Send(home, m.Append(env.Out.Scratch(), route))
}

func (f *Feed) send(shard, limit int) {
	env, s := f.calls.env, &f.shards[shard]
	f.sendRead(shard, s.after, limit)
	s.read.after, s.read.serial, s.known = s.after, env.Leaders()[shard].Serial, 0
	s.askAt = env.Now + min(max(resendAfter, env.Now-s.read.began), longestResend)
}

// answered ends a shard's read.
func (f *Feed) answered(s *feedShard, p *peerproto.Page) {
	env := f.calls.env
	f.window.release(&s.read.claim)
	s.stage, f.giveUp, f.unheard = resting, env.Now+giveUpAfter, max(0, f.unheard-1)
	if !p.More {
		s.read.limit = smallPage
	} else if p.Through == p.After { // the home says that it is far behind
		s.read.limit = largePage
	}
	if leader := env.Leaders()[p.Shard]; f.Follow && leader.Serial == s.read.serial {
		// A home's shards are renewed together, in one frame, and different homes at different times.
		const scatter = 0x9e3779b97f4a7c15
		earliest := env.Now + renewEvery/2
		s.askAt = earliest + renewEvery - time.Duration((uint64(earliest)+(f.id+uint64(leader.Node))*scatter>>1)%uint64(renewEvery))
	}
}

// leadersChanged asks the shards whose leader has.
func (f *Feed) leadersChanged() {
	histories := f.calls.env.View.Histories
	if n := len(f.histories); n > len(histories) || n > 0 && f.histories[n-1].ID != histories[n-1].ID {
		f.end(request.ErrUnavailable) // the control group has lost changes, so the cursor must be opened afresh
		return
	}
	f.histories = histories
	for i := range f.shards {
		if s := &f.shards[i]; s.read.serial != f.calls.env.Leaders()[i].Serial {
			s.askAt, f.holdAt = 0, min(f.holdAt, f.calls.env.Now+resendAfter)
		}
	}
	f.tick()
}
