package routing

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

const (
	// Nodes are dealt to columns by their ids. A hub has at most one relay in each.
	columns = 8
	// Relays are polled by what they carry, and so that polls and receipts are at most 4,000 frames a second.
	urgentPeriod, unhurriedPeriod = 2 * time.Millisecond, 4 * time.Millisecond
	slowestPeriod                 = 6 * time.Millisecond
	periodPerRelay                = 500 * time.Microsecond
	// longestHold is the most that a relay keeps a bundle back for a poll.
	longestHold = 20 * time.Millisecond
	// A relay is late once a poll has waited lateFactor times the usual, and at least minLate.
	minLate    = 5 * time.Millisecond
	lateFactor = 3
	// If no other relay has answered either, the hub is as likely to be the slow one. It then waits aloneFactor times as long.
	aloneFactor = 4
	// usualSteps sets how far one receipt moves the usual time: by this fraction of it.
	usualSteps = 32
	// trialFor is how long a new relay has to give a prompt receipt, which may take a new connection.
	trialFor = 60 * time.Millisecond
	// keptPolls is how many polls' times are remembered.
	keptPolls = 256
)

// relays is the nodes through which a hub sends and receives. It polls them all together, and each answers at once.
type relays struct {
	slots  []slot
	polls  uint64 // so far
	times  [keptPolls]time.Duration
	pollAt time.Duration
	usual  time.Duration // follows the median time to a receipt
}

// slot is the relay for some of the columns.
type slot struct {
	node     cluster.NodeID // or 0 if its column has none
	step     int            // how many of the column's nodes have been passed over
	chosenAt time.Duration
	answered uint64 // the latest poll
	proven   bool   // it has answered promptly, and so carries frames
}

func (rs *relays) lateAfter() time.Duration { return max(minLate, lateFactor*rs.usual) }

func (rs *relays) polledAt(serial uint64) time.Duration {
	return rs.times[max(serial+keptPolls, rs.polls+1)%keptPolls]
}

func (rs *relays) find(node cluster.NodeID) int {
	return slices.IndexFunc(rs.slots, func(s slot) bool { return s.node == node })
}

func (rs *relays) countProven() (n int) {
	for _, s := range rs.slots {
		if s.proven {
			n++
		}
	}
	return n
}

// relayFor returns the relay that carries a peer's frames, or 0. The peers of a slot without a proven one are spread over the others.
func (r *Router) relayFor(peer cluster.NodeID) cluster.NodeID {
	slots := r.relays.slots
	first := int(peer-r.env.Self()-1) % columns
	if len(slots) > 0 && slots[first%len(slots)].proven {
		return slots[first%len(slots)].node
	}
	for i := range slots {
		if s := &slots[(int(peer/columns)+i)%len(slots)]; s.proven {
			return s.node
		}
	}
	return 0
}

// keepRelays makes the hub have so many.
func (r *Router) keepRelays(n int) {
	rs := &r.relays
	rs.slots = rs.slots[:min(n, len(rs.slots))]
	for len(rs.slots) < n {
		rs.slots = append(rs.slots, slot{})
		r.chooseRelay(len(rs.slots)-1, 0)
	}
}

// chooseRelay gives a slot the node of its column that is so many steps from this one's row.
func (r *Router) chooseRelay(i, step int) {
	self, nodes := r.env.Self(), r.env.View.Nodes
	var fit []cluster.NodeID
	for j := range nodes {
		if n := &nodes[j]; n.ID%columns == (self+1+cluster.NodeID(i))%columns && n.ID != self && n.Prompt() && n.State == cluster.Up {
			fit = append(fit, n.ID)
		}
	}
	s := &r.relays.slots[i]
	*s = slot{step: step, chosenAt: r.env.Now, answered: r.relays.polls}
	if len(fit) > 0 {
		row, _ := slices.BinarySearch(fit, self-self%columns)
		s.node = fit[(row+step)%len(fit)]
	}
}

// period is the time between polls. Where receipts take long, more polls would add little but packets.
func (r *Router) period() time.Duration {
	least := unhurriedPeriod
	if r.hub.scope == allFrames {
		least = max(urgentPeriod, time.Duration(len(r.relays.slots))*periodPerRelay)
	}
	return max(least, min(r.relays.usual/2, slowestPeriod))
}

func (r *Router) pollRelays() {
	rs, now, period := &r.relays, r.env.Now, r.period()
	m := poll{rs.polls + 1, max(period, now-rs.polledAt(rs.polls))}
	rs.polls++
	rs.times[rs.polls%keptPolls], rs.pollAt = now, now+period
	for _, s := range rs.slots {
		if s.node != 0 {
			r.post(s.node, kindPoll, s.node, m.append(r.scratch[:0]))
			r.link(s.node).holdUntil = now
		}
	}
}

// receivePoll makes this node a hub's relay for a while. What it has for the hub then waits for the next poll.
func (r *Router) receivePoll(hub *link, m poll) {
	answer := receipt{m.serial, r.hub.steady.frames}
	r.post(hub.id, kindReceipt, hub.id, answer.append(r.scratch[:0]))
	hub.holdUntil, hub.polledAt, hub.holdFor = r.env.Now, r.env.Now, min(2*m.period, longestHold)
}

func (r *Router) receiveReceipt(relay *link, m receipt) {
	rs := &r.relays
	i := rs.find(relay.id)
	if i < 0 || m.serial > rs.polls || m.serial <= rs.slots[i].answered {
		return
	}
	s, took := &rs.slots[i], r.env.Now-rs.polledAt(m.serial)
	s.answered = m.serial
	step := max(rs.usual, minLate/lateFactor) / usualSteps
	if took < rs.usual {
		step = -step
	}
	rs.usual += step
	busy := r.hub.tooBusy(m.demand)
	if busy && 2*rs.countProven() <= len(rs.slots) {
		r.hub.noteBusy(relay.id, r.env.Now)
	}
	switch {
	case busy:
		r.chooseRelay(i, s.step+1)
	case !s.proven && (took < rs.lateAfter() || m.serial+1 >= rs.polls): // a strained hub reads every receipt late
		s.proven = true
	}
}

// reviewRelays replaces those that are late or unfit.
func (r *Router) reviewRelays() {
	rs, now := &r.relays, r.env.Now
	var newest uint64
	for _, s := range rs.slots {
		newest = max(newest, s.answered)
	}
	for i, s := range rs.slots {
		switch {
		case s.proven && (r.isLate(s, newest) || !r.env.View.Node(s.node).Prompt()):
			// All that it may have swallowed is sent again, by this node and by its peers.
			r.env.Stats.RelaysReplaced++
			since := rs.polledAt(s.answered) - rs.usual
			r.chooseRelay(i, s.step+1)
			r.recall(s.node, now-since)
			r.repeat(s.node, 0, since)
		case !s.proven && now-s.chosenAt >= trialFor+rs.lateAfter():
			r.chooseRelay(i, s.step+1)
		}
	}
}

// isLate measures a relay's wait in polls, which stop while this node does not run. newest is the latest that any has answered.
func (r *Router) isLate(s slot, newest uint64) bool {
	rs, owed := &r.relays, s.answered+1
	if owed >= rs.polls {
		return false
	}
	overtaken := newest > owed && rs.polledAt(newest)+rs.usual-rs.polledAt(owed) >= rs.lateAfter()
	return overtaken || time.Duration(rs.polls-owed)*r.period() >= aloneFactor*rs.lateAfter()
}
