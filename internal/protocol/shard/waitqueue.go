package shard

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

const (
	// forgetAfter is how long a silent host keeps its place. One that waits repeats its request much sooner.
	forgetAfter = limits.QueuePlace
	// A grant brings no further delegation past these sizes.
	grantEvents = 448
	grantBytes  = 1 << 20
)

// waitQueue is the queue of the hosts that want one monitor.
type waitQueue struct {
	key        string
	hash       replica.KeyHash
	contenders []*contender // in the order in which they began to wait
	room       [2]*contender
	place      uint32 // see waitQueues
	awake      bool

	holder *contender    // which has the lease, or nil if nobody waits
	until  time.Duration // when the lease of a host that answers at once runs out
	jumped bool          // the holder did not come from the front
	crowd
}

// contender is what a wait queue knows of one host.
type contender struct {
	leaseRequest
	waiting bool
	heardAt time.Duration
	// served names its last commit or delegation that was accepted.
	served     peerproto.Receipt
	servedAt   uint64         // the index that answers it
	servedFrom cluster.NodeID // the monitor's host until then, if that was a fold at the home which made this one its host
	// Unless firstGrant is 0, it owes answers to the grants that were sent between these times.
	firstGrant, lastGrant time.Duration
	took                  time.Duration // its last answer took no longer
}

// leaseRequest is a host's request for a monitor.
type leaseRequest struct {
	host       cluster.NodeID
	have       peerproto.Prefix
	refused    uint64 // the commit that it sent, or 0 for an acquisition
	delegation *peerproto.Delegation
	doubted    bool // its grant is to have the time
	wantsLease bool // it may leave no delegation
}

// find returns a host's place, or nil. t may be nil.
func (t *waitQueue) find(host cluster.NodeID) *contender {
	if t != nil {
		for _, p := range t.contenders {
			if p.host == host {
				return p
			}
		}
	}
	return nil
}

// active reports whether some host has the lease. t may be nil.
func (t *waitQueue) active() bool { return t != nil && t.holder != nil }

// admits reports whether a host may commit. t may be nil.
func (t *waitQueue) admits(host cluster.NodeID) bool { return !t.active() || t.holder.host == host }

// hasServed reports whether a host's commit or delegation is one that was accepted already. t may be nil.
func (t *waitQueue) hasServed(host cluster.NodeID, id uint64) bool {
	p := t.find(host)
	return p != nil && p.served.ID == id
}

// join puts a host at the back, unless it is waiting already or has the lease.
func (t *waitQueue) join(host cluster.NodeID, now time.Duration) *contender {
	p := t.find(host)
	if p == nil {
		p = &contender{leaseRequest: leaseRequest{host: host}}
	}
	if !p.waiting && p != t.holder {
		t.contenders = append(slices.DeleteFunc(t.contenders, func(other *contender) bool { return other == p }), p)
		p.waiting = true
	}
	p.heardAt = now
	return p
}

// front returns the host that has waited longest, or nil.
func (t *waitQueue) front() *contender {
	if i := slices.IndexFunc(t.contenders, func(p *contender) bool { return p.waiting }); i >= 0 {
		return t.contenders[i]
	}
	return nil
}

// advance gives the lease to the front, if anybody waits. After a lease that lapsed, the front is likely to have
// failed or given up too. So the liveliest host goes first, though never twice in a row.
func (t *waitQueue) advance(lapsed bool) {
	t.holder = t.front()
	t.jumped = t.active() && lapsed && !t.jumped
	if t.jumped {
		for _, p := range t.contenders {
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
func (p *contender) livelier(q *contender) bool {
	if p.hears() != q.hears() {
		return p.hears()
	}
	return p.heardAt > q.heardAt
}

// hears reports whether the host has answered its invitation, and every grant.
func (p *contender) hears() bool { return p.delegation != nil && p.firstGrant == 0 }

// delegations returns those that the holder is to run, oldest first.
func (t *waitQueue) delegations(rules uint64) (delegations []*peerproto.Delegation) {
	events, bytes := 0, 0
	for _, p := range t.contenders {
		if e := p.delegation; e != nil && e.Rules == rules && p != t.holder && events < grantEvents && bytes < grantBytes {
			delegations, events, bytes = append(delegations, e), events+e.Count, bytes+len(e.Events)
		}
	}
	return delegations
}

// serve takes a host out of the queue. Its place stays, to recognise what it sends again.
func (p *contender) serve(r peerproto.Receipt, index uint64) {
	p.served, p.servedAt, p.servedFrom, p.waiting, p.delegation, p.firstGrant = r, index, 0, false, nil, 0
}

// granted notes that the host owes an answer.
func (p *contender) granted(now time.Duration) {
	p.firstGrant, p.lastGrant = cmp.Or(p.firstGrant, now), now
}

// forgetSilent drops the places of hosts that have died or lost interest.
func (t *waitQueue) forgetSilent(now time.Duration) {
	t.contenders = slices.DeleteFunc(t.contenders, func(p *contender) bool { return p != t.holder && now-p.heardAt >= forgetAfter })
}
