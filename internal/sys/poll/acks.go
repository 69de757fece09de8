package poll

import "time"

// ackFired is when TCP has surely sent an acknowledgement that it delayed: after 40 ms, on a quick network.
const ackFired = 50 * time.Millisecond

// acks keeps TCP's acknowledgements delayed, so that they ride on answers. Linux goes back to sending them at once,
// each in a packet of its own, whenever one has waited in vain. In a large cluster that is after nearly every exchange.
type acks struct {
	heard []*Conn // have been read since they were last told to delay
}

func (a *acks) noteRead(c *Conn, now time.Duration) {
	if c.readAt == 0 {
		a.heard = append(a.heard, c)
	}
	c.readAt = now
}

// delayAgain tells the connections that have fallen silent.
func (a *acks) delayAgain(now time.Duration) {
	kept := a.heard[:0]
	for _, c := range a.heard {
		switch {
		case c.finished:
		case now-c.readAt < ackFired:
			kept = append(kept, c)
		default:
			c.readAt = 0
			delayAcks(c.fd)
		}
	}
	clear(a.heard[len(kept):])
	a.heard = kept
}
