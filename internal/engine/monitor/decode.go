package monitor

import (
	"fmt"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/instance"
	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

const (
	// maxLog is far above any state that a monitor writes, and keeps offsets within 32 bits.
	maxLog = 1 << 30
	// digestGarbage is about what a compaction saves for a digest that is no longer needed.
	digestGarbage = 7
)

// decode applies the records of the log that have not been applied yet.
// It checks every index, so that nothing later can go out of range.
func (m *Monitor) decode() error {
	if len(m.log) > maxLog {
		return codec.ErrMalformed
	}
	r := codec.NewReader(m.log[m.decoded:])
	if m.decoded == 0 && r.Len() > 0 {
		m.format = format(r.Byte())
		if m.format != newestFormat && m.format != untrackedFormat {
			return fmt.Errorf("format version %d is not supported", m.format)
		}
	}
	for r.Len() > 0 {
		if tag := r.Byte(); tag < tagFlags {
			m.decodeReady(&r, tag)
		} else {
			m.decodeOther(&r, tag)
		}
	}
	m.decoded = len(m.log)
	return r.Err()
}

func (m *Monitor) offset(r *codec.Reader) uint32 { return uint32(len(m.log) - r.Len()) }

// index reads a number below limit. It fails, or has failed before, if it returns none.
func index(r *codec.Reader, limit int) int {
	if i := r.Below(limit); r.Err() == nil {
		return i
	}
	return none
}

func (m *Monitor) decodeSource(r *codec.Reader) int {
	h := &m.history
	name := r.View()
	if name == "" || len(h.sources) >= maxKnownSources {
		r.Fail()
		return none
	}
	// Filling it in place is faster than copying a literal.
	h.sources = append(h.sources, source{})
	h.sources[len(h.sources)-1].name = name
	return len(h.sources) - 1
}

func (m *Monitor) decodeNameApart(r *codec.Reader) {
	h, number := &m.history, m.pieces.ReadNumber(r)
	if number == none || len(h.sources) >= maxKnownSources {
		r.Fail()
		return
	}
	h.apartNames = append(h.apartNames, apartName{len(h.sources), number})
	if len(h.apartNames) == 1 {
		h.findName = m.findName
	}
	h.sources = append(h.sources, source{first: m.format.readDigest(r)})
}

func (m *Monitor) decodeReady(r *codec.Reader, tag byte) {
	h := &m.history
	switch tag & sourceBits {
	case sameSource:
	case newSource:
		h.previous = m.decodeSource(r)
	case knownSource:
		h.previous = index(r, len(h.sources))
	default:
		h.previous = none
	}
	if h.previous == none {
		r.Fail()
		return
	}
	at := m.advance(h.previous)
	if tag&noDigest == 0 {
		m.remember(at, m.format.readDigest(r))
	}
	if tag&stepBits != 0 || m.nextUncertainty != nil {
		m.decodeStep(r, at.source, tag&stepBits)
	}
	if m.nextUncertainty != nil {
		m.old.SetUncertainty(int32(len(h.steps)-1), *m.nextUncertainty)
		m.nextUncertainty = nil
	}
}

// advance makes the next event of a source ready.
func (m *Monitor) advance(source int) place {
	s := &m.history.sources[source]
	s.ready++
	s.top = max(s.top, s.ready)
	at := place{source, s.ready}
	m.events++
	if m.waiting.size() > 0 {
		if w := m.waiting.leave(at); w != nil {
			m.events--
			m.garbage += w.size()
		}
	}
	return at
}

func (m *Monitor) remember(at place, digest uint64) {
	if len(m.history.recent) >= recentDigests {
		m.garbage += digestGarbage
	}
	m.history.remember(at, digest)
}

func (m *Monitor) decodeStep(r *codec.Reader, source int, tag byte) {
	h := &m.history
	if tag&factBits == blindStep {
		h.addBlindStep(r, source)
		return
	}
	if h.overfull() {
		r.Fail()
		return
	}
	latest := len(h.steps) - 1
	s := h.addStep(source, tag)
	s.body.start = m.offset(r)
	switch tag & edgeBits {
	case latestEdge:
		h.AddParent(int32(latest))
	case listedEdge:
		for range r.Count() {
			h.AddParent(int32(latest - r.Below(latest)))
		}
	case spelledSet:
		h.decodeSet(r)
	}
	if tag&factBits != 0 {
		m.decodeFact(r, s)
	}
	s.body.end = m.offset(r)
}

func (h *history) decodeSet(r *codec.Reader) {
	h.spelled = h.spelled[:0]
	for block := range bitset.BlocksFor(len(h.facts)) {
		word := r.Fixed64()
		if word != 0 && bitset.NewestIn(block, word) >= len(h.facts) {
			r.Fail()
		}
		h.spelled = append(h.spelled, word)
	}
	h.Spell(h.spelled)
}

// addBlindStep adds a step with no set. A source has at most one, so no limit applies.
func (h *history) addBlindStep(r *codec.Reader, source int) {
	if h.steps[h.sources[source].last].tag == blindStep {
		r.Fail()
		return
	}
	h.addStep(source, blindStep)
}

func (m *Monitor) decodeFact(r *codec.Reader, s *step) {
	h := &m.history
	i := index(r, len(m.rules.Types))
	if i == none {
		return
	}
	typ := m.rules.Types[i]
	f := fact{typ: int32(i)}
	if s.tag&factBits == markedFact {
		f.marks = m.offset(r)
		f.marksPiece = int32(m.readResults(r, m.format.keptOf(typ).Span).piece + 1)
	}
	f.values = m.offset(r)
	skipValues(r, typ)
	h.addFact(f)
}

func skipValues(r *codec.Reader, typ *rules.Type) {
	for range typ.Paths {
		if value := r.Bytes(); len(value) > 0 && value[0] == apartTag {
			return
		}
	}
}

func (m *Monitor) decodeOther(r *codec.Reader, tag byte) {
	h := &m.history
	switch tag {
	case tagFlags:
		m.flags |= flags(r.Below(int(allFlags) + 1))
	case tagSource:
		if i := m.decodeSource(r); i != none {
			h.sources[i].first = m.format.readDigest(r)
		}
	case tagPiece:
		m.pieces.Add(r.Below(maxLog), r.Fixed64())
	case tagFiled:
		m.decodeFiled(r)
	case tagFolder:
		m.decodeFolder(r)
	case tagInFolders:
		m.pieces.Skip(r.Below(piece.MaxNumber - m.pieces.Count()))
	case tagNameApart:
		m.decodeNameApart(r)
	case tagWait, tagWaitApart:
		m.decodeWait(r, tag)
	case tagClose:
		if i := index(r, len(m.waiting.waiters)); i != none {
			m.waiting.close(&m.waiting.waiters[i])
			m.garbage += 2
		}
	case tagDrop:
		if at, ok := m.decodeAbsent(r); ok {
			m.waiting.addDrop(at)
		}
	case instance.TagOpen, instance.TagAnswered, instance.TagOpenMany, instance.TagSettle, instance.TagAnswers, instance.TagLate, instance.TagWallClock:
		m.garbage += m.instances.Read(r, tag, &m.prefix, factsOf{m})
	case instance.TagTime, instance.TagStated, instance.TagEarly, instance.TagLead, instance.TagRecorded:
		m.prefix.Read(r, tag)
	case tagDecided:
		if i := index(r, len(m.rules.Rules)); i != none {
			m.decided.Add(i)
		}
	case tagWithdrawn:
		if i := index(r, len(m.rules.Rules)); i != none {
			m.withdrawn.Add(i)
		}
	case tagOwed:
		m.decodeOwed(r)
	case tagPaid:
		m.decodePaid(r)
	case tagUnsure:
		m.decodeUnsure(r)
	case tagAsk:
		m.decodeAsk(r)
	case tagAskAt:
		m.questions.askAt = max(instance.ReadDeadline(r), 1)
		m.garbage += 6
	case tagMemo:
		m.memos = append(m.memos, r.Bytes())
	case tagRelink:
		m.decodeRelink(r)
	case tagLate:
		m.nextLate = instance.ReadDeadline(r)
	case tagOrigin:
		m.skipOrigins(r, 1)
	case tagOrigins:
		m.skipOrigins(r, r.Count())
	case tagExtended:
		m.decodeExtended(r)
	case tagLostTriggers:
		m.lost = lostDeadlines{instance.ReadDeadline(r), instance.ReadDeadline(r), event.IDFilter(r.Fixed64())}
	case tagSpent:
		m.spent = append(m.spent, r.View())
	case tagOlder:
		m.decodeOlder(r)
	case tagRuleFlags:
		m.decodeRuleFlags(r)
	case tagUnstarted:
		m.decodeUnstarted(r)
	case tagEarlier:
		m.decodeEarlier(r)
	case tagRun:
		m.decodeRun(r)
	case tagAgain:
		m.decodeAgain(r)
	case tagCut:
		m.decodeCut(r)
	case tagUncertainty:
		m.nextUncertainty = new(m.old.ReadUncertainty(r))
	case tagRevive:
		m.decodeRevive(r)
	case tagDoubted:
		m.old.ReadDoubted(r)
	case tagLapse:
		m.decodeLapse(r)
	case tagLapses:
		m.decodeLapses(r)
	case tagLapsedCount:
		m.decodeLapsedCount(r)
	case tagCause:
		m.decodeCause(r)
	case tagDoubtStatus, tagDoubtCause, tagRaiser, tagRoot, tagRootsSettled, tagRoots, tagRuleDoubt, tagHold, tagFill, tagRelease, tagDebt:
		settler{m}.decode(r, tag)
	case tagTardy, tagTardyNext:
		m.decodeTardy(r, tag)
	case tagRecent:
		m.decodeRecent(r)
	default:
		r.Fail()
	}
}

// decodeAbsent reads the place of an event that has not arrived.
func (m *Monitor) decodeAbsent(r *codec.Reader) (place, bool) {
	at := place{index(r, len(m.history.sources)), r.Uint()}
	if r.Err() != nil || m.arrived(at) {
		r.Fail()
		return at, false
	}
	s := &m.history.sources[at.source]
	s.top = max(s.top, at.seq)
	return at, true
}

func (m *Monitor) decodeWait(r *codec.Reader, tag byte) {
	w := m.waiting.next()
	w.start, w.time, w.emitted, w.earlier = m.offset(r)-1, m.prefix.Time, m.nextLate, m.prefix.Early
	m.nextLate, m.prefix = 0, instance.Prefix{}
	var ok bool
	if w.at, ok = m.decodeAbsent(r); !ok {
		return
	}
	w.digest, w.deadline = m.format.readDigest(r), instance.ReadDeadline(r)
	w.body.start = m.offset(r)
	if i := r.Below(len(m.rules.Types) + 1); i > 0 {
		typ := m.rules.Types[i-1]
		guards := m.readResults(r, len(typ.Roles))
		w.trigger = guards.trigger
		for i, guard := range guards.inline {
			if rules.Truth(guard) > rules.True {
				r.Fail()
			}
			w.trigger = w.trigger || rules.Truth(guard) != rules.False && typ.Roles[i].Use == rules.AsTrigger
		}
		skipValues(r, typ)
	}
	w.edges = m.decodeEdges(r, tag)
	w.body.end = m.offset(r)
	if r.Err() != nil {
		return
	}
	if w.deadline != 0 {
		m.waiting.timers.Push(timer{w.deadline, len(m.waiting.waiters)})
	}
	m.events++
	m.waiting.enter()
	m.remember(w.at, w.digest)
}

func (m *Monitor) decodeEdges(r *codec.Reader, tag byte) edgeReader {
	if tag == tagWaitApart {
		return edgeReader{left: r.Below(maxLog), piece: m.pieces.ReadNumber(r)}
	}
	e := edgeReader{piece: none, left: r.Count()}
	e.offset = int(m.offset(r))
	source := 0
	for range e.left {
		source += r.Below(len(m.history.sources) - source)
		r.Uint()
	}
	return e
}

// decodeRun and decodeAgain read records that compaction writes, before any event waits.
func (m *Monitor) decodeRun(r *codec.Reader) {
	i, n := index(r, len(m.history.sources)), r.Uint()
	if i == none || m.waiting.size() > 0 {
		r.Fail()
		return
	}
	s := &m.history.sources[i]
	s.ready += n
	s.top = max(s.top, s.ready)
	m.events += n
}

func (m *Monitor) decodeAgain(r *codec.Reader) {
	h := &m.history
	for n := r.Uint(); n > 0; n-- {
		model := h.steps[len(h.steps)-1]
		if !model.isFact() || model.tag&edgeBits != 0 || h.overfull() {
			r.Fail()
			return
		}
		m.advance(int(model.source))
		s := h.addStep(int(model.source), model.tag)
		s.body = model.body
		h.addFact(h.facts[len(h.facts)-1])
	}
}

func (m *Monitor) decodeRecent(r *codec.Reader) {
	h := &m.history
	h.recent = h.recent[:0]
	var d digest
	for range r.Count() {
		if source := r.Below(len(h.sources) + 1); source > 0 {
			d.source, d.seq = int32(source-1), r.Uint()
		} else if len(h.recent) == 0 {
			r.Fail()
		} else {
			d.seq++
		}
		d.value = m.format.readDigest(r)
		h.recent = append(h.recent, d)
	}
}

func (m *Monitor) skipOrigins(r *codec.Reader, count int) {
	before := r.Len()
	for range count {
		_, _, _ = r.Fixed64(), r.Uint(), r.Uint()
	}
	m.garbage += before - r.Len()
}
