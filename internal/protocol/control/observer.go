package control

import (
	"iter"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// Each node has a few observers, which exchange beats with it all the time. The leader calls a silent node down only once
// each of them says that it does not hear it either. An observer goes by the gaps between answers, so nobody has to know how long a way takes.

// fewHolders is the most working holders that all observe each other. So the two that a failure leaves alone have both said that they don't hear the third.
const fewHolders = cluster.FullQuorum + 1

// circle says who observes whom in a view.
type circle struct {
	nodes   []cluster.Node
	holders int // that work
	staying int // those of them that are not leaving, since no other takes a new seat
}

func circleOf(v *cluster.View) circle {
	c := circle{nodes: v.Nodes}
	for i := range v.Nodes {
		c.count(&v.Nodes[i], 1)
	}
	return c
}

func (c *circle) count(n *cluster.Node, by int) {
	if n.Holds && n.Working() {
		if c.holders += by; n.State == cluster.Up {
			c.staying += by
		}
	}
}

func (c circle) few() bool { return c.holders <= fewHolders }

// needs reports whether a node that does not work would be the third holder of two that publish alone.
// Their verdicts wait as soon as either hears it, so it is pinged all the time, and is up at its first answer.
func (c circle) needs(n *cluster.Node) bool { return n.Holds && c.isPair() }

func (c circle) isPair() bool {
	return c.holders >= cluster.MinQuorum && c.staying < cluster.FullQuorum
}

// observers yields the next working nodes after the one at a position. Those of a holder are holders.
// A few holders that stay all observe each other, however many are leaving.
func (c circle) observers(at int) iter.Seq[*cluster.Node] {
	return func(yield func(*cluster.Node) bool) {
		holds, wanted := c.nodes[at].Holds, 1
		switch {
		case holds && c.few():
			wanted = fewHolders
		case len(c.nodes) <= smallCluster: // one may be the leader
			wanted = 2
		}
		allStaying := holds && c.nodes[at].State == cluster.Up && c.staying <= fewHolders
		for i := 1; i < len(c.nodes) && (wanted > 0 || allStaying); i++ {
			if n := &c.nodes[(at+i)%len(c.nodes)]; n.Working() && (n.Holds || !holds) && (wanted > 0 || n.State == cluster.Up) {
				if wanted--; !yield(n) {
					return
				}
			}
		}
	}
}

// observer is a node's watch on others.
type observer struct {
	state     *state.State // that circle and watches come from
	circle    circle
	watches   []watch
	ofHolders bool // see watchesHolders
	unheard   []cluster.NodeID
	thirds    []cluster.NodeID // as of the last tick
	repeat    timer
}

func (c *Control) circle() circle {
	if c.observer.state != c.state {
		c.findWatches()
	}
	return c.observer.circle
}

func (c *Control) findWatches() {
	w := &c.observer
	was := w.watches
	w.state, w.circle, w.watches = c.state, circleOf(&c.state.View), nil
	w.ofHolders = w.circle.watchesHolders(c.state.Named(c.cfg.Name))
	for at := range c.state.Nodes {
		n := &c.state.Nodes[at]
		if !c.watches(at) {
			continue
		}
		next := watch{contact: contact{answered: max(1, c.now+c.distances.Farthest)}}
		same := func(old watch) bool { return old.node.Incarnation == n.Incarnation }
		if i := slices.IndexFunc(was, same); i >= 0 && (was[i].node.Working() || !n.Working()) { // one that is back starts afresh
			next = was[i]
		}
		next.node = n
		w.watches = append(w.watches, next)
	}
}

// watches reports whether this process exchanges beats with the node at a position.
func (c *Control) watches(at int) bool {
	n := &c.state.Nodes[at]
	if c.observer.ofHolders && n.Holds && (n.State == cluster.Up || n.State == cluster.Down) {
		return n.Name != c.cfg.Name
	}
	if n.Working() {
		for observer := range c.observer.circle.observers(at) {
			if observer.Incarnation == c.incarnation {
				return true
			}
		}
	}
	return false
}

// pace is the time between beats, and how long a node may answer none and still be heard.
func (c circle) pace() (every, limit time.Duration) {
	if len(c.nodes) > smallCluster {
		return ringBeat, ringSilence
	}
	return beat, silence
}

func (c *Control) tickObserver() {
	w, thirds := &c.observer, c.thirds()
	every, _ := c.circle().pace()
	news := w.circle.isPair() && !slices.Equal(thirds, w.thirds)
	w.thirds = thirds
	var unheard []cluster.NodeID
	for i := range w.watches {
		x := &w.watches[i]
		works := x.node.Working()
		if works && c.admitted && !c.hears(&x.contact, staysUpFor) {
			unheard = append(unheard, x.node.ID)
		}
		urgent := c.now-x.answered >= every+retry && (works || w.circle.isPair())
		if c.now >= c.nextBeat(x.beatAt)+every-beat || urgent && c.now-x.beatAt >= retry || news && works {
			x.beatAt = c.now
			c.askForBeat(x)
		}
	}
	if !slices.Equal(unheard, w.unheard) {
		w.unheard, w.repeat, c.follower.news = unheard, timer{}, true
	}
	if len(unheard) > 0 && w.repeat.due(c.now, ringBeat) {
		c.follower.news = true
	}
}

// notePing puts the next repeat off, since the answer says whom this node does not hear.
func (c *Control) notePing() {
	if nodes := len(c.state.Nodes); nodes > smallCluster {
		c.observer.repeat = timer{c.now + beatFor(nodes), true}
	}
}

// InRing reports whether this node works in a large cluster, and hears a node that it observes.
func (c *Control) InRing() bool {
	return len(c.state.Nodes) > smallCluster && len(c.observer.watches) > len(c.observer.unheard)
}

// withoutHeard takes the positions of the nodes that the leader has waited for in vain, and leaves out those that an observer
// may still hear. An observer's word is awaited unless the leader gives up on that observer too.
//
// Other nodes may have no way to one that the leader can't reach even through a third. So that goes in the end, unless two holders would be left alone.
func (l *leader) withoutHeard(overdue []int) []int {
	nodes, goes, left := l.state.Nodes, map[cluster.NodeID]bool{}, l.circle()
	for _, at := range overdue {
		goes[nodes[at].ID] = true
		left.count(&nodes[at], -1)
	}
	isHeard := func(at int) bool {
		n := &nodes[at]
		needed := n.Holds && (left.holders < cluster.FullQuorum || n.State == cluster.Up && left.staying < cluster.FullQuorum)
		if !n.Working() || !needed && l.now >= l.peer(n).deadline+longestWay {
			return false
		}
		for w := range l.circle().observers(at) {
			if !goes[w.ID] && !slices.Contains(l.peer(w).unheard, n.ID) {
				delete(goes, n.ID)
				return true
			}
		}
		return false
	}
	for count := 0; count != len(overdue); {
		count, overdue = len(overdue), slices.DeleteFunc(overdue, isHeard)
	}
	return overdue
}

// noteUnheard takes an observer's word from its status.
func (l *leader) noteUnheard(s status) {
	if n := l.state.Node(s.Node.ID); n != nil && n.Incarnation == s.Node.Incarnation {
		news := len(s.Unheard) > len(l.peer(n).unheard) && n.Incarnation != l.incarnation
		l.peer(n).unheard = s.Unheard
		for _, id := range s.Unheard {
			l.probe(id, probeTimeout)
		}
		if news && len(l.state.Nodes) <= smallCluster { // the word that was missing need not wait for a tick
			l.judgePeers()
		}
	}
}

func (l *leader) position(n *cluster.Node) int {
	at, _ := slices.BinarySearchFunc(l.state.Nodes, n.ID, func(m cluster.Node, id cluster.NodeID) int { return int(m.ID) - int(id) })
	return at
}

// askObservers pings those of a node soon that have yet to miss it. In a large cluster, they may not know of this leader yet.
func (l *leader) askObservers(n *cluster.Node) {
	for w := range l.circle().observers(l.position(n)) {
		if p := l.peer(w); !slices.Contains(p.unheard, n.ID) {
			p.pingAt = min(p.pingAt, max(l.now, p.answered+beat))
		}
	}
}

// pingThroughAThird keeps a node in touch with the leader until their frames have a detour. It takes the node's observers
// and the voters in turn. A holder that is down is tried too, while the shards have no other to take its place.
func (l *leader) pingThroughAThird(n *cluster.Node, p *peer) {
	if (!n.Working() || p.silent) && (!n.Holds || !l.circle().few()) && !l.circle().needs(n) {
		return
	}
	thirds := slices.Collect(l.circle().observers(l.position(n)))
	for _, v := range l.state.Voters {
		if third := l.state.Node(v.Node); !slices.Contains(thirds, third) {
			thirds = append(thirds, third)
		}
	}
	thirds = slices.DeleteFunc(thirds, func(third *cluster.Node) bool {
		return third == n || third.Incarnation == l.incarnation || !third.Working()
	})
	if len(thirds) > 0 {
		third := thirds[p.thirds%len(thirds)]
		p.thirds++
		l.sendThrough(third.Addr, kindPing, l.newPing(n.ID, third.Addr), n.Addr)
	}
}
