package query

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// AddSeen records that event types with these names have occurred.
func (c *Calls) AddSeen(names []string, done func(error)) {
	c.askSeen(0, names, func(_ request.Seen, err error) { done(err) })
}

// Seen lists them all, unless their revision is the one that the caller knows.
func (c *Calls) Seen(known uint64, done func(request.Seen, error)) { c.askSeen(known, nil, done) }

func (c *Calls) askSeen(known uint64, names []string, done func(request.Seen, error)) {
	body := codec.AppendList(codec.Uint(nil, known), names, codec.Bytes)
	c.startErrand(&errand{call: c.newCall(giveUpAfter), shard: cluster.KeeperShard, kind: peerproto.KindSeen, body: body, done: func(r *codec.Reader) {
		if r == nil {
			done(request.Seen{}, request.ErrUnavailable)
			return
		}
		seen := request.Seen{Revision: r.Uint()}
		for r.Len() > 0 {
			seen.Names = append(seen.Names, r.Text())
		}
		done(seen, r.Err())
	}})
}
