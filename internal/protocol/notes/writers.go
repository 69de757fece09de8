package notes

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// maxPassed is for how many of the latest questions to writers a reply still finds its asker.
const maxPassed = 1 << 14

type claimant struct {
	stream    request.Writer
	claimedAt time.Duration
}

// writer is a name that one of this node's streams has claimed.
type writer struct {
	claimant
	name      string
	displaced []claimant // those that claimed it earlier, and have not ended
	renewAt   time.Duration
	desks     [2]cluster.NodeID
	questions []byte // for the end of this iteration
}

// passed is a question that has gone down a stream.
type passed struct {
	number, id uint64 // on the stream, and at its asker
	asker      cluster.NodeID
	stream     request.Writer
}

type writers struct {
	byName map[string]*writer
	all    []*writer
	asked  []*writer
	passed []passed // a ring
	next   uint64
}

// Claim has the questions for a name go to a stream, until it is released or another claims the name. An ending stream's claim can come last.
func (n *Notes) Claim(name string, stream request.Writer) {
	all := &n.writers
	w := all.byName[name]
	if w == nil {
		if all.byName == nil {
			all.byName = map[string]*writer{}
		}
		w = &writer{name: strings.Clone(name)}
		all.byName[w.name], all.all = w, append(all.all, w)
	}
	if w.forget(stream); w.stream != nil && w.stream != stream {
		w.displaced = append(w.displaced, w.claimant)
	}
	w.claimant = claimant{stream, n.env.Now}
	n.tellDesks(w, false)
}

func (w *writer) forget(stream request.Writer) {
	w.displaced = slices.DeleteFunc(w.displaced, func(c claimant) bool { return c.stream == stream })
}

// Release forgets a stream that has ended. Its name goes back to the last one that it displaced.
func (n *Notes) Release(stream request.Writer) {
	all := &n.writers
	all.all = slices.DeleteFunc(all.all, func(w *writer) bool {
		if w.forget(stream); w.stream == stream && len(w.displaced) > 0 {
			w.claimant = w.displaced[len(w.displaced)-1]
			w.forget(w.stream)
			n.tellDesks(w, false) // another node's claim may be the latest now
		}
		if w.stream == stream {
			delete(all.byName, w.name)
			n.tellDesks(w, true)
		}
		return w.stream == stream
	})
}

func (n *Notes) heardQuestion(m *peerproto.Question) {
	all, name := &n.writers, routingName(m.Writer)
	if m.ToDesk {
		if c, ok := n.desk.claims[name]; ok && n.env.View.Node(c.node).Working() {
			m.ToDesk = false
			n.env.Out.Send(c.node, m.Append(n.env.Out.Scratch()))
			return
		}
	}
	w := all.byName[name]
	if w == nil {
		n.reply(m.Asker, &peerproto.Reply{Reply: clientproto.Reply{ID: m.ID}})
		return
	}
	if len(all.passed) < maxPassed {
		all.passed = append(all.passed, passed{})
	}
	all.passed[all.next%maxPassed] = passed{all.next, m.ID, m.Asker, w.stream}
	m.ID = all.next
	all.next++
	if len(w.questions) == 0 {
		all.asked = append(all.asked, w)
	}
	if len(w.questions) < clientproto.MaxPayload/2 {
		w.questions = clientproto.AppendQuestion(w.questions, &m.Question)
	}
}

// Replied passes the payload of a stream's Replies frame on to the askers.
func (n *Notes) Replied(stream request.Writer, payload []byte) {
	for r, all := codec.NewReader(payload), &n.writers; r.Len() > 0; {
		m := peerproto.Reply{Reply: clientproto.ReadReply(&r), FromWriter: true}
		if i := m.ID % maxPassed; r.Err() == nil && i < uint64(len(all.passed)) {
			if p := &all.passed[i]; p.number == m.ID && p.stream == stream {
				m.ID, p.stream = p.id, nil
				n.reply(p.asker, &m)
			}
		}
	}
}

func (n *Notes) reply(to cluster.NodeID, m *peerproto.Reply) {
	if n.env.View.Node(to) != nil {
		n.env.Out.Send(to, m.Append(n.env.Out.Scratch()))
	}
}

// Flush gives the writers their questions. It is due at the end of each iteration.
func (n *Notes) Flush() {
	const keptBytes = 16 << 10
	for _, w := range n.writers.asked {
		w.stream.Ask(w.questions)
		if w.questions = w.questions[:0]; cap(w.questions) > keptBytes {
			w.questions = nil
		}
	}
	clear(n.writers.asked)
	n.writers.asked = n.writers.asked[:0]
}
