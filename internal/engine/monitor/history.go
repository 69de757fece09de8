package monitor

import (
	"sort"

	"rove.example/rove/internal/base/lists"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/model/event"
)

// none stands for no source, fact or waiter.
const none = -1

// place is an event's identity, with the source as an index.
type place struct {
	source int
	seq    uint64
}

// span is a range of the log.
type span struct{ start, end uint32 }

// history is what a monitor knows about its ready events. Its steps and facts are those of the graph, with what the log says of them.
// Events between steps cost nothing.
type history struct {
	order.Graph
	sources []source
	steps   []step // step 0 has the empty set and comes before every source
	facts   []fact
	recent  []digest // in order of arrival
	filed   uint64   // how many events had arrived when the last one did whose digest is in a piece
	blind   bool     // some step is
	unsure  bool     // some event is
	room    int      // multiplies the limits

	lapses map[int]*lapses // by source

	// stepsOf has each source's steps, of those before listed.
	stepsOf [][]int32
	listed  int

	// area is how many words the steps' sets would take.
	area    int
	spelled bitset.Set // scratch memory

	// apartNames lists the sources whose names are pieces. The first named of them have their names.
	apartNames []apartName
	named      int
	findName   func(source int) string

	// previous is the source of the last event record.
	previous int
	// byName indexes the first len(byName) sources, once many have been scanned many times.
	byName map[string]int
	scans  int
	// byProcess indexes the first grouped sources, once byName is in use.
	byProcess map[string][]int
	grouped   int
}

type source struct {
	name  string // aliases the log or a piece
	ready uint64 // the events up to this seq are ready
	top   uint64 // the highest seq that arrived or was dropped
	first uint64 // the digest of seq 1
	last  int32  // the latest step
	// unsureFrom is the first seq that is known to be unsure, or 0.
	unsureFrom uint64
	// unstartedTo is the last seq that is known to follow no start, or 0.
	unstartedTo uint64
}

type step struct {
	seq    uint64
	source int32
	// previous is the source's step before this one.
	previous int32
	tag      byte
	// detached says that it is old, and is not among its source's steps. Nothing can name it.
	detached bool
	body     span // the record's edges and fact
}

type fact struct {
	typ int32
	// marks and values are offsets in the log. marks is 0 if all are sure.
	marks, values uint32
	// marksPiece is the piece that has the marks, counting from 1, or 0.
	marksPiece int32
	// parsed is the place of the values in derived.values, counting from 1, or 0.
	parsed int32
}

// A map finds a name faster than a scan of manySources, and costs about manyScans to build.
const (
	manySources = 32
	manyScans   = 16
)

func (h *history) reset(work *effort.Meter) {
	h.Reset(work)
	h.sources, h.facts, h.recent, h.area = h.sources[:0], h.facts[:0], h.recent[:0], 0
	h.apartNames, h.named, h.filed = h.apartNames[:0], 0, 0
	h.stepsOf, h.listed, h.blind, h.unsure = h.stepsOf[:0], 1, false, false
	h.lapses = nil
	h.steps = append(h.steps[:0], step{})
	h.previous, h.byName, h.scans, h.byProcess, h.grouped = none, nil, 0, nil, 0
}

// find returns the index of the named source, or none.
func (h *history) find(name string) int {
	h.scans++
	if len(h.sources) > manySources && h.scans > manyScans {
		return h.lookUp(name)
	}
	for i := len(h.sources) - 1; i >= 0; i-- {
		// Names tend to differ at the end.
		if s := h.sources[i].name; len(s) == len(name) && s[len(s)-1] == name[len(s)-1] && s == name {
			return i
		}
	}
	return none
}

func (h *history) lookUp(name string) int {
	if h.byName == nil {
		h.byName = make(map[string]int, len(h.sources))
	}
	for i := len(h.byName); i < len(h.sources); i++ {
		h.byName[h.sources[i].name] = i
	}
	if i, ok := h.byName[name]; ok {
		return i
	}
	return none
}

// readyCount is how many events of a source are ready. The source may be none.
func (h *history) readyCount(source int) uint64 {
	if source == none {
		return 0
	}
	return h.sources[source].ready
}

func (h *history) isReady(at place) bool { return at.seq <= h.readyCount(at.source) }

// stepAt returns the step that holds for a ready event, or for seq 0.
func (h *history) stepAt(at place) int32 {
	if at.source == none {
		return 0
	}
	from := &h.sources[at.source]
	i := from.last
	if at.seq < from.ready && h.Large() {
		return h.searchSteps(at)
	}
	for at.seq < from.ready && h.steps[i].seq > at.seq {
		i = h.steps[i].previous
	}
	return i
}

// searchSteps is stepAt for a source that may have many steps.
func (h *history) searchSteps(at place) int32 {
	for h.stepsOf = lists.Extend(h.stepsOf, len(h.sources)-1); h.listed < len(h.steps); h.listed++ {
		if s := &h.steps[h.listed]; !s.detached {
			h.stepsOf[s.source] = append(h.stepsOf[s.source], int32(h.listed))
		}
	}
	// An event is at most one step. So if all are steps, nothing is left to search.
	list := h.stepsOf[at.source]
	low := len(list) - int(min(h.sources[at.source].ready-at.seq, uint64(len(list))))
	high := max(low, int(min(at.seq, uint64(len(list)))))
	n := low + sort.Search(high-low, func(i int) bool { return h.steps[list[low+i]].seq > at.seq })
	if n == 0 {
		return 0
	}
	return list[n-1]
}

func (h *history) id(at place) event.ID {
	name := h.sources[at.source].name
	if name == "" {
		name = h.findName(at.source)
	}
	return event.ID{Source: name, Seq: at.seq}
}

func (h *history) factID(f int) event.ID { return h.id(h.placeOf(f)) }

func (h *history) placeOf(f int) place {
	s := &h.steps[h.StepOf(f)]
	return place{int(s.source), s.seq}
}

// addStep makes the latest ready event of source a step. If its links are steps, they are
// so far only the source's step before it, and AddParent adds more.
func (h *history) addStep(source int, tag byte) *step {
	from := &h.sources[source]
	h.steps = append(h.steps, step{})
	s := &h.steps[len(h.steps)-1]
	s.seq, s.source, s.tag = from.ready, int32(source), tag
	s.previous, from.last = from.last, int32(len(h.steps)-1)
	if h.AddStep(); tag == blindStep {
		h.blind = true
		return s
	}
	h.area += bitset.BlocksFor(len(h.facts) + 1)
	if tag&edgeBits != spelledSet {
		h.AddParent(s.previous)
	}
	return s
}

// addFact makes the latest step a fact.
func (h *history) addFact(f fact) {
	h.AddFact()
	h.facts = append(h.facts, f)
}

func (s *step) isFact() bool { return s.tag&factBits == sureFact || s.tag&factBits == markedFact }

// full reports whether another step would pass a limit.
func (h *history) full() bool { return len(h.steps) >= h.room*maxSteps || h.area >= h.room*maxWords }

// overfull allows for the steps that revived sources and a cut may add to the fullest history.
func (h *history) overfull() bool {
	return len(h.steps) >= (sharedRoom+2)*maxSteps || h.area >= (sharedRoom+5)*maxWords
}

// remember notes the digest of an event that has just arrived.
func (h *history) remember(at place, value uint64) {
	if at.seq == 1 {
		h.sources[at.source].first = value
	}
	h.recent = append(h.recent, digest{at.seq, int32(at.source), value})
}

// arrived reports whether the monitor has taken in the event, ready or not.
func (m *Monitor) arrived(at place) bool {
	return m.history.isReady(at) || m.waiting.find(at) != none || m.history.lapsesOf(at.source).has(at.seq)
}

// intern returns the index of the named source, which it adds if need be.
func (m *Monitor) intern(name string) int {
	if i := m.findSource(name); i != none {
		return i
	}
	return m.addSource(name)
}

func (m *Monitor) addSource(name string) int {
	if m.goesApart(len(name)) {
		m.commit(m.appendNameApart(m.setApart([]byte(name)), 0))
		m.findNames()
	} else {
		m.commit(m.appendSource(name, 0))
	}
	return len(m.history.sources) - 1
}
