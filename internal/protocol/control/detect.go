package control

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
)

// peer is what the leader knows of one process's health. Only an answer to a
// ping counts, since it proves that messages pass in both directions.
type peer struct {
	incarnation uint64
	state       cluster.NodeState // in the committed state
	since       time.Duration     // when this leader first saw that state

	pingAt        time.Duration // of the next ping
	deadline      time.Duration // for an answer; 0 if none is owed
	askedAt       time.Duration // when the first ping that is not answered yet was sent
	answered      time.Duration // when the last answered ping was sent
	wellFrom      time.Duration // start of the present run of good answers, or 0
	stuckAt       time.Duration // when it began to say that its disk hangs, or 0
	refused       bool          // a connection to it, since its last answer
	probeTimer    timer         // spaces the probes that refusals cause
	silent, stuck bool          // the leader has given up on it, for either cause
	patience      time.Duration // that it has asked for, unless a connection to it has broken since

	thirds    int              // pings through a third node since its last answer
	unheard   []cluster.NodeID // as it last said
	waits     waits
	roundTrip time.Duration // the longest of a ping in this round
	trips     trips
	gauge     gauge
	record

	copyTime            time.Duration
	usage               cluster.Usage
	strays              Strays
	leaving, restarting bool
	drainedAt           time.Duration // since when it has had no seat that can move, while it is leaving, or may restart; or 0
}

// joiner is a process that answered a ping and is not yet in the state.
type joiner struct {
	node    cluster.Node
	lineage lineage
	parting uint64
	at      time.Duration
	drafted bool
}

// wants is the state that the node should be in. One that the circle needs is back at its first answer.
func (p *peer) wants(now time.Duration, needed bool) cluster.NodeState {
	back := p.wellFrom != 0 && (needed || now-p.wellFrom >= steady && p.deadline == 0)
	switch {
	case p.state == cluster.Left:
		return cluster.Left
	case p.silent, p.stuck, p.state == cluster.Down && (!back || p.restarting):
		return cluster.Down
	case p.leaving || p.state == cluster.Leaving:
		return cluster.Leaving
	}
	return cluster.Up
}

func (l *leader) peer(n *cluster.Node) *peer {
	p := l.peers[n.ID]
	if p == nil || p.incarnation != n.Incarnation {
		p = &peer{incarnation: n.Incarnation, state: n.State, since: l.now, pingAt: l.now, patience: l.strain.asks()}
		l.peers[n.ID] = p
	}
	if p.state != n.State {
		p.state, p.since = n.State, l.now
	}
	return p
}

func (l *leader) ping(n *cluster.Node) { l.send(kindPing, l.newPing(n.ID, ""), n.Addr) }

func (l *leader) newPing(to cluster.NodeID, through string) ping {
	return ping{l.appointment().Node, l.term, l.stamp(), l.strain.patience(), l.strain.allowed, l.distances, through, l.clock.orders, l.behindOf(to), l.aheadOf(to)}
}

// stamp is the time that a ping carries, and is never 0.
func (l *leader) stamp() time.Duration { return l.now - l.elected + 1 }

func (l *leader) tickPeers() {
	l.onStatus(l.status(l.term, l.stamp()), l.agreedTime(l.now))
	l.allowPatience()
	l.measureDistances()
	l.narrowSkew()
	l.reviewPaces()
	late, working, owing := 0, 0, 0
	for i := range l.state.Nodes {
		n := &l.state.Nodes[i]
		p := l.peer(n)
		if l.now >= p.pingAt && n.State != cluster.Left && n.Incarnation != l.incarnation {
			l.pingPeer(n, p)
		}
		if n.Working() {
			working++
			if p.deadline != 0 {
				owing++
			}
			if p.deadline != 0 && l.now >= p.deadline-beat || p.stuckAt != 0 {
				late++
			}
		}
	}
	// When many nodes are late at once, the fault is more likely here or in the network.
	if l.extra = 0; late > max(2, working/8) {
		l.extra = wariness
	}
	l.repeatAfter = min(max(retry, 2*l.lastTrip, time.Duration(owing)*repeatPerNode), (silence+l.extra)*3/4)
	l.judgePeers()
	l.joiners = slices.DeleteFunc(l.joiners, func(j joiner) bool { return j.drafted && l.now-j.at > restartGrace })
}

// judgePeers gives up on the nodes that are overdue.
func (l *leader) judgePeers() {
	// A leader that has gone deaf can still propose, and its successor would commit that.
	hears := l.hasMajority(2 * beat)
	var overdue []int
	for i := range l.state.Nodes {
		if p := l.peer(&l.state.Nodes[i]); hears && p.deadline != 0 && l.now >= p.deadline+max(l.extra, min(p.patience, l.strain.allowed)) {
			overdue = append(overdue, i)
		}
	}
	for _, i := range l.withoutHeard(overdue) {
		p := l.peers[l.state.Nodes[i].ID]
		p.silent, p.wellFrom = true, 0
	}
	for i := range l.state.Nodes {
		p := l.peers[l.state.Nodes[i].ID]
		p.stuck = p.stuckAt != 0 && l.now >= p.stuckAt+stalledWait+l.extra // it has had its patience before saying so
		l.urgent = l.urgent || p.wants(l.now, l.circle().needs(&l.state.Nodes[i])) != p.state
	}
}

func (l *leader) pingPeer(n *cluster.Node, p *peer) {
	l.ping(n)
	if p.deadline == 0 {
		p.deadline, p.askedAt = l.now+silence, l.now
	} else {
		l.pingThroughAThird(n, p)
	}
	p.pingAt = l.now + l.retryAfter(n)
	if p.silent && !l.circle().needs(n) {
		p.pingAt = l.now + beatFor(len(l.state.Nodes))
	}
}

// retryAfter is the time between pings to a node that owes an answer. In a large cluster the repeats share one rate, however
// many nodes fail. They also slow down while answers wait in the leader's own queue, since they would keep it behind.
func (l *leader) retryAfter(n *cluster.Node) time.Duration {
	if n.Voter || len(l.state.Nodes) <= smallCluster {
		return retry
	}
	return max(retry, l.repeatAfter)
}

// probe pings a node now, and gives up on it unless it answers within the timeout.
func (l *leader) probe(id cluster.NodeID, timeout time.Duration) {
	n := l.state.Node(id)
	if !n.Working() || n.Incarnation == l.incarnation {
		return
	}
	p := l.peer(n)
	if p.wellFrom == 0 && l.now < l.graceUntil {
		return
	}
	if p.deadline == 0 {
		l.pingPeer(n, p)
	}
	if p.thirds == 0 {
		l.pingThroughAThird(n, p)
	}
	l.askObservers(n)
	p.deadline = min(p.deadline, l.now+timeout)
	if timeout == refusedTimeout {
		p.patience = 0
	}
}

// excuse extends every deadline by a time in which this process did not run. Patience does not begin again, or frequent stalls would make it endless.
func (l *leader) excuse(gap time.Duration) {
	for _, p := range l.peers {
		if p.deadline != 0 {
			p.deadline = max(p.deadline+gap, l.now+probeTimeout-min(p.patience, l.strain.allowed))
		}
	}
	for id, heard := range l.voterHeard {
		l.voterHeard[id] = min(l.now, heard+gap)
	}
}

func (l *leader) onStatus(s status, itsTime time.Duration) {
	l.noteUnheard(s)
	if s.Term == 0 {
		l.ping(&s.Node)
		return
	}
	sent := l.elected + s.Stamp - 1
	if s.Term != l.term || l.now-sent > longestWay {
		return
	}
	n := l.state.Node(s.Node.ID)
	if n == nil || n.Name != s.Node.Name {
		n = l.state.Named(s.Node.Name)
	}
	if n == nil || n.Incarnation != s.Node.Incarnation {
		if len(s.Lineage) > 0 && !s.Leaving && !s.Restarting && !s.Stalled {
			s.Node.Strays = s.Strays.Shards > 0 && l.state.ExpectsStrays(l.Now(l.now))
			l.noteJoiner(joiner{node: s.Node, lineage: s.Lineage, parting: s.Parting, at: l.now}, sent)
		}
		return
	}
	p := l.peer(n)
	if sent <= p.answered {
		return
	}
	p.trips.add(trip{l.now - sent, itsTime - l.agreedTime((sent+l.now)/2)})
	if n.Incarnation != l.incarnation {
		l.lastTrip = l.now - sent
	}
	if p.deadline != 0 { // a ping that was lost counts too
		p.roundTrip = max(p.roundTrip, l.now-p.askedAt)
	}
	p.answered, p.deadline, p.silent, p.leaving = sent, 0, false, s.Leaving
	p.thirds, p.refused = 0, false
	l.changed = l.changed || p.restarting != s.Restarting || n.Holds && (s.Usage.Room(n.Room) != n.Room || s.Usage.Outgrown != p.usage.Outgrown)
	l.changed = l.changed || p.strays.Sure != s.Strays.Sure || n.Strays && s.Strays.Shards == 0
	p.usage, p.strays = s.Usage, s.Strays
	p.restarting, p.waits, p.copyTime, p.patience = s.Restarting, s.Waits, s.Node.CopyTime, min(s.Patience, mostPatience)
	p.pingAt = l.nextBeat(sent)
	if !n.Voter && n.Prompt() && len(l.state.Nodes) > smallCluster {
		every := beatFor(len(l.state.Nodes))
		p.pingAt = sent + every - (sent+time.Duration(n.ID)*beatPerNode)%every // spread over the period
	}
	if s.Stalled {
		p.wellFrom, p.stuckAt = 0, cmp.Or(p.stuckAt, l.now)
	} else {
		p.wellFrom, p.stuckAt, p.stuck = cmp.Or(p.wellFrom, l.now), 0, false
	}
	l.urgent = l.urgent || p.wants(l.now, l.circle().needs(n)) != p.state
}

// noteJoiner queues a new process. To replace another of the same name, it must
// answer a ping that was sent after that one was taken in, which a dead process cannot.
func (l *leader) noteJoiner(j joiner, pinged time.Duration) {
	n := &j.node
	switch i := slices.IndexFunc(l.joiners, func(j joiner) bool { return j.node.Name == n.Name }); {
	case i < 0:
		l.joiners = append(l.joiners, j)
	case l.joiners[i].node.Incarnation != n.Incarnation && pinged > l.joiners[i].at:
		l.joiners[i] = j
	default:
		return
	}
	l.changed = true
	l.urgent = l.urgent || l.state.Named(n.Name).Working() || l.circle().needs(n)
}

func (l *leader) onReports(reports []cluster.Report) {
	for _, r := range reports {
		if !placement.Current(&l.state.View, r) || l.resetsTooSoon(r) || len(l.reports)+len(l.copied.reports) >= 16*len(l.state.Shards) {
			continue
		}
		if placement.CanWait(&l.state.View, r) {
			l.copied.add(&l.state.View, r, l.now)
		} else {
			l.reports, l.changed = append(l.reports, r), l.changed || r.Kind != cluster.Started
		}
	}
	l.changed = l.changed || len(l.reports) > 0 && !l.awaitsStarts()
}
