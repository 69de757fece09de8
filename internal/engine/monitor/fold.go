package monitor

import (
	"bytes"
	"slices"
	"time"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// arrival is the event being folded, reduced to its place in the order and what rules can see of it.
type arrival struct {
	now, timeout time.Duration
	putOff       bool // some work is left for resume

	id     event.ID
	at     place // the source is none if it is new
	digest uint64
	// time is zero unless the event is replayed, and "within" may be measured by it.
	time time.Time
	// emitted is the event's stamp if its type is timed, and otherwise 0.
	emitted time.Duration
	earlier time.Duration // see event.Event
	edges   []place
	// waited says that the event was not ready when it arrived, and closed that its instances
	// got their verdicts while it waited.
	waited, closed bool
	older          bool // if it has waited: see waiter
	// raiser is the zero value unless it raises a doubt that may settle.
	raiser raiser

	// typeName is empty if the event has waited, and no rule names its type.
	typeName string

	typ    *rules.Type   // nil if no rule names it
	guards []rules.Truth // for each of typ.Roles
	raw    [][]byte      // for each of typ.Paths: its JSON, or nil if it is missing or not needed
	piece  int           // that has raw already, or none

	// Once it is ready:
	unsure, unstarted bool
	givenCutOff       bool       // a cut has made the Given in hand unknown
	newUncertainty    bool       // its uncertainty is not that of its source's previous event
	named             []int32    // scratch memory for that
	steps             []int32    // the steps that give its past, with its source's previous one
	spelled           bitset.Set // that past, if it is stored in their place
	values            []rules.Value
	marks             []search.Mark // for each role up to the last kept one

	// beside has the facts that it does not follow, if the key has roots.
	beside bitset.Set
	// A trigger is judged warily, and then perhaps again as if it were sure. See judgeTrigger.
	undecided, trusted bool

	past    bitset.Set         // scratch memory for isNeighbour
	read    bitset.Set         // for findRead
	encoded []byte             // for writeWait
	results []byte             // for that and writeReady
	opened  []instance.Opening // for await
	digits  [2][20]byte        // and for stamp
}

// recordOverhead is at least the size of a record without its names, values and edges.
const recordOverhead = 64

// take folds an event that has not arrived before.
func (m *Monitor) take(e *event.Event, at place) {
	c, h := &m.current, &m.history
	c.id, c.at, c.digest, c.waited, c.closed = e.ID, at, m.format.digestOf(e.Digest), false, false
	c.raiser = raiser{}
	m.classify(e)
	m.noteLostRules()

	ready := e.Seq == h.readyCount(at.source)+1
	newSources, newBytes := 0, 0
	if at.source == none {
		newSources, newBytes = 1, len(e.Source)+recordOverhead
	}
	c.edges = c.edges[:0]
	after, doubt := pastOfEvent(e)
	for _, id := range after {
		edge := place{m.findSource(id.Source), id.Seq}
		if edge.source == none {
			newSources, newBytes = newSources+1, newBytes+len(id.Source)+recordOverhead
		}
		c.edges = append(c.edges, edge)
	}
	stuck := false
	if e.Resumes {
		retired := m.readRow(m.rowOf(processRows, processOf(e.Source)))
		if retired.lapses != nil && isEarlier(retired.broken, e.Source) {
			m.lapse(retired.lapses.reason, "event "+wording.Name(e.ID)+" follows an event of "+wording.Clip(retired.broken)+neverReady)
			return
		}
		stuck = m.flags&forgetful != 0 && !m.knowsLog(e, retired)
		c.edges = m.followForebears(m.earlierGenerations(c.edges, e.Source), e.Source, retired)
		if len(c.edges) > len(after) && c.edges[len(c.edges)-1].source == none {
			newSources++
		}
	}
	for _, edge := range c.edges {
		ready = ready && h.isReady(edge)
	}
	asks := e.Told != nil && e.Told.Pending && !stuck
	var references []byte
	if asks {
		references = m.toAsk(e, c.size()+newBytes)
		if asks = references != nil; !asks {
			doubt.source = max(doubt.source, byLibrary)
		}
	}

	ready, size := ready && !stuck && !asks, c.size()+newBytes+len(c.edges)*4
	if !ready && m.lapseIfHopeless() {
		return
	}
	room := len(h.sources)+newSources <= maxSources && (ready && m.fits(size) || m.mayWait(newSources, size))
	switch {
	case !room && m.makeRoom():
		m.take(e, at)
	case !room && (!ready || newSources > 0):
		m.overflow()
	case ready:
		m.takeDoubt(doubt, e.Emitted)
		m.watch()
		m.admit()
		if m.waiting.count > 0 {
			m.release(h.previous)
		}
	default:
		m.takeDoubt(doubt, e.Emitted)
		m.wait(after, stuck || asks)
		settler{m}.noteRaiser()
		if asks {
			m.ask(e, references)
		}
		m.spreadDrops() // which makes other waiters the current event
	}
}

// classify evaluates the event's guards and picks out the attributes that "where" may read.
func (m *Monitor) classify(e *event.Event) {
	c := &m.current
	c.guards, c.raw, c.piece, c.time, c.emitted = c.guards[:0], c.raw[:0], none, time.Time{}, 0
	c.typ, c.typeName, c.earlier = m.rules.Type(e.Type), e.Type, 0
	if c.typ == nil {
		return
	}
	if c.typ.Timed {
		c.emitted, c.earlier = e.Emitted, e.Earlier
	}
	if c.typ.Timed && len(e.Time) > 0 {
		m.date(e)
	}
	m.learnWithdrawals(e)
	attrs := rules.AttrsOf(e)
	for _, role := range c.typ.Roles {
		guard := rules.False
		if !m.leavesOut(role.Rule) {
			guard = m.work.Evaluator.NextGuard(role.Term.Guard, attrs)
		}
		c.guards = append(c.guards, guard)
	}
	m.work.Evaluator.EndEvent()
	m.work.Visit(len(c.guards))
	c.findRead(c.typ.Roles, true)
	for slot, path := range c.typ.Paths {
		var raw []byte
		if c.read.Has(slot) {
			raw = m.work.Evaluator.Extract(path, attrs)
		}
		c.raw = append(c.raw, m.abridge(slot, raw))
	}
	if c.typ.Stamp != rules.None {
		c.stamp(m.answeredAt())
	}
}

// findRead sets c.read to the slots of those of roles that the event may match, and perhaps to those that they record.
func (c *arrival) findRead(roles []*rules.Role, recorded bool) {
	c.read = c.read[:0]
	for _, role := range roles {
		if c.guards[role.Index] == rules.False {
			continue
		}
		for _, slot := range role.Slots {
			c.read.Add(slot)
		}
		for i := 0; recorded && i < len(role.Recorded); i++ {
			c.read.Add(role.Recorded[i])
		}
	}
}

// size is at least the size of the event's record without its source and edges.
func (c *arrival) size() int {
	n := recordOverhead + len(c.guards)
	for _, raw := range c.raw {
		n += len(raw) + 3
	}
	return n
}

// linksSize is at least the size of the event's links in its record, once it is ready.
func (c *arrival) linksSize() int {
	if c.spelled != nil {
		return 8 * len(c.spelled)
	}
	return 3 * len(c.steps)
}

// triggers reports whether the event has an instance in the rule of role.
func (c *arrival) triggers(role *rules.Role) bool {
	return role.Use == rules.AsTrigger && c.guards[role.Index] != rules.False && !c.closed
}

func (c *arrival) guardOf(term *rules.Term) rules.Truth {
	if role := term.Role(c.typ); role != nil {
		return c.guards[role.Index]
	}
	return rules.False
}

func (c *arrival) roles() []*rules.Role {
	if c.typ == nil {
		return nil
	}
	return c.typ.Roles
}

// gatherPast gives the graph the current event's past, from own, the step of its source's previous event,
// and from its edges. It returns false if the past has a blind step.
func (m *Monitor) gatherPast(own int32) bool {
	c, h := &m.current, &m.history
	known := h.steps[own].tag != blindStep
	c.steps = c.steps[:0]
	for _, edge := range c.edges {
		i := h.stepAt(edge)
		known = known && (!h.blind || h.steps[i].tag != blindStep)
		if i != 0 && i != own {
			c.steps = append(c.steps, i)
		}
	}
	stored := h.Expect(own, c.steps, known)
	c.steps, c.spelled = stored.Steps, stored.Spelled
	return known
}

// admit checks and records the current event, which is ready.
func (m *Monitor) admit() {
	c, h := &m.current, &m.history
	m.weighDoubt()
	m.weighStart()
	own := h.stepAt(place{c.at.source, c.at.seq - 1})
	blind := !m.gatherPast(own)
	m.weighUncertainty()
	m.work.Visit(len(c.edges) * effort.Record)
	isFact := !blind && settler{m}.raise()
	if c.typ != nil && !blind {
		m.doubtGuards()
		c.values = c.values[:0]
		for _, raw := range c.raw {
			c.values = append(c.values, m.work.Evaluator.Parse(raw))
		}
		isFact = m.worthKeeping(own, isFact)
	}
	if isFact || len(c.steps) > 0 || c.newUncertainty {
		blind = blind || h.full() || !m.fits(c.size()+c.linksSize()) || m.instances.Count() >= h.room*maxOpen && m.opensInstances()
	}
	if !blind {
		settler{m}.markIfOwed()
	}

	switch {
	case blind:
		m.admitBlind(own)
	case c.typ == nil && isFact:
		m.passUnseen()
		settler{m}.writeBlank()
		settler{m}.noteRoot()
	case c.typ == nil:
		m.passUnseen()
		m.writeReady(0)
	default:
		settler{m}.lookBeside()
		m.judge()
		m.passUnseen()
		m.writeReady(c.kind(isFact))
		settler{m}.noteRoot()
		m.search.Recorded(h.sources[h.previous].last)
		m.followUp()
	}
	if c.typ != nil && c.typ.Ends {
		m.raise(ended)
	}
}

// kind returns the factBits for the event's record.
func (c *arrival) kind(isFact bool) byte {
	if !isFact {
		return 0
	}
	for _, k := range c.marks {
		if k != search.SureMark {
			return markedFact
		}
	}
	return sureFact
}

// admitBlind counts an event whose past the monitor has no room for. So that no forgotten edge
// becomes a verdict, every event that follows it is blind too.
func (m *Monitor) admitBlind(own int32) {
	const message = "the key has more history than a monitor can hold"
	m.mark(verdict.Limit, message)
	m.endInstances(verdict.Limit, message)
	m.current.steps, m.current.newUncertainty = m.current.steps[:0], false
	if m.history.steps[own].tag == blindStep {
		m.writeReady(0)
	} else {
		m.writeReady(blindStep)
	}
}

// endInstances makes every instance of the current event inconclusive.
func (m *Monitor) endInstances(reason verdict.Reason, message string) {
	m.endUnseenInstances()
	for _, role := range m.current.roles() {
		if m.current.triggers(role) {
			m.out.Resume(message)
			m.give(role.Rule, m.current.id, verdict.Inconclusive, reason)
		}
	}
}

// dropUnread drops from c.raw the attributes that only the current event's own instances read.
func (m *Monitor) dropUnread() {
	c := &m.current
	c.findRead(m.format.keptOf(c.typ).Roles, false)
	for slot := range c.raw {
		if !c.read.Has(slot) {
			c.raw[slot] = nil
		}
	}
}

// worthKeeping reports whether a rule can still use the current event, unless that is needed anyway. It leaves in c.raw what a fact would have.
func (m *Monitor) worthKeeping(own int32, needed bool) bool {
	c := &m.current
	if !needed && !m.isWanted(m.format.keptOf(c.typ).Roles) {
		return false
	}
	m.dropUnread()
	enough := m.rules.Copies(c.typ)
	if needed || enough == 0 || len(c.steps) > 0 || c.newUncertainty || m.rules.Settle > 0 { // in a file, any of them may be the one beside a trigger
		return true
	}
	// It adds nothing to a run that already has enough facts just like it.
	for copies := 1; ; copies++ {
		s := &m.history.steps[own]
		switch {
		case !s.isFact() || !m.resembles(m.history.FactAt(own)):
			return true
		case copies == enough:
			return false
		case s.tag&edgeBits != 0 || !m.old.SameUncertainty(own, s.previous):
			return true
		}
		own = s.previous
	}
}

// isWanted reports whether the current event may match one of the roles.
func (m *Monitor) isWanted(roles []*rules.Role) bool {
	return slices.ContainsFunc(roles, func(role *rules.Role) bool {
		if role.Tracked && role.Rule.Kind == rules.Forbid {
			return m.current.guards[role.Index] == rules.True && m.tracks(role.Rule)
		}
		return m.current.guards[role.Index] != rules.False
	})
}

// resembles reports whether fact f has the current event's type, guards and values.
func (m *Monitor) resembles(f int) bool {
	c := &m.current
	if m.typeOf(f) != c.typ {
		return false
	}
	for _, role := range m.format.keptOf(c.typ).Roles {
		if m.markOf(f, role.Index).Truth(search.Guard) != c.guards[role.Index] {
			return false
		}
	}
	r := m.readValues(m.history.facts[f].values, c.typ)
	for _, raw := range c.raw {
		if !bytes.Equal(raw, r.Bytes()) {
			return false
		}
	}
	return true
}

func (m *Monitor) typeOf(f int) *rules.Type { return m.rules.Types[m.history.facts[f].typ] }
