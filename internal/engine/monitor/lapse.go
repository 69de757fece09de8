package monitor

import (
	"cmp"
	"slices"
	"sort"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/wording"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// An event lapses if the monitor stops waiting for its past (giveup.go), or has no room for it. Its instances are inconclusive,
// and it never becomes ready, so an event that follows it lapses as it arrives. All that is kept of them is which
// have arrived, so that a repeat gets no second verdict. That retires with their source. See journal/events-that-lapse.md.

// maxRuns bounds those of one source.
const maxRuns = 1 << 14

// seqRun is the events of a source from first to last.
type seqRun struct{ first, last uint64 }

// lapses is what has lapsed of one source. A nil one has nothing.
type lapses struct {
	runs   []seqRun       // in order
	reason verdict.Reason // why the first did
	// top is the highest seq of those events, and of the dropped ones whose notices were given up.
	top uint64
	// blurredTo is the seq up to which the first run also has events that have not arrived.
	blurredTo uint64
}

// runAt returns the place of the first run that does not end before a seq.
func (l *lapses) runAt(seq uint64) int {
	return sort.Search(len(l.runs), func(i int) bool { return l.runs[i].last >= seq })
}

func (l *lapses) has(seq uint64) bool {
	if l == nil {
		return false
	}
	i := l.runAt(seq)
	return i < len(l.runs) && l.runs[i].first <= seq
}

// blocks reports whether an event of the source can never be ready.
func (l *lapses) blocks(seq uint64) bool {
	return l != nil && len(l.runs) > 0 && seq >= l.runs[0].first
}

// blurs reports whether has may be wrong about an event.
func (l *lapses) blurs(seq uint64) bool { return l.blocks(seq) && seq <= l.blurredTo }

func (l *lapses) add(seq uint64, reason verdict.Reason) {
	if l.has(seq) {
		return
	}
	if !l.blocks(seq) {
		l.reason = reason
	}
	i := l.runAt(seq)
	l.top, l.runs = max(l.top, seq), slices.Insert(l.runs, i, seqRun{seq, seq})
	if i+1 < len(l.runs) && l.runs[i+1].first == seq+1 {
		l.join(i)
	}
	if i > 0 && l.runs[i-1].last == seq-1 {
		l.join(i - 1)
	}
	if len(l.runs) > maxRuns {
		l.blurredTo = l.runs[1].first
		l.join(0)
	}
}

// join makes one of a run and the next.
func (l *lapses) join(i int) {
	l.runs[i].last = l.runs[i+1].last
	l.runs = slices.Delete(l.runs, i+1, i+2)
}

func (l *lapses) append(b []byte) []byte {
	var last uint64
	return codec.AppendList(codec.Uint(codec.Uint(append(b, byte(l.reason)), l.top), l.blurredTo), l.runs, func(b []byte, r seqRun) []byte {
		b, last = codec.Uint(codec.Uint(b, r.first-last), r.last-r.first), r.last
		return b
	})
}

func readReason(r *codec.Reader) verdict.Reason { return verdict.Reason(r.Below(verdict.NumReasons)) }

func readLapses(r *codec.Reader) *lapses {
	l := &lapses{reason: readReason(r), top: r.Uint(), blurredTo: r.Uint()}
	var last uint64
	for range r.Count() {
		first := last + r.Uint()
		last = first + r.Uint()
		l.runs = append(l.runs, seqRun{first, last})
	}
	return l
}

// lapsesOf returns those of a source, which may be none.
func (h *history) lapsesOf(source int) *lapses { return h.lapses[source] }

// editLapses is lapsesOf for a caller that adds to them.
func (h *history) editLapses(source int) *lapses {
	if h.lapses[source] == nil {
		if h.lapses == nil {
			h.lapses = map[int]*lapses{}
		}
		h.lapses[source] = new(lapses)
	}
	return h.lapses[source]
}

// lapsedBefore returns a lapsed event that is at or before a place, and the reason.
func (h *history) lapsedBefore(at place) (first place, reason verdict.Reason, found bool) {
	if l := h.lapsesOf(at.source); l.blocks(at.seq) {
		return place{at.source, l.runs[0].first}, l.reason, true
	}
	return place{}, 0, false
}

// lapseIfHopeless has the current event lapse if it directly follows one that has, and reports whether it does.
func (m *Monitor) lapseIfHopeless() bool {
	c, h := &m.current, &m.history
	for _, need := range append(c.edges, place{c.at.source, c.at.seq - 1}) {
		if first, reason, found := h.lapsedBefore(need); found {
			m.lapse(reason, "event "+wording.Name(c.id)+" follows "+wording.Name(h.id(first))+neverReady)
			return true
		}
	}
	return false
}

// neverReady follows the name of a lapsed event in a message.
const neverReady = ", whose own past the monitor no longer waits for"

// NoRoom begins the message of an event that a monitor has no room for. If it is Forgetful, it may not know that event again.
const NoRoom = "the key has too many sources or unready events"

func (m *Monitor) overflow() {
	m.raise(overflowed)
	m.lapse(verdict.Limit, NoRoom+", so event "+wording.Name(m.current.id)+" is not checked")
}

// lapse takes in the current event as one that will never be ready.
func (m *Monitor) lapse(reason verdict.Reason, message string) {
	c := &m.current
	m.mark(reason, message)
	m.endInstances(reason, message)
	switch {
	case !m.mayRemember(c.id.Source):
		m.forget()
		m.commit(codec.Uint(m.begin(tagLapsedCount), 1)) // so that a cut comes, and makes room
	default:
		c.at.source = m.intern(c.id.Source)
		m.commit(append(m.format.appendDigest(appendPlace(m.begin(tagLapse), c.at), c.digest), byte(reason)))
	}
}

// mayRemember reports whether there is room for a source's lapses. They may use what others must leave.
func (m *Monitor) mayRemember(source string) bool {
	return (len(m.history.sources) < maxKnownSources || m.history.find(source) != none) && m.size()+len(source)+recordOverhead <= promisedBytes
}

// addNotice keeps of a dropped event only that its source has got so far. It then counts as merely missing.
func (l *lapses) addNotice(seq uint64) {
	if l.top = max(l.top, seq); len(l.runs) == 0 {
		l.reason = verdict.Dropped
	}
}

// lapseNotice takes in one for which there is no room.
func (m *Monitor) lapseNotice(id event.ID) {
	if !m.mayRemember(id.Source) {
		m.forget()
		m.raise(overflowed)
		return
	}
	m.raise(unnamedDrops)
	if source := m.intern(id.Source); id.Seq > m.history.sources[source].top && !m.history.lapsesOf(source).blocks(id.Seq) {
		var l lapses
		l.addNotice(id.Seq)
		m.commit(m.appendLapses(source, &l))
	}
}

// doubtRepeat marks the monitor if an event that passes for a repeat may be new.
func (m *Monitor) doubtRepeat(e *event.Event, at place, retired *retiree) {
	if l := cmp.Or(retired.lapses, m.history.lapsesOf(at.source)); l.blurs(e.Seq) {
		m.mark(verdict.Limit, "event "+wording.Name(e.ID)+" is not checked: its source has too many gaps to tell whether it has arrived before")
	}
}

func (m *Monitor) decodeLapse(r *codec.Reader) {
	start := m.offset(r) - 1
	at, ok := m.decodeAbsent(r)
	if !ok {
		return
	}
	m.garbage += int(m.offset(r)-start) + 1
	m.remember(at, m.format.readDigest(r))
	m.history.editLapses(at.source).add(at.seq, readReason(r))
	m.events, m.lapsed = m.events+1, m.lapsed+1
}

func (m *Monitor) decodeLapses(r *codec.Reader) {
	h, start := &m.history, m.offset(r)-1
	if i, l := index(r, len(h.sources)), readLapses(r); r.Err() == nil {
		if h.lapsesOf(i) != nil {
			m.garbage += int(m.offset(r) - start)
		}
		*h.editLapses(i), h.sources[i].top = *l, max(h.sources[i].top, l.top)
	}
}

func (m *Monitor) decodeLapsedCount(r *codec.Reader) {
	n := r.Uint()
	m.events, m.lapsed = m.events+n, m.lapsed+n
}

func (m *Monitor) appendLapses(source int, l *lapses) []byte {
	return l.append(codec.Uint(m.begin(tagLapses), source))
}

// compactLapses follows the records of waiters and drops.
func (m *Monitor) compactLapses() {
	for i := 0; i < len(m.history.sources) && len(m.history.lapses) > 0; i++ {
		if l := m.history.lapsesOf(i); l != nil {
			m.log = m.appendLapses(i, l)
		}
	}
	if m.lapsed > 0 {
		m.log = codec.Uint(m.begin(tagLapsedCount), m.lapsed)
	}
}
