package query

import "time"

// A feed begins by asking every shard for a page. So only maxBeginning do at once, each until most shards have answered, or for longestBeginning.
const maxBeginning, longestBeginning = 2, 500 * time.Millisecond

// beginFeeds lets the oldest of the feeds that wait begin, as far as there is room.
func (c *Calls) beginFeeds() {
	beginning := 0
	for _, f := range c.feeds {
		if f.queued && !f.closed && beginning < maxBeginning {
			f.begin()
		}
		if !f.closed && f.unheard > 0 && c.env.Now < f.beganAt+longestBeginning {
			beginning++
		}
	}
}

func (f *Feed) begin() {
	now := f.calls.env.Now
	f.queued, f.beganAt, f.giveUp = false, now, now+giveUpAfter
	if f.beginBy != 0 {
		f.beginBy = f.giveUp
	}
	f.tick()
	for i := range f.shards {
		if f.shards[i].stage == asked {
			f.unheard++
		}
	}
	f.unheard /= 2
}
