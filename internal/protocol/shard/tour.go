package shard

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// forgetAfter is how long a silent host keeps its place. One that waits repeats its wish much sooner.
	forgetAfter = 4 * time.Second
	// A grant brings no further errand past these sizes.
	grantEvents = 448
	grantBytes  = 1 << 20
)

// tour is the queue of the hosts that want one monitor.
type tour struct {
	key    string
	hash   replica.KeyHash
	places []*place // in the order in which they began to wait

	holder *place        // whose turn it is, or nil if nobody waits
	until  time.Duration // when the turn of a host that answers at once runs out
	jumped bool          // the holder did not come from the front
}

// place is what a tour knows of one host.
type place struct {
	wish
	waiting bool
	heardAt time.Duration
	// served names its last commit or errand that was accepted.
	served peerproto.Receipt
	// Unless firstGrant is 0, it owes answers to the grants that were sent between these times.
	firstGrant, lastGrant time.Duration
	took                  time.Duration // its last answer took no longer
}

// wish is a host's request for a monitor.
type wish struct {
	host    cluster.NodeID
	have    peerproto.Prefix
	refused uint64 // the commit that it sent, or 0 for a summons
	errand  *peerproto.Errand
}

// find returns a host's place, or nil. t may be nil.
func (t *tour) find(host cluster.NodeID) *place {
	if t != nil {
		for _, p := range t.places {
			if p.host == host {
				return p
			}
		}
	}
	return nil
}

// active reports whether it is some host's turn. t may be nil.
func (t *tour) active() bool { return t != nil && t.holder != nil }

// admits reports whether a host may commit. t may be nil.
func (t *tour) admits(host cluster.NodeID) bool { return !t.active() || t.holder.host == host }

// hasServed reports whether a host's commit or errand is one that was accepted already. t may be nil.
func (t *tour) hasServed(host cluster.NodeID, id uint64) bool {
	p := t.find(host)
	return p != nil && p.served.ID == id
}

// join puts a host at the back, unless it is waiting already or has the turn.
func (t *tour) join(host cluster.NodeID, now time.Duration) *place {
	p := t.find(host)
	if p == nil {
		p = &place{wish: wish{host: host}}
	}
	if !p.waiting && p != t.holder {
		t.places = append(slices.DeleteFunc(t.places, func(other *place) bool { return other == p }), p)
		p.waiting = true
	}
	p.heardAt = now
	return p
}

// front returns the host that has waited longest, or nil.
func (t *tour) front() *place {
	if i := slices.IndexFunc(t.places, func(p *place) bool { return p.waiting }); i >= 0 {
		return t.places[i]
	}
	return nil
}

// advance gives the turn to the front, if anybody waits. After a turn that lapsed, the front is likely to have
// failed or given up too. So the liveliest host goes first, though never twice in a row.
func (t *tour) advance(lapsed bool) {
	t.holder = t.front()
	t.jumped = t.active() && lapsed && !t.jumped
	if t.jumped {
		for _, p := range t.places {
			if p.waiting && p.livelier(t.holder) {
				t.holder = p
			}
		}
	}
	if t.active() {
		t.holder.waiting = false
	}
}

// livelier reports whether p is likelier than q to answer a grant.
func (p *place) livelier(q *place) bool {
	if p.hears() != q.hears() {
		return p.hears()
	}
	return p.heardAt > q.heardAt
}

// hears reports whether the host has answered its invitation, and every grant.
func (p *place) hears() bool { return p.errand != nil && p.firstGrant == 0 }

// errands returns those that the holder is to run, oldest first.
func (t *tour) errands(rules uint64) (errands []*peerproto.Errand) {
	events, bytes := 0, 0
	for _, p := range t.places {
		if e := p.errand; e != nil && e.Rules == rules && p != t.holder && events < grantEvents && bytes < grantBytes {
			errands, events, bytes = append(errands, e), events+e.Count, bytes+len(e.Events)
		}
	}
	return errands
}

// serve takes a host out of the queue. Its place stays, to recognise what it sends again.
func (p *place) serve(r peerproto.Receipt) {
	p.served, p.waiting, p.errand, p.firstGrant = r, false, nil, 0
}

// granted notes that the host owes an answer.
func (p *place) granted(now time.Duration) {
	p.firstGrant, p.lastGrant = cmp.Or(p.firstGrant, now), now
}

// forgetSilent drops the places of hosts that have died or lost interest.
func (t *tour) forgetSilent(now time.Duration) {
	t.places = slices.DeleteFunc(t.places, func(p *place) bool { return p != t.holder && now-p.heardAt >= forgetAfter })
}
