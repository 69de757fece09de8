package query

import (
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// Hold asks the homes to keep the verdicts beyond a cursor for a while. A feed does that for what it has yet
// to send, but only the reader knows how much of the rest still waits in sockets, proxies and its own queues.
func (c *Calls) Hold(after string, part cluster.Part) error {
	cursor, err := decodeCursor(after, c.env.View, nil)
	if err != nil || !cursor.isOf(c.env.View) {
		return err
	}
	id := c.env.NewVersion()
	for shard, place := range cursor.Places {
		if part.Has(shard) {
			home, route := c.env.Route(shard)
			m := peerproto.Read{ID: id, Bookmark: peerproto.Bookmark{History: place.History, After: place.After}}
			c.env.Out.Send(home, m.Append(c.env.Out.Scratch(), route))
		}
	}
	return nil
}
