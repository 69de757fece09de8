package notes

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/base/lists"
	"rove.example/rove/internal/protocol/replication"
)

const (
	// A question is repeated after half as long as it has waited, within these bounds.
	firstRepeat, slowestRepeat = 100 * time.Millisecond, 2 * time.Second
	repeatsInTick              = 1024
)

// agenda has the open questions by when they need a look, so that a tick visits only those that are due.
type agenda struct {
	fresh   []*question // asked since the last tick; most are answered before they need a look
	looks   lists.Heap[look]
	ready   []*question // wait for their turn to be repeated
	rations rations
	// visits counts the looks, for tests.
	visits int
}

type look struct {
	at       time.Duration
	question *question
}

// Before implements lists.Heap's order.
func (l look) Before(other look) bool {
	return l.at < other.at || l.at == other.at && l.question.id < other.question.id
}

func (l look) counts() bool { return l.question.inquiry != nil && l.question.lookAt == l.at }

func (a *agenda) plan(x *question, at time.Duration) {
	x.lookAt = at
	a.looks.Push(look{at, x})
}

// open returns the open questions, oldest first.
func (a *agenda) open() []*question {
	all := slices.DeleteFunc(slices.Clone(a.fresh), func(x *question) bool { return x.inquiry == nil })
	for _, l := range a.looks {
		if l.counts() {
			all = append(all, l.question)
		}
	}
	slices.SortFunc(all, func(x, y *question) int { return cmp.Compare(x.id, y.id) })
	return all
}

func (n *Notes) pause(x *question) time.Duration {
	return min(max((n.env.Now-x.since)/2, firstRepeat), slowestRepeat)
}

func (n *Notes) repeatAfter(x *question, pause time.Duration) {
	if x.repeatAt = n.env.Now + pause; x.repeatAt < x.lookAt {
		n.asking.agenda.plan(x, x.repeatAt)
	}
}

// repeatQuestions also ends the inquiries whose time is up.
func (n *Notes) repeatQuestions() {
	a := &n.asking.agenda
	fresh := len(a.fresh) // an inquiry that ends may begin another
	for _, x := range a.fresh {
		n.lookAt(x)
	}
	a.fresh = slices.Delete(a.fresh, 0, fresh)
	for len(a.looks) > 0 && a.looks[0].at <= n.env.Now {
		l := a.looks[0]
		a.looks.Pop()
		a.looks[:len(a.looks)+1][len(a.looks)] = look{} // or the heap's spare room would keep its inquiry
		if l.counts() {
			n.lookAt(l.question)
		}
	}
	if len(a.ready) < repeatsInTick {
		a.ready = a.rations.release(a.ready, !n.isCrowded())
	}
	for repeats := 0; len(a.ready) > 0 && repeats < repeatsInTick; a.ready[0], a.ready = nil, a.ready[1:] {
		if x := a.ready[0]; x.inquiry != nil && !x.inquiry.ended {
			repeats++
			n.repeat(x, true)
		}
	}
}

func (n *Notes) isCrowded() bool { return len(n.asking.byID) >= crowdedAt }

// lookAt does what is due for a question, and plans the next look.
func (n *Notes) lookAt(x *question) {
	a, now, q := &n.asking.agenda, n.env.Now, x.inquiry
	if q == nil {
		return
	}
	a.visits++
	// Only a crowd makes a host leave an event to its home, which asks by now.
	leaveAt, isHosts := x.since+limits.AskAtHome, !q.atHome() && q.done == nil
	if isHosts && now >= leaveAt && n.isCrowded() {
		q.giveUpAt = now
	}
	if n.endIfDue(q) {
		n.withdraw(x)
		return
	}
	lastCall := q.giveUpAt - slowestRepeat
	switch due := now >= x.repeatAt; {
	case due && n.isCrowded() && (now < lastCall || x.lastRepeat >= lastCall):
		x.repeatAt = replication.Never
		a.rations.add(x)
	case due, x.rationed && now >= lastCall && x.lastRepeat < lastCall:
		x.repeatAt, x.rationed, a.ready = replication.Never, false, append(a.ready, x)
	}
	next := min(x.repeatAt, q.giveUpAt)
	switch {
	case !x.rationed: // its inquiry's time may be cut, and an answered question is kept until its look
		next = min(next, now+n.pause(x))
	case isHosts && now < leaveAt:
		next = min(next, leaveAt)
	case now < lastCall:
		next = lastCall
	}
	a.plan(x, next)
}
