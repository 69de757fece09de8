package monitor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// An event whose references are still unanswered waits with an edge to itself, and has an open question. The first answer
// replaces that edge. The node that took the event may die, so the monitor has a deadline at which its home asks too.

// Question is an event that waits for what its references' notes say.
type Question struct {
	event.ID
	Digest uint64
	After  []event.ID // its references, and the events that it names
	Since  time.Duration
}

type question struct {
	waiter int
	// since is when it was stored, and arrived when its event was emitted.
	since, arrived time.Duration
	after          []byte // its references, and before format 5 the rest of its After too. It aliases the log
}

type questions struct {
	open  []question // by waiter
	askAt time.Duration
}

// LongestPause is the most time between two occasions on which the home asks.
const LongestPause = time.Minute

const (
	// Questions of over inlineBytes may take maxQuestionBytes of a state, so that they leave room for events.
	maxQuestionBytes = maxBytes / 2
	// maxAskedEdges bounds what one occasion spells out. The other questions wait for the next.
	maxAskedEdges = 1 << 17
)

func (q *questions) find(waiter int) (int, bool) {
	return slices.BinarySearchFunc(q.open, waiter, func(x question, waiter int) int { return x.waiter - waiter })
}

// oldest returns when the oldest open question arose.
func (q *questions) oldest() time.Duration {
	since := Forever
	for i := range q.open {
		since = min(since, q.open[i].since)
	}
	return since
}

// holdFrom returns the time from which deadlines wait for the open questions. An event that came before one may yet turn out to meet it.
// If no waiting event could, only the waiters' own deadlines wait.
func (m *Monitor) holdFrom() time.Duration {
	arrived, first := Forever, Forever
	for _, q := range m.questions.open {
		arrived = min(arrived, q.arrived)
	}
	from := max(arrived-limits.AnswerSlack, 1)
	if m.instances.Count() == 0 || m.instances.AnyDoubt() {
		return from
	}
	for i := range m.waiting.waiters {
		switch w := &m.waiting.waiters[i]; {
		case w.left:
		case m.waiterMayAnswer(w):
			return from
		case w.deadline != 0:
			first = min(first, w.deadline)
		}
	}
	return max(from, first)
}

func (m *Monitor) waiterMayAnswer(w *waiter) bool {
	typ := new(codec.NewReader(m.log[w.body.start:w.body.end])).Uint()
	return typ > 0 && isAnswerType(m.rules.Types[typ-1])
}

// MayAnswer reports whether an event's type can end the wait of some rule.
func (m *Monitor) MayAnswer(e *event.Event) bool { return isAnswerType(m.rules.Type(e.Type)) }

func isAnswerType(typ *rules.Type) bool {
	return typ != nil && typ.Timed && slices.ContainsFunc(typ.Roles, func(role *rules.Role) bool { return role.Rule.Waits() && role.Use != rules.AsTrigger })
}

// toAsk returns what a question keeps of an event's After, or nil if it has no room beside so many other bytes.
func (m *Monitor) toAsk(e *event.Event, beside int) []byte {
	ids := slices.DeleteFunc(slices.Clone(e.After), event.ID.NamesEvent) // the waiter has the rest, in a piece if that is much
	after := event.AppendIDs(nil, ids)
	taken := len(after)
	for i := 0; len(after) > inlineBytes && i < len(m.questions.open); i++ {
		taken += len(m.questions.open[i].after)
	}
	if taken > maxQuestionBytes || !m.fits(beside+2*len(after)) {
		return nil
	}
	return after
}

// ask opens a question for e, the current event, which has just begun to wait.
func (m *Monitor) ask(e *event.Event, after []byte) {
	c := &m.current
	m.commit(m.appendQuestion(c.at, question{since: c.now, arrived: cmp.Or(e.Emitted, c.now), after: after}))
}

func (m *Monitor) appendQuestion(at place, q question) []byte {
	return codec.Bytes(codec.Uint(codec.Uint(appendPlace(m.begin(tagAsk), at), q.since), q.arrived), q.after)
}

// decodeWaiter reads the place of a waiter, and returns its index or none.
func (m *Monitor) decodeWaiter(r *codec.Reader) int {
	i := m.waiting.find(place{index(r, len(m.history.sources)), r.Uint()})
	if i == none {
		r.Fail()
	}
	return i
}

func (m *Monitor) decodeAsk(r *codec.Reader) {
	q, x := &m.questions, question{m.decodeWaiter(r), instance.ReadDeadline(r), instance.ReadDeadline(r), r.Bytes()}
	i, found := q.find(x.waiter)
	if r.Err() != nil || found {
		r.Fail()
		return
	}
	if at := instance.Later(x.since, limits.AskAtHome); len(q.open) == 0 || at < q.askAt {
		q.askAt = at
	}
	q.open = slices.Insert(q.open, i, x)
}

// isAbout reports whether an answer is for the waiter at a place, and not for another event that had the same identity. Release 4e200e32 gives no digest.
func (m *Monitor) isAbout(answer *event.Event, at place) bool {
	i := m.waiting.find(at)
	return i != none && (answer.Digest == 0 || m.format.digestOf(answer.Digest) == m.waiting.waiters[i].digest)
}

// answer gives the waiter at a place the past that was told, and reports whether it had been asking.
func (m *Monitor) answer(at place, told *event.Told) bool {
	c, h, i := &m.current, &m.history, m.waiting.find(at)
	k, asking := m.questions.find(i)
	if !asking || told == nil || told.Pending {
		return false
	}
	q := m.questions.open[k]
	m.recallWhole(i)
	c.edges = slices.DeleteFunc(c.edges, func(edge place) bool { return edge == at })
	room := len(h.sources)+len(told.After) <= maxSources && m.fits(event.SizeOfIDs(told.After)+len(told.After)*recordOverhead+len(c.edges)*4)
	after, doubt := pastOfEvent(&event.Event{Told: told})
	if !room {
		after, doubt.source = nil, byProducer // no wait would bring these edges back
	}
	m.takeDoubt(doubt, q.arrived)
	settler{m}.noteRaiser()
	for _, id := range after {
		c.edges = append(c.edges, place{m.intern(id.Source), id.Seq})
	}
	m.relink()
	m.releaseFor(q)
	return true
}

// relink gives the current event, a waiter, its present edges.
func (m *Monitor) relink() {
	c := &m.current
	m.commit(appendEdges(codec.Uint(appendPlace(m.begin(tagRelink), c.at), len(c.edges)), c.edges))
}

var noIDs = event.AppendIDs(nil, nil)

// leaveBookmark passes a question on to an event that its answer has yet to release. An answer has no sender to repeat it, so the home
// must go on if the host dies. The bookmark has no references, so anyone can answer it.
func (m *Monitor) leaveBookmark(q question) {
	c := &m.current
	m.recallWhole(m.waiting.ready[0])
	c.edges, q.after = append(c.edges, c.at), noIDs
	m.relink()
	m.commit(m.appendQuestion(c.at, q))
}

func (q question) isBookmark() bool { return slices.Equal(q.after, noIDs) }

func (m *Monitor) decodeRelink(r *codec.Reader) {
	i := m.decodeWaiter(r)
	start, edges := m.offset(r), m.decodeEdges(r, tagWait)
	if r.Err() != nil {
		return
	}
	if k, found := m.questions.find(i); found {
		m.garbage += len(m.questions.open[k].after) + int(m.offset(r)-start)
		m.questions.open = slices.Delete(m.questions.open, k, k+1)
	}
	w := &m.waiting
	w.waiters[i].edges, w.waiters[i].relinked = edges, span{start, m.offset(r)}
	w.watching, w.doom.valid = false, false
}

// compactQuestions follows the records of the waiters.
func (m *Monitor) compactQuestions(old []byte) {
	for _, w := range m.waiting.waiters {
		if !w.left && w.relinked.end != 0 {
			m.log = append(appendPlace(m.begin(tagRelink), w.at), old[w.relinked.start:w.relinked.end]...)
		}
	}
	for _, q := range m.questions.open {
		m.log = m.appendQuestion(m.waiting.waiters[q.waiter].at, q)
	}
	if len(m.questions.open) > 0 {
		m.log = codec.Uint(m.begin(tagAskAt), m.questions.askAt)
	}
}

// expireQuestions makes the open questions due if it is time, and sets a time for the next occasion.
func (m *Monitor) expireQuestions(now time.Duration) {
	if q := &m.questions; len(q.open) > 0 && q.askAt <= now {
		m.out.asks = true
		pause := min(max(m.pauseAt(now), limits.AskAtHome), LongestPause)
		if len(m.askedTogether()) < len(q.open) {
			pause = limits.AskAtHome
		}
		m.commit(codec.Uint(m.begin(tagAskAt), instance.Later(now, pause)))
	}
}

// pauseAt is as long again as the oldest question has waited, or been overdue. A new home learns of it only at an occasion,
// so one falls where its time is up, after half of its event's timeout.
func (m *Monitor) pauseAt(now time.Duration) time.Duration {
	pause := Forever
	for _, q := range m.questions.open {
		w := &m.waiting.waiters[q.waiter]
		if due := q.since + (w.deadline-w.extended-q.since)/2; w.deadline != 0 {
			pause = (now - due).Abs()
			break
		}
	}
	return min(pause, now-m.questions.oldest())
}

// askedTogether returns the oldest open questions, as many as one occasion takes.
func (m *Monitor) askedTogether() []question {
	edges := 0
	for i, q := range m.questions.open {
		if edges >= maxAskedEdges {
			return m.questions.open[:i]
		}
		edges += m.waiting.waiters[q.waiter].edges.left - 1
	}
	return m.questions.open
}

// DueQuestions returns the open questions if Expire has just found it time to ask them. It is due before Verdicts. The result is the caller's to keep.
func (m *Monitor) DueQuestions() (due []Question) {
	if !m.out.asks {
		return nil
	}
	names := map[int]string{}
	idOf := func(at place) event.ID {
		if names[at.source] == "" {
			names[at.source] = strings.Clone(m.history.id(at).Source)
		}
		return event.ID{Source: names[at.source], Seq: at.seq}
	}
	for _, q := range m.askedTogether() {
		w, after := m.waiting.waiters[q.waiter], event.ReadIDs(new(codec.NewReader(slices.Clone(q.after))))
		for edge, ok := w.edges.next(m); ok && !q.isBookmark(); edge, ok = w.edges.next(m) {
			if edge != w.at {
				after = append(after, idOf(edge))
			}
		}
		due = append(due, Question{idOf(w.at), w.digest, event.JoinIDs(after, nil), q.since})
	}
	return due
}
