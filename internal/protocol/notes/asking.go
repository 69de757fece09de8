package notes

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

const (
	maxPlaces = 1 << 14
	// While manyQuestions are open, an inquiry asks one at a time.
	manyQuestions = 2 * maxInquiries
)

// question is one reference of an inquiry, which the cache lacks. It is first sent after its event has arrived, so any reply
// with its id covers all that can have come before that event. A reply to an earlier question may not, unless it is final.
type question struct {
	id uint64
	lead
	inquiry               *inquiry // nil once it is answered
	since, repeatAt       time.Duration
	lastRepeat            time.Duration
	lookAt                time.Duration // of the one look that counts
	repeats               int
	direct                bool // it went first to where the writer was last heard from
	rationed, wasRationed bool // it is in its writer's queue, and has ever been
	// behind has later questions about the same note. They are sent only if this one gets no final reply.
	behind []*question
}

type asking struct {
	lastID uint64
	byID   map[uint64]*question
	first  map[noteID]*question // those that others may wait behind
	agenda agenda
	unsent []*question
	sendAt time.Duration
	// places has the node from which each writer has last replied.
	places map[string]cluster.NodeID
}

// routingName returns the part of a writer's name that a stream claims.
func routingName(writer string) string {
	name, _, _ := strings.Cut(writer, "/")
	return name
}

func (n *Notes) ask(q *inquiry, l lead) {
	a := &n.asking
	if a.byID == nil { // no reply to an earlier process may pass for one to this
		a.lastID, a.places = n.env.NewVersion()>>8, map[string]cluster.NodeID{}
		a.byID, a.first = map[uint64]*question{}, map[noteID]*question{}
	}
	a.lastID++
	x := &q.room.question
	if x.id != 0 {
		x = new(question)
	}
	*x = question{id: a.lastID, lead: l, inquiry: q, since: n.env.Now, repeatAt: replication.Never}
	a.byID[x.id], a.agenda.fresh = x, append(a.agenda.fresh, x)
	if q.open++; l.toProducer() {
		q.openToProducers++
	}
	n.line(x)
}

// line puts a question behind the one about its note that is under way, or else makes it the first.
func (n *Notes) line(x *question) {
	a, id := &n.asking, noteID{x.Writer, x.Call}
	if first := a.first[id]; first != nil {
		first.behind = append(first.behind, x)
		return
	}
	a.first[id] = x
	n.post(x)
}

// post readies a question. One that follows a note's own reference waits for no company, since a chain may have thousands.
func (n *Notes) post(x *question) {
	n.env.Stats.Questions++
	if n.repeatAfter(x, firstRepeat); x.inquiry.followed != nil {
		n.send(x)
	} else {
		n.asking.unsent = append(n.asking.unsent, x)
	}
}

// close ends a question, and returns those behind it, of which some may have ended.
func (a *asking) close(x *question) (behind []*question) {
	if id := (noteID{x.Writer, x.Call}); a.first[id] == x {
		delete(a.first, id)
	}
	delete(a.byID, x.id)
	behind, x.inquiry, x.behind = x.behind, nil, nil
	return behind
}

// withdraw ends a question that has had no reply. The next open one takes its place, with the others behind it.
func (n *Notes) withdraw(x *question) {
	behind := n.asking.close(x)
	if i := slices.IndexFunc(behind, func(y *question) bool { return y.inquiry != nil }); i >= 0 {
		next := behind[i]
		clear(behind[:i+1])
		next.behind = behind[i+1:]
		n.line(next)
	}
}

// Start sends the new questions, unless they wait for company. It is due after the host's.
func (n *Notes) Start() {
	a, now := &n.asking, n.env.Now
	if len(a.unsent) == 0 || now < a.sendAt {
		return
	}
	for _, x := range a.unsent {
		if x.inquiry != nil {
			n.send(x)
		}
	}
	clear(a.unsent)
	a.unsent, a.sendAt = a.unsent[:0], now-now%limits.GatherQuestions+limits.GatherQuestions
}

// Due is the time by which Start should be called again. A busy node has an iteration before then anyway.
func (n *Notes) Due() time.Duration {
	if len(n.asking.unsent) == 0 {
		return replication.Never
	}
	return n.asking.sendAt + time.Millisecond
}

func (n *Notes) send(x *question) {
	place := n.asking.places[routingName(x.Writer)]
	if x.direct = n.env.View.Node(place).Working(); x.direct {
		n.sendQuestion(x, place, false)
	} else {
		n.askDesk(x)
	}
}

func (n *Notes) sendQuestion(x *question, to cluster.NodeID, toDesk bool) {
	x.inquiry.sent++
	m := peerproto.Question{Asker: n.env.Self(), ToDesk: toDesk}
	m.Question = clientproto.Question{ID: x.id, Reference: x.Reference, Entity: x.inquiry.Entity, Key: x.inquiry.Key}
	n.env.Out.Send(to, m.Append(n.env.Out.Scratch()))
}

func (n *Notes) askDesk(x *question) {
	if desk := desksOf(n.env.View, routingName(x.Writer))[x.repeats%2]; desk != 0 {
		n.sendQuestion(x, desk, true)
	}
}

// repeat asks wherever the note may be.
func (n *Notes) repeat(x *question, desk bool) {
	x.repeats, x.lastRepeat = x.repeats+1, n.env.Now
	n.repeatAfter(x, n.pause(x))
	if desk {
		n.askDesk(x)
	}
	if x.toRecord() {
		return
	}
	for _, key := range [...]string{blockKey(x.Writer, x.Call), ownKey(x.Writer, x.Call)} {
		m := peerproto.ReadNote{ID: x.id, Key: storedName(key), Call: x.Call}
		home, route := n.env.Route(n.env.View.ShardOf(m.Key))
		n.env.Out.Send(home, m.Append(n.env.Out.Scratch(), route))
	}
}

func (n *Notes) heardReply(from cluster.NodeID, m *peerproto.Reply) {
	a, x := &n.asking, n.asking.byID[m.ID]
	if x == nil {
		return
	}
	switch name := routingName(x.Writer); {
	case !m.FromWriter:
		delete(a.places, name)
	case a.places[name] != from:
		if len(a.places) == maxPlaces {
			clear(a.places)
		}
		a.places[strings.Clone(name)] = from
	}
	if m.State == clientproto.Unknown {
		if x.toRecord() && !m.FromWriter {
			x.inquiry.missed++
		}
		if x.repeats == 0 {
			n.repeat(x, x.direct && !m.FromWriter)
		}
		return
	}
	a.agenda.rations.reward(x)
	parts := parse(m.Parts)
	if m.State == clientproto.SoFar {
		for _, y := range n.answer(x, parts) {
			if y.inquiry != nil {
				n.post(y)
			}
		}
		return
	}
	if x.inquiry.followed != nil || worthKeeping(m.Parts) {
		n.cache.add(x.Reference, m.Parts, parts)
	}
	for _, y := range n.answer(x, parts) {
		if y.inquiry != nil {
			n.answer(y, parts)
		}
	}
}

// answer gives an inquiry a note, and returns the questions behind its own.
func (n *Notes) answer(x *question, parts []part) []*question {
	q := x.inquiry
	behind := n.asking.close(x)
	if x.toProducer() {
		q.openToProducers--
	}
	if q.open--; !q.ended && !n.learnFromCache(q, x.lead) {
		q.learn(x.lead, parts)
	}
	n.goOn(q)
	return behind
}
