package control

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// A process is heard while messages pass both ways. Its answer to a beat shows that. So does any other word from it, if its
// last beat said that it gets word from here. The second needs no round trip, so it outlasts a link that slows down or fills up.

// A process whose answers all take over longestWay is of no use to a commit. Its other words keep it up for staysUpFor,
// and keep two holders from publishing alone for withholdsFor, in which a queue that delayed its answers drains.
const staysUpFor, withholdsFor = longestWay + silence, 10 * time.Second

// watch is what an observer knows of one node.
type watch struct {
	node    *cluster.Node
	beatAt  time.Duration
	contact // with the process that the view names
	// newcomer is another process of that name, which only a leader could admit.
	newcomer contact
}

// contact is what has come from one process.
type contact struct {
	answered        time.Duration // when its last answer came
	word, wordsFrom time.Duration // when anything last came, and since when there has been no silence
	refused         bool          // a connection to it has broken since its last answer
	addr            string
	said            beatMessage // its last
}

// beatMessage asks a process for a sign of life, or is that sign.
type beatMessage struct {
	Incarnation uint64        `proto:"1"` // of the process that is asked
	Sent        time.Duration `proto:"2"` // by the observer's clock
	Answer      bool          `proto:"3"`

	// Of the sender:
	Sender    uint64           `proto:"4"` // its incarnation
	Unfit     bool             `proto:"5"` // see couldBeThird
	Thirds    []cluster.NodeID `proto:"6"`
	OfHolders bool             `proto:"7"`   // it watches them all, so that Thirds is complete
	Hears     bool             `proto:"110"` // it watches the receiver, and gets word from it
	Name      string           `proto:"111"` // if it may hold shards
}

// hears reports whether messages pass both ways. Words other than answers count for so long.
func (c *Control) hears(k *contact, unanswered time.Duration) bool {
	return c.isRecent(k, k.answered) || k.said.Hears && c.getsWord(k) && c.now-max(k.answered, k.wordsFrom) < unanswered
}

func (c *Control) getsWord(k *contact) bool { return k != nil && c.isRecent(k, k.word) }

func (c *Control) isRecent(k *contact, at time.Duration) bool {
	_, limit := c.observer.circle.pace()
	if k.refused {
		limit = refusedTimeout
	}
	return at != 0 && c.now-at < limit
}

func (c *Control) noteWord(k *contact, now time.Duration) {
	if _, limit := c.observer.circle.pace(); k.word == 0 || now-k.word >= limit {
		k.wordsFrom = now
	}
	k.word = now
}

// NoteFrame says that a frame of the data path has come from a node.
func (c *Control) NoteFrame(from cluster.NodeID, now time.Duration) {
	for i := range c.observer.watches {
		if x := &c.observer.watches[i]; x.node.ID == from {
			c.noteWord(&x.contact, now)
		}
	}
}

func (c *Control) askForBeat(x *watch) {
	b := beatMessage{Incarnation: x.node.Incarnation, Sent: c.now, Hears: c.getsWord(&x.contact)}
	if c.sendBeat(b, x.node.Addr); c.getsWord(&x.newcomer) && x.newcomer.addr != x.node.Addr {
		c.sendBeat(b, x.newcomer.addr)
	}
}

func (c *Control) sendBeat(b beatMessage, addr string) {
	b.Sender, b.Unfit, b.Thirds = c.incarnation, !c.couldBeThird(), c.thirds()
	if b.OfHolders = c.observer.ofHolders; c.cfg.Holds {
		b.Name = c.cfg.Name
	}
	c.send(kindBeat, b, addr)
}

func (c *Control) onBeat(m *message, b beatMessage) error {
	k := c.observer.contactWith(&b)
	if k != nil {
		k.addr, k.said = m.From, b
		if c.noteWord(k, c.now); b.Answer && b.Sent <= c.now && c.now-b.Sent <= longestWay {
			k.answered, k.refused = c.now, false
		}
	}
	if !b.Answer {
		c.sendBeat(beatMessage{Incarnation: b.Incarnation, Sent: b.Sent, Answer: true, Hears: c.getsWord(k)}, m.From)
	}
	return nil
}

// contactWith returns that with a beat's sender, or nil if its node is not watched.
func (w *observer) contactWith(b *beatMessage) *contact {
	for i := range w.watches {
		switch x := &w.watches[i]; {
		case x.node.Incarnation == b.Sender:
			return &x.contact
		case x.node.Name == b.Name:
			return &x.newcomer
		}
	}
	return nil
}

// noteRefused shortens the wait for a node whose connection has broken.
func (w *observer) noteRefused(id cluster.NodeID) {
	for i := range w.watches {
		w.watches[i].refused = w.watches[i].refused || w.watches[i].node.ID == id
	}
}

// excuse leaves out a time in which this process did not run.
func (w *observer) excuse(gap, now time.Duration) {
	for i := range w.watches {
		x := &w.watches[i]
		for _, at := range [...]*time.Duration{&x.answered, &x.word, &x.newcomer.answered, &x.newcomer.word} {
			if *at != 0 {
				*at = min(now, *at+gap)
			}
		}
	}
}
