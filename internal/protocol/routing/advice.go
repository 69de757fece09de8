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
	// copiesFor is how long a frame that went to a relay can be repeated.
	copiesFor = 100 * time.Millisecond
	// A frame that should have made the hub renew its advice is lost if that has not come after renewalWait.
	renewalWait = 100 * time.Millisecond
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
	given, taken           way
	givenAt, takenAt       time.Duration
	renewalAt              time.Duration // by when the peer's next advice is due, or 0
	bypassUntil, bypassFor time.Duration
}

func (a *advised) bypass(now time.Duration) {
	if now < a.bypassUntil {
		return
	}
	if now >= a.bypassUntil+a.bypassFor {
		a.bypassFor = 0
	}
	a.bypassFor = min(max(2*a.bypassFor, shortestBypass), longestBypass)
	a.bypassUntil, a.renewalAt = now+a.bypassFor, 0
}

// wayTo returns the relay for a frame, or 0. A hub prefers its own relays to those of another hub.
func (r *Router) wayTo(l *link, t traits) cluster.NodeID {
	now := r.env.Now
	switch {
	case now < l.bypassUntil:
		return 0
	case r.hub.scope.covers(t):
		return r.relayFor(l.id)
	case l.renewalAt != 0 && now >= l.renewalAt:
		l.bypass(now)
		return 0
	case !l.taken.scope.covers(t) || now-l.takenAt >= adviceFor || !r.env.View.Node(l.taken.via).Prompt():
		return 0
	case l.renewalAt == 0 && now-l.takenAt >= adviceFor/2:
		l.renewalAt = now + renewalWait
	}
	return l.taken.via
}

// relayed reports whether either node has frames between them pass a relay.
func (r *Router) relayed(l *link) bool {
	return r.hub.scope != noFrames || l.taken.via != 0 && r.env.Now-l.takenAt < adviceFor
}

func (r *Router) wayFrom(l *link) way {
	if via := r.relayFor(l.id); via != 0 && !r.hub.grid && r.env.Now >= l.bypassUntil {
		return way{via, r.hub.scope}
	}
	return way{}
}

// noteTraffic counts a frame to or from a peer, and sees that the peer knows the way here.
func (r *Router) noteTraffic(l *link, t traits) {
	r.hub.count(t)
	if r.hub.scope.covers(t) && r.env.Now-l.givenAt >= adviceFor/2 {
		r.advise(l, advice{way: r.wayFrom(l)})
	}
}

func (r *Router) advise(l *link, m advice) {
	if m.via != 0 || l.given.via != 0 {
		l.given, l.givenAt = m.way, r.env.Now
		r.post(cmp.Or(m.via, l.id), kindAdvice, l.id, m.append(r.scratch[:0]))
	}
}

// adviseAll tells the peers whose way has changed. Those that had the failed relay repeat what they have sent it lately.
func (r *Router) adviseAll(failed cluster.NodeID, lately time.Duration) {
	r.adviceStale = false
	for i := range r.env.View.Nodes {
		l := r.links[r.env.View.Nodes[i].ID]
		if l == nil || r.env.Now-l.givenAt >= adviceFor || l.given == r.wayFrom(l) {
			continue
		}
		m := advice{way: r.wayFrom(l)}
		if l.given.via == failed {
			m.repeat = lately
		}
		r.advise(l, m)
	}
}

func (r *Router) receiveAdvice(hub *link, m advice) {
	old := hub.taken.via
	hub.taken, hub.takenAt, hub.renewalAt = m.way, r.env.Now, 0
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
