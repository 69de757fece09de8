package control

import (
	"maps"
	"time"
)

// A process that has no view yet can't take the data path's detours. If it can't reach the leader, their
// messages also go through a node that hears both, until it has a view and a detour has had time to begin.
// A restarted voter reaches the other voters in the same way: see findCouriers.
const (
	errandAfter = time.Second
	errandFor   = 2 * time.Second
)

// errand is a message on its way through a third node. With no message, it is an offer to pass some on.
type errand struct {
	To      string `proto:"1"`
	Message []byte `proto:"2"`
	// Once means that later messages need not go this way.
	Once bool `proto:"3"`
}

// courier is a node that passes messages on to some address.
type courier struct {
	addr  string
	until time.Duration
}

func (c *Control) useCourier(to, addr string) {
	if c.follower.couriers == nil {
		c.follower.couriers = map[string]courier{}
	}
	c.follower.couriers[to] = courier{addr, c.now + errandFor}
}

// stranded reports whether this process has known of a leader for a while, and is still not admitted.
func (c *Control) stranded() bool {
	since := c.follower.leaderKnownAt
	return !c.admitted && c.leader == nil && since != 0 && c.now-since >= errandAfter
}

// offerErrands answers a process that looks for the leader. Offers are rare, since hundreds that start together would load the leader twice.
func (c *Control) offerErrands(m *message) {
	if m.Stranded && c.led() && c.follower.offerTimer.due(c.now, errandAfter/4) {
		c.send(kindErrand, errand{To: c.follower.leaderAddr}, m.From)
	}
}

func (c *Control) tickCouriers() {
	maps.DeleteFunc(c.follower.couriers, func(_ string, k courier) bool { return c.now >= k.until })
}

func (c *Control) sendByCourier(to string, msg []byte) {
	if k, has := c.follower.couriers[to]; has {
		c.send(kindErrand, errand{To: to, Message: msg}, k.addr)
	}
}

// sendThrough sends a message only by way of a third node.
func (c *Control) sendThrough(third string, k kind, body any, to string) {
	m := c.newMessage(k, body)
	c.passOn(errand{To: to, Message: seal(c.format(), &m), Once: true}, third)
}

// passOn takes no detour, so a node that the leader hears is never more than one third away from it, as routing needs.
func (c *Control) passOn(e errand, addr string) {
	if m := c.newMessage(kindErrand, e); addr != c.cfg.Addr {
		c.env.SendDirect(addr, seal(c.format(), &m))
	}
}

func (c *Control) onErrand(m *message, e errand) error {
	switch _, has := c.follower.couriers[e.To]; {
	case len(e.Message) == 0:
		if !has && c.stranded() {
			c.useCourier(e.To, m.From)
		}
		return nil
	case e.To != c.cfg.Addr && e.Once:
		c.passOn(e, e.To)
		return nil
	case e.To != c.cfg.Addr:
		c.send(kindErrand, e, e.To)
		return nil
	}
	inner, err := openMessage(e.Message)
	if err != nil {
		return err
	}
	if !e.Once && (c.view == nil || inner.Standing == starting) {
		c.useCourier(inner.From, m.From)
	}
	return c.Receive(c.now, e.Message)
}
