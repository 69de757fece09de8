package monitor

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/cut"
	"rove.example/rove/internal/engine/search"
)

// A cut gives new numbers to the sources, steps and facts that stay. It changes just what a compaction reads,
// and appends to the log the bodies that change. The compaction that follows makes the monitor whole again.

// renumbering carries out a plan.
type renumbering struct {
	*Monitor
	plan      *cut.Plan
	newSource []int32 // or none
}

// rewrite takes how many steps the plan has cut.
func (r *renumbering) rewrite(steps int) {
	bodies := map[int32]body{}
	for f := range r.plan.Kept() {
		bodies[r.history.StepOf(f)] = r.narrowedFact(f)
	}
	r.fileBlocks()
	r.retireSources()
	r.rewriteWaiters()
	if r.work.Abandoned() {
		return
	}
	r.rewriteSteps(steps, bodies)
	r.renumberSources()
	r.renumberFacts()
	r.plan.Apply()
	r.cut.coming[1] += r.old.Steps() - steps
}

func (r *renumbering) rewriteSteps(old int, bodies map[int32]body) {
	h := &r.history
	made, last := []step{{}}, make([]int32, len(h.sources))
	add := func(s step) {
		if s.previous = 0; !s.detached {
			s.previous, last[s.source] = last[s.source], int32(len(made))
		}
		s.source = r.newSource[s.source]
		made = append(made, s)
	}
	for _, o := range r.plan.Old() {
		s := h.steps[o.Was]
		if s.detached, s.tag, s.body = o.Detached, 0, (span{}); !o.Vague {
			s.tag, s.body = bodies[o.Was].tag, r.stash(bodies[o.Was].bytes)
		}
		add(s)
	}
	for i := old; i < len(h.steps); i++ {
		add(r.relinked(int32(i)))
	}
	for i := range h.sources {
		h.sources[i].last = last[i]
	}
	h.steps = made
}

// relinked returns a recent step whose body has the new numbers.
func (r *renumbering) relinked(i int32) step {
	h, s := &r.history, r.history.steps[i]
	if s.tag&edgeBits == 0 {
		return s
	}
	var fact []byte
	if s.isFact() {
		fact = r.log[r.factStart(h.FactAt(i)):s.body.end]
	}
	number, l := r.plan.NewLinks(i, r.current.steps[:0])
	s.tag = s.tag&factBits | tagOfLinks(l, int(number)-1)
	r.current.steps, r.current.encoded = l.Steps, appendLinks(r.current.encoded[:0], l, s.tag, int(number)-1)
	s.body = r.stash(r.current.encoded, fact)
	return s
}

// body is what a record has of a fact.
type body struct {
	tag   byte
	bytes []byte
}

// narrowedFact returns a fact that matches only the terms which keep it, and has only their values.
func (r *renumbering) narrowedFact(f int) body {
	typ := r.typeOf(f)
	marks, tag := make([]byte, r.format.keptOf(typ).Span), byte(sureFact)
	var read bitset.Set
	for i, role := range typ.Roles[:len(marks)] {
		if r.plan.Keeps(role.Term, f) {
			marks[i] = byte(r.markOf(f, i))
			for _, slot := range role.Slots {
				read.Add(slot)
			}
		}
		if role.Kept() && search.Mark(marks[i]) != search.SureMark {
			tag = markedFact
		}
	}
	b, values := codec.Uint(nil, typ.Index), r.history.facts[f].values
	if tag == markedFact {
		b = append(b, r.storedMarks(f, marks)...)
	}
	in := codec.NewReader(r.log[values:])
	if read != nil && r.pieceAt(values, typ) != none {
		return body{tag, codec.Bytes(b, in.Bytes())}
	}
	for slot := range typ.Paths {
		value := in.Bytes()
		if !read.Has(slot) {
			value = nil
		}
		b = codec.Bytes(b, value)
	}
	return body{tag, b}
}

// storedMarks is setResultsApart for a fact, whose piece stays if it has those marks.
func (r *renumbering) storedMarks(f int, marks []byte) []byte {
	if number := int(r.history.facts[f].marksPiece) - 1; number != none && slices.Equal(r.pieces.Get(number), marks) {
		return codec.Uint([]byte{resultsApart}, number)
	}
	return r.setResultsApart(marks, false)
}

// stash appends bytes to the log for the coming compaction to copy. Nothing may be committed after that.
func (m *Monitor) stash(parts ...[]byte) span {
	start := len(m.log)
	for _, b := range parts {
		m.log = append(m.log, b...)
	}
	return span{uint32(start), uint32(len(m.log))}
}

// rewriteWaiters gives the edges of those that have not left their new sources.
func (r *renumbering) rewriteWaiters() {
	waiters := r.waiting.waiters
	records := make([]body, len(waiters))
	for i := range waiters {
		if waiters[i].left || r.work.Stopped() {
			continue
		}
		start, values := waiters[i].body.start, r.recall(i)
		in := codec.NewReader(r.log[values:])
		if r.current.typ != nil {
			skipValues(&in, r.current.typ)
		}
		b := slices.Clone(r.log[start:r.offset(&in)])
		var edges []place
		for edge, ok := waiters[i].edges.next(r.Monitor); ok; edge, ok = waiters[i].edges.next(r.Monitor) {
			edges = append(edges, r.newPlace(edge))
		}
		tag, encoded := r.encodeEdges(edges)
		records[i] = body{tag, append(codec.Uint(b, len(edges)), encoded...)}
	}
	for i, record := range records {
		if w := &waiters[i]; !w.left && !r.work.Abandoned() {
			w.start = r.stash([]byte{record.tag}).start
			w.at, w.body, w.relinked = r.newPlace(w.at), r.stash(record.bytes), span{}
		}
	}
}

func (r *renumbering) newPlace(at place) place { return place{int(r.newSource[at.source]), at.seq} }

// factStart is where a fact's type lies in the log, after the links of its step.
func (m *Monitor) factStart(number int) int {
	f := &m.history.facts[number]
	return int(cmp.Or(f.marks, f.values)) - len(codec.Uint(m.current.encoded[:0], int(f.typ)))
}

func (r *renumbering) renumberSources() {
	h, w := &r.history, &r.waiting
	sources, ages, names := h.sources, r.cut.ages, h.apartNames
	h.sources, r.cut.ages, h.apartNames = sources[:0], ages[:0], names[:0]
	for i := range sources {
		if r.plan.Stays(i) {
			h.sources, r.cut.ages = append(h.sources, sources[i]), append(r.cut.ages, ages[i])
		}
	}
	lapsed := h.lapses
	h.lapses = nil
	for i, l := range lapsed {
		if r.plan.Stays(i) {
			*h.editLapses(int(r.newSource[i])) = *l
		}
	}
	for _, name := range names {
		if r.plan.Stays(name.source) {
			h.apartNames = append(h.apartNames, apartName{int(r.newSource[name.source]), name.piece})
		}
	}
	h.recent = slices.DeleteFunc(h.recent, func(d digest) bool { return !r.plan.Stays(int(d.source)) })
	for i := range h.recent {
		h.recent[i].source = r.newSource[h.recent[i].source]
	}
	drops := slices.DeleteFunc(w.drops, func(at place) bool { return !w.isDropped(at) })
	w.drops, w.missing = nil, nil
	for _, at := range drops {
		w.addDrop(r.newPlace(at))
	}
	for i := range r.owed {
		r.owed[i].trigger = r.newPlace(r.owed[i].trigger)
	}
}

func (r *renumbering) renumberFacts() {
	kept := r.history.facts[:0]
	for f, fact := range r.history.facts {
		if r.plan.NewFact(f) != none {
			kept = append(kept, fact)
		}
	}
	r.history.facts = kept
	r.doubts.renumber(r.plan.NewStandIn, r.newPlace)
	r.instances.Renumber(r.plan.NewFact)
}

// dropNeedlessPieces stops naming those that nothing refers to any more.
func (m *Monitor) dropNeedlessPieces() {
	if !m.HasPieces() {
		return
	}
	used := map[int]bool{}
	for f, fact := range m.history.facts {
		used[m.pieceAt(fact.values, m.typeOf(f))], used[int(fact.marksPiece)-1] = true, true
	}
	for _, name := range m.history.apartNames {
		used[name.piece] = true
	}
	for _, w := range m.waiting.waiters {
		for _, number := range m.piecesOf(&w) {
			used[number] = true
		}
	}
	if m.pieces.Keep(used) {
		m.compact()
	}
}
