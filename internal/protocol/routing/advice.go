package routing

import (
	"cmp"
	"maps"
	"time"

	"rove.example/rove/internal/model/cluster"
)

const (
	// Advice holds for adviceFor. A hub renews it, with other traffic, after half of that.
	adviceFor = time.Second
	// As often, it confirms that a peer's frames come through the relay. The peer waits confirmWait for that.
	confirmWait = 100 * time.Millisecond
	// Two nodes whose relay may not reach both stay direct for a while, which doubles as long as the trouble comes back.
	shortestBypass, longestBypass = 2 * time.Second, time.Minute
)

// way is how a hub wants one peer's frames.
type way struct {
	via   cluster.NodeID // 0 for direct
	scope scope
}

// advised is the ways between this node and a peer, as either has told the other.
type advised struct {
	given, taken             way
	givenAt, takenAt         time.Duration
	givenSerial, takenSerial uint64
	// When this node last confirmed the peer's way, when the peer last confirmed this one's, and by when it should again, or 0.
	gaveConfirmAt, tookConfirmAt, confirmBy time.Duration
	bypassUntil, bypassFor                  time.Duration
}

func (a *advised) bypass(now time.Duration) {
	if now < a.bypassUntil {
		return
	}
	if now >= a.bypassUntil+a.bypassFor {
		a.bypassFor = 0
	}
	a.bypassFor = min(max(2*a.bypassFor, shortestBypass), longestBypass)
	a.bypassUntil, a.confirmBy = now+a.bypassFor, 0
}

// wayTo returns the relay for a frame, or 0. A hub prefers its own relays to those of another hub.
func (r *Router) wayTo(l *link, t traits) cluster.NodeID {
	now := r.env.Now
	switch {
	case now < l.bypassUntil:
		return 0
	case r.hub.scope.covers(t):
		return r.relayFor(l.id)
	case l.confirmBy != 0 && now >= l.confirmBy:
		l.bypass(now)
		return 0
	case !l.taken.scope.covers(t) || now-l.takenAt >= adviceFor || !r.env.View.Node(l.taken.via).Prompt():
		return 0
	case l.confirmBy == 0 && now-l.tookConfirmAt >= adviceFor/2:
		l.confirmBy = now + confirmWait
	}
	return l.taken.via
}

// relayed reports whether either node has frames between them pass a relay.
func (r *Router) relayed(l *link) bool {
	return r.hub.scope != noFrames || l.taken.via != 0 && r.env.Now-l.takenAt < adviceFor
}

func (r *Router) wayFrom(l *link) way {
	if via := r.relayFor(l.id); via != 0 && r.env.Now >= l.bypassUntil {
		return way{via, r.hub.scope}
	}
	return way{}
}

// noteTraffic counts a frame to or from a peer, and sees that the peer knows the way here.
// Telling all peers of each change at once would stall the relays that pass the word on.
func (r *Router) noteTraffic(l *link, t traits) {
	r.hub.count(t)
	age := r.env.Now - l.givenAt
	if !r.hub.scope.covers(t) && age >= adviceFor {
		return
	}
	if way := r.wayFrom(l); way != l.given || age >= adviceFor/2 {
		r.advise(l, advice{way: way})
	}
}

// confirm is due when a peer's frame has come in a bundle.
func (r *Router) confirm(l *link) {
	if l.given.via != 0 && r.env.Now-l.gaveConfirmAt >= adviceFor/2 {
		l.gaveConfirmAt = r.env.Now
		way := r.wayFrom(l)
		r.advise(l, advice{way: way, confirms: way.via != 0})
	}
}

func (r *Router) advise(l *link, m advice) {
	if m.via != 0 || l.given.via != 0 {
		l.given, l.givenAt = m.way, r.env.Now
		l.givenSerial = max(l.givenSerial+1, uint64(r.env.Now))
		m.serial = l.givenSerial
		r.post(cmp.Or(m.via, l.id), kindAdvice, l.id, m.append(r.scratch[:0]))
	}
}

// recall tells the peers of a failed relay their new way, and to repeat what they have sent it lately.
func (r *Router) recall(failed cluster.NodeID, lately time.Duration) {
	for i := range r.env.View.Nodes {
		l := r.links[r.env.View.Nodes[i].ID]
		if l != nil && l.given.via == failed && r.env.Now-l.givenAt < adviceFor {
			r.advise(l, advice{way: r.wayFrom(l), repeat: lately})
		}
	}
}

func (r *Router) receiveAdvice(hub *link, m advice) {
	if m.serial <= hub.takenSerial && r.env.Now-hub.takenAt < adviceFor {
		return
	}
	old := hub.taken.via
	hub.taken, hub.takenAt, hub.takenSerial = m.way, r.env.Now, m.serial
	if m.confirms { // it may only have been late
		hub.tookConfirmAt, hub.bypassUntil = r.env.Now, 0
	}
	if m.confirms || m.via == 0 {
		hub.confirmBy = 0
	}
	r.env.Leeways[hub.id] = 2 * unhurriedPeriod
	if m.via == r.env.Self() {
		hub.taken.via = hub.id
	}
	if m.repeat > 0 && old != 0 {
		r.repeat(old, hub.id, r.env.Now-m.repeat-minLate)
	}
}

// tickLeeways forgets the hubs whose advice has run out.
func (r *Router) tickLeeways() {
	maps.DeleteFunc(r.env.Leeways, func(hub cluster.NodeID, _ time.Duration) bool { return r.env.Now-r.link(hub).takenAt >= adviceFor })
}
