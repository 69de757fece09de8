package notes

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

const (
	// maxInquiries bounds those under way. A further event is stored at once, and its home asks later.
	maxInquiries = 1 << 16
	// A writer that is gone can take all that room. So there is as much to spare, of which each writer gets sparePerWriter.
	sparePerWriter = 1 << 10
	// maxLeads bounds the references within notes that one inquiry follows, and leadsInTick those of all inquiries in a tick.
	maxLeads, leadsInTick = 1 << 16, 1 << 14
)

// The answers that have nothing of their own.
var (
	nothingNew = &event.Told{}
	pending    = &event.Told{Pending: true}
)

// lead is a reference to follow. It is sure if the event surely follows whoever held it.
type lead struct {
	event.Reference
	sure bool
}

// toProducer reports whether its writer stands for a database or a topic, whose events may be held where rove can't see.
func (l lead) toProducer() bool {
	return strings.HasPrefix(l.Writer, "db.") || l.toRecord()
}

// toRecord reports whether it names a record of a topic. Only a connector answers for that, and no note is stored.
func (l lead) toRecord() bool { return strings.HasPrefix(l.Writer, causal.RecordWriter("")) }

// inquiry follows references until it knows all that their notes say of one key.
type inquiry struct {
	event.Subject
	after    []event.ID // as it was sent
	giveUpAt time.Duration
	// storedAt and beganAt are set if the event's home asks.
	storedAt, beganAt time.Duration
	// done, if set, is called in place of the host.
	done func()

	todo     []lead
	followed map[lead]bool // those that were found in notes
	open     int           // questions
	// openToProducers counts those of them whose leads are toProducer, and producerUnsure says that the answer to such a lead had doubt.
	openToProducers int
	producerUnsure  bool
	// sent counts the times that its questions were sent, and missed those at which their topic had no connector.
	sent, missed int
	ended        bool
	hasHeir      bool
	spareOf      string // the writer whose spare room it has, if any
	walk         walk

	sure, maybe []event.ID
	unsure      bool
	cause       event.ID // of that, if a note gives one

	// The usual inquiry takes one allocation.
	room struct {
		text     [112]byte
		after    [2]event.ID
		todo     [1]lead
		question question
	}
}

type inquiries struct {
	count  int
	paused []*inquiry
	leads  int // followed in this tick
	// forHomes has the events that this node asks about as their home.
	forHomes   map[event.Subject]*inquiry
	spare      map[string]int // in use, by writer
	bequeathed int            // bytes
	// bequeathing says that the node is about to stop, and has passed on those that it had.
	bequeathing bool
}

// firstWriter returns the name of the process behind the first of some references.
func firstWriter(after []event.ID) string {
	for _, id := range after {
		if ref, ok := event.ReferenceOf(id); ok {
			return routingName(ref.Writer)
		}
	}
	return ""
}

func (all *inquiries) hasRoom(after []event.ID) bool {
	return all.count < maxInquiries || all.count < 2*maxInquiries && all.spare[firstWriter(after)] < sparePerWriter
}

func (all *inquiries) add(q *inquiry) {
	if all.count++; all.count > maxInquiries {
		q.spareOf = firstWriter(q.after)
	}
	if q.spareOf != "" {
		all.spare[q.spareOf]++
	}
}

func (all *inquiries) remove(q *inquiry) {
	if all.count--; q.spareOf != "" {
		if all.spare[q.spareOf]--; all.spare[q.spareOf] == 0 {
			delete(all.spare, q.spareOf)
		}
	}
	if q.atHome() {
		delete(all.forHomes, q.Subject)
	}
}

// Ask returns what the notes behind an event's references say. If that is Pending, the host is told once they are known.
func (n *Notes) Ask(e *event.Event) *event.Told {
	switch {
	case n.cache.allEmpty(e.After):
		n.record(e.Subject(), nothingNew)
		return nothingNew
	case !n.inquiries.hasRoom(e.After):
		return pending
	}
	// The event's memory is its sender's again once it is stored.
	q := new(inquiry)
	b := q.room.text[:0]
	own := func(s string) string {
		b = append(b, s...)
		return codec.View(b[len(b)-len(s):])
	}
	after := append(q.room.after[:0], e.After...)
	for i := range after {
		after[i].Source = own(after[i].Source)
	}
	n.begin(q, event.Subject{Entity: own(e.Entity), Key: own(e.Key), ID: event.ID{Source: own(e.Source), Seq: e.Seq}, Digest: e.Digest}, after, n.env.Now+n.env.Pending/2)
	if n.advance(q) {
		return n.end(q)
	}
	return pending
}

// AskAtHome takes up the questions of a monitor's waiting events.
func (n *Notes) AskAtHome(name string, questions []monitor.Question) {
	entity, key := cluster.SplitKey(strings.Clone(name))
	all := &n.inquiries
	for _, x := range questions {
		switch s, giveUpAt := (event.Subject{Entity: entity, Key: key, ID: x.ID, Digest: x.Digest}), x.Since+n.env.Pending/2; {
		case all.forHomes[s] != nil:
		case all.hasRoom(x.After), len(x.After) == 0:
			n.beginAtHome(s, x.After, x.Since, max(giveUpAt, n.env.Now+n.firstTry(x.Since)))
		case n.env.Now >= giveUpAt:
			n.host.Told(s, &event.Told{Unsure: true})
		}
	}
}

func (n *Notes) beginAtHome(s event.Subject, after []event.ID, storedAt, giveUpAt time.Duration) {
	q := &inquiry{storedAt: storedAt, beganAt: n.env.Now}
	n.inquiries.forHomes[s] = q
	n.goOn(n.begin(q, s, after, giveUpAt))
	if n.inquiries.bequeathing {
		n.passOn(q)
	}
}

func (n *Notes) begin(q *inquiry, s event.Subject, after []event.ID, giveUpAt time.Duration) *inquiry {
	q.Subject, q.after, q.giveUpAt, q.todo = s, after, giveUpAt, q.room.todo[:0]
	for _, id := range after {
		if ref, ok := event.ReferenceOf(id); ok {
			q.todo = append(q.todo, lead{ref, true})
		}
	}
	n.inquiries.add(q)
	return q
}

// advance follows an inquiry's leads as far as the cache goes, and asks for the rest. It reports whether nothing is left.
func (n *Notes) advance(q *inquiry) bool {
	for all := &n.inquiries; len(q.todo) > 0; q.todo = q.todo[1:] {
		if q.followed != nil {
			if all.leads++; all.leads > leadsInTick {
				all.paused = append(all.paused, q)
				return false
			}
		}
		if l := q.todo[0]; !n.learnFromCache(q, l) {
			if q.open > 0 && len(n.asking.byID) >= manyQuestions {
				return false
			}
			n.ask(q, l)
		}
	}
	return q.open == 0
}

func (n *Notes) learnFromCache(q *inquiry, l lead) bool {
	cached := n.cache.find(l.Reference)
	if cached != nil && n.cache.visit(&q.walk, cached, q.Entity, q.Key, l.sure && len(q.maybe) > 0) {
		q.learn(l, cached.parts)
	}
	return cached != nil
}

// learn takes in what a reference's note says of the key.
func (q *inquiry) learn(l lead, parts []part) {
	for _, p := range parts {
		sure := l.sure && p.mark == l.Mark
		for _, id := range p.token.Clock(q.Entity, q.Key).Latest {
			switch ref, isReference := event.ReferenceOf(id); {
			case isReference:
				q.follow(lead{ref, sure})
			case !id.NamesEvent():
				q.unsure, q.producerUnsure = true, q.producerUnsure || l.toProducer()
				if id != event.Lost && q.cause.Seq == 0 {
					q.cause = id
				}
			case id.Source == q.ID.Source && id.Seq <= q.ID.Seq, event.Covers(q.after, id):
			case sure && id.Source != q.ID.Source:
				q.sure = append(q.sure, id)
			default: // a later event of its own source stands for others, which may have come before this one
				q.maybe, q.producerUnsure = append(q.maybe, id), q.producerUnsure || l.toProducer()
			}
		}
	}
}

func (q *inquiry) follow(l lead) {
	switch {
	case q.followed[l]:
	case len(q.followed) == maxLeads:
		q.unsure = true
	default:
		if q.followed == nil {
			q.followed = map[lead]bool{}
		}
		q.followed[l], q.todo = true, append(q.todo, l)
	}
}

func (n *Notes) abandon(q *inquiry) {
	q.ended = true
	n.inquiries.remove(q)
	n.cache.close(&q.walk)
}

// end returns what an inquiry has found. If it is cut short, that is unsure.
func (n *Notes) end(q *inquiry) *event.Told {
	n.abandon(q)
	sure := event.JoinIDs(q.sure, nil)
	unsure := q.unsure || q.open+len(q.todo) > 0 || slices.ContainsFunc(q.maybe, func(id event.ID) bool { return !event.Covers(sure, id) })
	told := nothingNew
	if len(sure) > 0 || unsure {
		told = &event.Told{After: sure, Unsure: unsure}
	}
	// Such doubt is a library's, and may settle, unless it is towards the events of a database or a connector. Release 5a0151f3 would wait for these entries.
	if unsure && n.env.View.Format >= cluster.SixthFormat {
		told.After = event.JoinIDs(sure, []event.ID{cmp.Or(q.cause, event.Lost)})
		told.Unsure = q.producerUnsure || q.openToProducers > 0 || slices.ContainsFunc(q.todo, lead.toProducer)
	}
	if unsure && q.done == nil {
		n.env.Stats.UnsureAnswers++
	}
	if q.done == nil {
		n.record(q.Subject, told)
	}
	return told
}

// record has an answer put in the trace log. An archive needs the empty ones too, to tell them from those that it has missed.
func (n *Notes) record(s event.Subject, told *event.Told) {
	if n.env.Trace != nil {
		n.env.Trace([]request.Folded{{Event: &event.Event{Entity: s.Entity, Key: s.Key, ID: s.ID, Type: event.AnswerType, After: told.After, Unsure: told.Unsure}}})
	}
}

// goOn advances an inquiry whose caller no longer waits for it.
func (n *Notes) goOn(q *inquiry) {
	if !q.ended && n.advance(q) {
		n.deliver(q)
	}
}

func (n *Notes) deliver(q *inquiry) {
	if told := n.end(q); q.done == nil {
		n.host.Told(q.Subject, told)
	} else {
		q.done()
	}
}

func (n *Notes) resumeInquiries() {
	paused := n.inquiries.paused
	n.inquiries.paused, n.inquiries.leads = nil, 0
	for _, q := range paused {
		n.endIfDue(q)
		n.goOn(q)
	}
}
