package routing

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// copiesFor is how long a frame that went to a relay can be repeated, at least.
const copiesFor = 100 * time.Millisecond

// copies is the frames that went to relays lately. The older half is forgotten every copiesFor.
type copies struct {
	newer, older generation
	turnedAt     time.Duration
}

type generation struct {
	frames []relayed
	bytes  []byte
}

type relayed struct {
	at       time.Duration
	via, to  cluster.NodeID
	traits   traits
	messages []byte
}

func (c *copies) keep(f relayed) {
	g := &c.newer
	start := len(g.bytes)
	g.bytes = append(g.bytes, f.messages...)
	f.messages = g.bytes[start:]
	g.frames = append(g.frames, f)
}

func (c *copies) tick(now time.Duration) {
	if now-c.turnedAt < copiesFor {
		return
	}
	spare := generation{c.older.frames[:0], c.older.bytes[:0]}
	if len(c.newer.frames) == 0 {
		spare = generation{}
	}
	c.newer, c.older, c.turnedAt = spare, c.newer, now
}

// repeat sends again, by the present ways, what went to a relay since a time: for one peer, or with 0 for any.
func (r *Router) repeat(via, to cluster.NodeID, since time.Duration) {
	for _, frames := range [...][]relayed{r.copies.older.frames, r.copies.newer.frames} {
		for i := range frames {
			if f := frames[i]; f.via == via && f.at >= since && (to == 0 || f.to == to) {
				frames[i].via = 0
				if !r.sendByRelay(r.link(f.to), f.traits, f.messages) {
					r.post(f.to, kindMessages, f.to, f.messages)
				}
			}
		}
	}
}
