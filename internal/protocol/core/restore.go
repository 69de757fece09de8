package core

import "rove.example/rove/internal/protocol/peerproto"

// forget is control.Config's Forget. The node has no view yet, and its clock is from the history that was given up too.
func (c *Core) forget(handOver bool) {
	for l := range c.visit() {
		l.shards.DropLogs(handOver)
	}
	c.disk.save(recordClock, peerproto.AppendTime(nil, 0))
	c.env.Now = 0
}
