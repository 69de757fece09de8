package monitor

import (
	"crypto/sha256"
	"math"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/cut"
	"rove.example/rove/internal/model/event"
)

// A cut retires the sources that nothing in the state refers to. Each leaves a row, from which it is revived if an event names it.

// age says how long a source has had no event.
type age struct {
	ready uint64 // at the latest cut
	idle  byte   // how many cuts in a row have found that unchanged
	// filedAs is its number in the pieces of digests, counting from 1, or 0 if it came after the first cut.
	filedAs int
}

// retiree is the row of a source, or of all retired generations of a process.
type retiree struct {
	ready, first, unsureFrom, unstartedTo uint64
	filedAs                               int
	covers                                cut.Covers // of its last event
	digests                               []digest   // those that are in no other row
	// heir is the latest generation of a process that follows some of the retired ones, whose cohorts are therefore left out.
	heir string

	// lapses is not in a tagRevive record. For a process it has only the reason, and broken is the first generation with an unready event.
	lapses *lapses
	broken string
}

// has reports whether an event of a retired source has arrived.
func (x *retiree) has(seq uint64) bool { return seq <= x.ready || x.lapses.has(seq) }

func (m *Monitor) rowFor(x *retiree) []byte {
	if x.lapses == nil {
		return m.appendRetiree(nil, x)
	}
	return codec.Bytes(x.lapses.append(m.appendRetiree(nil, x)), x.broken)
}

func (m *Monitor) readRow(row []byte) retiree {
	r := codec.NewReader(row)
	x := m.readRetiree(&r)
	if r.Len() > 0 {
		x.lapses, x.broken = readLapses(&r), r.Text()
	}
	return x
}

func (m *Monitor) appendRetiree(b []byte, x *retiree) []byte {
	b = codec.Uint(codec.Uint(newestFormat.appendDigest(codec.Uint(b, x.ready), x.first), x.unsureFrom), x.unstartedTo)
	b = m.old.AppendCovers(codec.Uint(b, x.filedAs), x.covers)
	return codec.Bytes(appendDigests(b, x.digests), x.heir)
}

func (m *Monitor) readRetiree(r *codec.Reader) retiree {
	x := retiree{ready: r.Uint(), first: newestFormat.readDigest(r), unsureFrom: r.Uint(), unstartedTo: r.Uint(), filedAs: r.Below(maxKnownSources + 1)}
	var earlierLineup bool
	if x.covers, earlierLineup = m.old.ReadCovers(r); earlierLineup && m.flags&restarted != 0 {
		x.unstartedTo = x.ready
	}
	x.digests, x.heir = readDigests(r), r.Text()
	return x
}

// forebears begins the name of a source of one event that stands for the retired generations of a process. It is not UTF-8.
const forebears = "\xff"

func (m *Monitor) ageSources() {
	m.cut.ages = append(m.cut.ages, make([]age, len(m.history.sources)-len(m.cut.ages))...)
	for i, s := range m.history.sources {
		a := &m.cut.ages[i]
		if m.cut.number == 0 {
			a.filedAs = i + 1
		}
		if a.idle = min(a.idle, math.MaxUint8-1) + 1; a.ready != s.ready {
			a.ready, a.idle = s.ready, 0
		}
	}
}

// retireSources numbers those that stay, and makes the rows of the others.
func (r *renumbering) retireSources() {
	h := &r.history
	digests := map[int32][]digest{}
	for _, d := range h.recent {
		if !r.plan.Stays(int(d.source)) {
			digests[d.source] = append(digests[d.source], d)
		}
	}
	heirs := h.latestGenerations()
	r.newSource = make([]int32, len(h.sources))
	var next int32
	saved := 0
	for i, s := range h.sources {
		if r.newSource[i] = none; r.plan.Stays(i) {
			if r.newSource[i], next = next, next+1; i < r.ledger.sources {
				saved++
			}
			continue
		}
		if r.cut.departed += s.ready; s.top == 0 || strings.HasPrefix(s.name, forebears) {
			continue
		}
		if r.isUnstarted(place{i, s.ready}) {
			s.unstartedTo = s.ready
		}
		x := retiree{
			ready: s.ready, first: s.first, unsureFrom: s.unsureFrom, unstartedTo: s.unstartedTo, filedAs: r.cut.ages[i].filedAs,
			covers: r.plan.CoversOf(s.last), digests: digests[int32(i)], lapses: h.lapsesOf(i),
		}
		r.ledger.put(r.rowKey(sourceRows, s.name, 0), r.rowFor(&x))
		if r.cut.retired = true; processOf(s.name) != "" {
			r.addToProcess(s.name, &x, heirs[processOf(s.name)])
		}
	}
	r.ledger.sources = saved
}

// latestGenerations returns for each process the latest with a ready event.
func (h *history) latestGenerations() map[string]*source {
	latest := map[string]*source{}
	for i := range h.sources {
		s := &h.sources[i]
		if process := processOf(s.name); process != "" && s.ready > 0 && (latest[process] == nil || isEarlier(latest[process].name, s.name)) {
			latest[process] = s
		}
	}
	return latest
}

// addToProcess makes the row of a process stand for one more generation. Its heir may be nil.
func (r *renumbering) addToProcess(name string, generation *retiree, heir *source) {
	key := r.rowKey(processRows, processOf(name), 0)
	x := r.readRow(r.row(key))
	if l := generation.lapses; l != nil && l.top > generation.ready && (x.lapses == nil || isEarlier(name, x.broken)) {
		x.lapses, x.broken = &lapses{reason: l.reason}, name
	}
	var last int32
	if heir != nil {
		last = heir.last
	}
	covers, inherited := r.plan.Merge(slices.Concat(x.covers, generation.covers), last)
	if inherited && isEarlier(x.heir, heir.name) {
		x.heir = heir.name
	}
	unstarted := x.unstartedTo == x.ready && generation.unstartedTo == generation.ready
	x = retiree{
		ready: 1, unsureFrom: min(x.unsureFrom|generation.unsureFrom, 1), covers: covers, heir: x.heir,
		lapses: x.lapses, broken: x.broken,
	}
	if unstarted {
		x.unstartedTo = 1
	}
	r.ledger.put(key, r.rowFor(&x))
}

// rowOf returns that of a retired source or process, or nil.
func (m *Monitor) rowOf(kind byte, name string) []byte {
	if !m.cut.retired {
		return nil
	}
	return m.row(m.rowKey(kind, name, 0))
}

// findSource returns the index of the named source, which it revives if there is need and room, or else none.
func (m *Monitor) findSource(name string) int {
	if i := m.history.find(name); i != none || !m.cut.retired {
		return i
	}
	return m.revive(name, m.rowOf(sourceRows, name), maxSources)
}

// revive returns none if there is no row, or the monitor has the most sources already.
func (m *Monitor) revive(name string, row []byte, most int) int {
	if row == nil || len(m.history.sources) >= most {
		return none
	}
	source, x := m.addSource(name), m.readRow(row)
	m.commit(m.appendRetiree(codec.Uint(m.begin(tagRevive), source), &x))
	if x.lapses != nil {
		m.commit(m.appendLapses(source, x.lapses))
	}
	return source
}

// followForebears appends an edge that stands for the retired generations of a source's process, if its row x has any.
// Its source is none if there is no room for it.
func (m *Monitor) followForebears(edges []place, source string, x retiree) []place {
	if x.ready == 0 {
		return edges
	}
	if !isEarlier(x.heir, source) {
		x.covers = m.old.CoverAll(x.covers)
	}
	x.heir = ""
	row := m.appendRetiree(nil, &x)
	sum := sha256.Sum256(row)
	name := forebears + strings.ReplaceAll(string(sum[:16]), "#", "")
	i := m.history.find(name)
	if i == none {
		i = m.revive(name, row, maxSources)
	}
	return append(edges, place{i, 1})
}

func (m *Monitor) decodeRevive(r *codec.Reader) {
	h, c := &m.history, &m.cut
	i, x := index(r, len(h.sources)), m.readRetiree(r)
	if r.Err() != nil || c.number == 0 || x.ready == 0 && len(x.covers) > 0 || h.sources[i].top > 0 || i < len(c.ages) {
		r.Fail()
		return
	}
	s := &h.sources[i]
	if s.ready = 1; len(x.covers) > 0 {
		h.addStep(i, 0)
		m.old.SetUncertainty(s.last, m.old.UncertaintyFrom(x.covers))
	}
	s.ready, s.top, s.first, s.unsureFrom, s.unstartedTo = x.ready, x.ready, x.first, x.unsureFrom, x.unstartedTo
	h.unsure = h.unsure || x.unsureFrom != 0
	c.departed, c.ages = c.departed-x.ready, append(append(c.ages, make([]age, i-len(c.ages))...), age{filedAs: x.filedAs})
	for _, d := range x.digests {
		h.recent = append(h.recent, digest{d.seq, int32(i), d.value})
	}
}

// Foresee makes WantedRows list those that folding an event is likely to need, and reports whether it lists any.
func (m *Monitor) Foresee(e *event.Event) bool {
	if h := &m.history; m.cut.number > 0 && h.named == len(h.apartNames) {
		if m.foreseeArrival(e.ID) {
			m.peek(m.rowKey(DigestRows, e.Source, blockOf(e.Seq)))
		} else if e.Resumes && m.cut.retired {
			m.peek(m.rowKey(processRows, processOf(e.Source), 0))
		}
		after, _ := pastOfEvent(e)
		for _, id := range after {
			m.foreseeArrival(id)
		}
	}
	return len(m.ledger.wanted) > 0
}

// foreseeArrival reports whether an event is known to have arrived, and not to wait.
func (m *Monitor) foreseeArrival(id event.ID) bool {
	if i := m.history.find(id.Source); i != none || !m.cut.retired {
		return m.history.isReady(place{i, id.Seq}) || m.history.lapsesOf(i).has(id.Seq)
	}
	row, _ := m.peek(m.rowKey(sourceRows, id.Source, 0))
	return new(m.readRow(row)).has(id.Seq)
}
