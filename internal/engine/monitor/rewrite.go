package monitor

import (
	"cmp"
	"maps"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/lists"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/search"
)

// A cut gives new numbers to the sources, steps and facts that stay. It changes just what a compaction reads,
// and appends to the log the bodies that change. The compaction that follows makes the monitor whole again.

// oldStep is a step of the new cut.
type oldStep struct {
	was int32
	// A vague one stands for a source's steps from was to through, none of which is a port. It follows only the ports before was.
	vague   bool
	through int32
	parents []int32 // by their new numbers
}

// renumbering has the new numbers, or none.
type renumbering struct {
	*cutter
	newSource, newStep, newFact []int32
}

// maxOldLinks bounds those of a cut. One that needs more is put off.
const maxOldLinks = 1 << 20

func (c *cutter) rewrite() {
	facts := make(bitset.Set, bitset.BlocksFor(c.facts))
	for _, kept := range c.kept {
		facts.Include(kept)
	}
	for _, z := range c.zones {
		facts.Add(z.witness)
	}
	for f := range facts.Members() {
		c.stays.Add(int(c.history.steps[c.history.StepOf(f)].source))
	}
	r := renumbering{cutter: c}
	old, ok := r.layOut(facts)
	if !ok {
		return
	}
	bodies := map[int32]body{}
	for f := range facts.Members() {
		bodies[c.history.StepOf(f)] = c.narrowedFact(f)
	}
	c.fileBlocks()
	r.retireSources()
	r.rewriteWaiters()
	if c.work.Abandoned() {
		return
	}
	r.rewriteSteps(old, bodies)
	r.renumberSources()
	r.renumberFacts()
	c.cut.steps, c.cut.facts, c.cut.coming[1] = 1+len(old), facts.Count(), c.cut.coming[1]-c.steps+1+len(old)
}

// layOut lists the steps of the new cut, and numbers all steps and facts.
func (r *renumbering) layOut(facts bitset.Set) (old []oldStep, ok bool) {
	h := &r.history
	r.newStep, r.newFact = make([]int32, len(h.steps)), make([]int32, len(h.facts))
	vague := map[int32]int{} // by source, its latest step if that is vague
	// A share's haze begins at the first step since a port that it can tell apart.
	changed := make([]shareSet, len(h.sources))
	for i := int32(1); int(i) < r.steps; i++ {
		s := &h.steps[i]
		r.newStep[i] = none
		switch at, begun := vague[s.source]; {
		case r.ports.Has(int(i)) && !s.detached:
			delete(vague, s.source)
			changed[s.source] = 0
		case s.detached || !r.stays.Has(int(s.source)):
		case begun && (r.changes[i]&^changed[s.source] == 0 || len(old) > maxSteps/4):
			old[at].through = i
		default:
			vague[s.source], old = len(old), append(old, oldStep{was: i, vague: true, through: i})
			changed[s.source] |= r.changes[i]
		}
		if r.ports.Has(int(i)) || facts.Has(h.FactAt(i)) {
			old = append(old, oldStep{was: i})
			r.newStep[i] = int32(len(old))
		}
	}
	for i := r.steps; i < len(h.steps); i++ {
		r.newStep[i] = int32(i - r.steps + 1 + len(old))
	}
	var next int32
	for f := range h.facts {
		if r.newFact[f] = none; f >= r.facts || facts.Has(f) {
			r.newFact[f], next = next, next+1
		}
	}
	return old, r.link(old)
}

// link gives the steps of the new cut the fewest parents that keep their order.
func (r *renumbering) link(old []oldStep) bool {
	width, links := bitset.BlocksFor(1+len(old)), 0
	pasts, all := make([]bitset.Tree, r.steps), bitset.NewForest(1+len(old))
	var ports, left, past bitset.Set
	pastOf := func(step int32) bitset.Set { // it is valid until the next call
		past = past.Emptied(width)
		all.Spell(past, pasts[step])
		return past
	}
	var earlier []bitset.Tree
	var members []int
	for i := int32(1); int(i) < r.steps && !r.work.Stopped(); i++ {
		earlier, members = earlier[:0], members[:0]
		for _, p := range r.parents[i] {
			if earlier = append(earlier, pasts[p]); r.newStep[p] != none {
				members = append(members, int(r.newStep[p]))
			}
			r.noteRow()
		}
		pasts[i] = all.Union(earlier, members)
		if r.ports.Has(int(i)) && !r.history.steps[i].detached {
			ports.Add(int(r.newStep[i]))
		}
	}
	for i := range old {
		s := &old[i]
		if left = append(left[:0], pastOf(s.was)...); s.vague {
			left.Retain(ports)
		}
		for left = left.Trimmed(); len(left) > 0; left = left.Trimmed() {
			p := bitset.NewestIn(len(left)-1, left[len(left)-1])
			s.parents = append(s.parents, int32(p))
			left.Drop(p)
			left.Remove(pastOf(old[p-1].was))
			r.noteRow()
		}
		if links += len(s.parents); links > maxOldLinks || r.work.Stopped() {
			return false
		}
	}
	return true
}

// body is what a record has of a fact.
type body struct {
	tag   byte
	bytes []byte
}

// narrowedFact returns a fact that matches only the terms which keep it, and has only their values.
func (c *cutter) narrowedFact(f int) body {
	typ := c.typeOf(f)
	marks, tag := make([]byte, c.format.keptOf(typ).Span), byte(sureFact)
	var read bitset.Set
	for i, role := range typ.Roles[:len(marks)] {
		if c.kept[role.Term.Index].Has(f) {
			marks[i] = byte(c.markOf(f, i))
			for _, slot := range role.Slots {
				read.Add(slot)
			}
		}
		if role.Kept() && search.Mark(marks[i]) != search.SureMark {
			tag = markedFact
		}
	}
	b, values := codec.Uint(nil, typ.Index), c.history.facts[f].values
	if tag == markedFact {
		b = append(b, c.storedMarks(f, marks)...)
	}
	r := codec.NewReader(c.log[values:])
	if read != nil && c.pieceAt(values, typ) != none {
		return body{tag, codec.Bytes(b, r.Bytes())}
	}
	for slot := range typ.Paths {
		value := r.Bytes()
		if !read.Has(slot) {
			value = nil
		}
		b = codec.Bytes(b, value)
	}
	return body{tag, b}
}

// storedMarks is setResultsApart for a fact, whose piece stays if it has those marks.
func (c *cutter) storedMarks(f int, marks []byte) []byte {
	if number := int(c.history.facts[f].marksPiece) - 1; number != none && slices.Equal(c.pieces.Get(number), marks) {
		return codec.Uint([]byte{resultsApart}, number)
	}
	return c.setResultsApart(marks, false)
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

// witnessOf returns the new number of the fact that stands for a zone. wholeCut and lostPast stand for themselves.
func (r *renumbering) witnessOf(zone int32) int32 {
	if zone <= wholeCut {
		return zone
	}
	return r.newFact[r.zones[zone].witness]
}

func (r *renumbering) rewriteSteps(old []oldStep, bodies map[int32]body) {
	h := &r.history
	made := history{steps: []step{{}}}
	last := make([]int32, len(h.sources))
	add := func(s step, blurs haze) {
		if s.previous, s.haze = 0, made.addHaze(blurs); !s.detached {
			s.previous, last[s.source] = last[s.source], int32(len(made.steps))
		}
		s.source = r.newSource[s.source]
		made.steps = append(made.steps, s)
	}
	for _, o := range old {
		s, blurs := h.steps[o.was], r.newHaze(o.was)
		s.detached = !o.vague && (s.detached || !r.ports.Has(int(o.was)))
		if o.vague {
			s.tag, s.body, blurs = 0, span{}, nil
			for _, z := range r.covers[o.through] {
				blurs = append(blurs, blur{cover: r.witnessOf(z.zone), shares: z.shares})
			}
		} else {
			s.tag, s.body = bodies[o.was].tag, r.stash(bodies[o.was].bytes)
		}
		add(s, blurs)
	}
	for i := int32(r.steps); int(i) < len(h.steps); i++ {
		add(r.relinked(i), r.newHaze(i))
	}
	for i := range h.sources {
		h.sources[i].last = last[i]
	}
	h.steps, h.hazes = made.steps, made.hazes
	h.Reset(&r.work) // a compaction reads only the old steps' links from it
	for _, o := range old {
		h.AddStep()
		for _, p := range o.parents {
			h.AddParent(p)
		}
	}
}

func (r *renumbering) newHaze(step int32) (blurs haze) {
	for _, b := range r.history.hazeOf(step) {
		blurs = blurs.with(blur{r.witnessOf(r.zoneOfCover(b.cover)), b.door, b.shares})
	}
	return blurs
}

// relinked returns a recent step whose body has the new numbers.
func (r *renumbering) relinked(i int32) step {
	h, s := &r.history, r.history.steps[i]
	if s.tag&edgeBits == 0 {
		return s
	}
	l := order.Links{Steps: r.current.steps[:0]}
	if spelled := h.LinksOf(i).Spelled; spelled != nil {
		before := h.FactsBelow(int(i))
		l.Spelled = make(bitset.Set, bitset.BlocksFor(r.keptBelow(before)))
		for f := range spelled.Members() {
			if r.newFact[f] != none {
				l.Spelled.Add(int(r.newFact[f]))
			}
		}
	} else {
		for _, p := range r.parents[i] {
			if p != s.previous {
				l.Steps = append(l.Steps, r.newStep[p])
			}
		}
	}
	var fact []byte
	if s.isFact() {
		fact = r.log[r.factStart(h.FactAt(i)):s.body.end]
	}
	latest := int(r.newStep[i]) - 1
	s.tag = s.tag&factBits | tagOfLinks(l, latest)
	r.current.steps, r.current.encoded = l.Steps, appendLinks(r.current.encoded[:0], l, s.tag, latest)
	s.body = r.stash(r.current.encoded, fact)
	return s
}

// factStart is where a fact's type lies in the log, after the links of its step.
func (m *Monitor) factStart(number int) int {
	f := &m.history.facts[number]
	return int(cmp.Or(f.marks, f.values)) - len(codec.Uint(m.current.encoded[:0], int(f.typ)))
}

// keptBelow counts the facts below one that stay.
func (r *renumbering) keptBelow(f int) int {
	for _, number := range slices.Backward(r.newFact[:f]) {
		if number != none {
			return int(number) + 1
		}
	}
	return 0
}

func (r *renumbering) renumberSources() {
	h, w := &r.history, &r.waiting
	sources, ages, names := h.sources, r.cut.ages, h.apartNames
	h.sources, r.cut.ages, h.apartNames = sources[:0], ages[:0], names[:0]
	for i := range sources {
		if r.stays.Has(i) {
			h.sources, r.cut.ages = append(h.sources, sources[i]), append(r.cut.ages, ages[i])
		}
	}
	lapsed := h.lapses
	h.lapses = nil
	for i, l := range lapsed {
		if r.stays.Has(i) {
			*h.editLapses(int(r.newSource[i])) = *l
		}
	}
	for _, name := range names {
		if r.stays.Has(name.source) {
			h.apartNames = append(h.apartNames, apartName{int(r.newSource[name.source]), name.piece})
		}
	}
	h.recent = slices.DeleteFunc(h.recent, func(d digest) bool { return !r.stays.Has(int(d.source)) })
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

// standInFor returns the new number of a fact, or else of one that lies in the same pasts.
func (r *renumbering) standInFor(f int) int {
	if f = min(f, len(r.newFact)-1); r.newFact[f] == none {
		return int(r.witnessOf(r.zoneOf[f]))
	}
	return int(r.newFact[f])
}

func (r *renumbering) renumberFacts() {
	r.doubts.renumber(r.standInFor, r.newPlace)
	for i := range r.instances.groups {
		if g := &r.instances.groups[i]; g.fact != none {
			g.fact = r.newFact[g.fact]
		}
	}
	r.instances.late = slices.DeleteFunc(r.instances.late, func(l lateFact) bool { return r.newFact[l.fact] == none })
	for i := range r.instances.late {
		r.instances.late[i].fact = int(r.newFact[r.instances.late[i].fact])
	}
	cut := &r.cut
	cut.doubted, cut.standIns, cut.losses = r.doubted, map[member]search.StandIn{}, nil
	for rule, d := range cut.doubted {
		cut.doubted[rule] = doubts{below: r.keptBelow(d.below)}
		for f := range d.others.Members() {
			if f < len(r.newFact) && r.newFact[f] != none {
				cut.doubted[rule].others.Add(int(r.newFact[f]))
			}
		}
	}
	for at, s := range r.standIns {
		if r.kept[at.term].Has(at.fact) {
			cut.standIns[member{int(r.newFact[at.fact]), at.term}] = s
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(r.losses), func(a, b lossKey) int { return cmp.Or(a.subject-b.subject, a.zone-b.zone, a.markerZone-b.markerZone) }) {
		l := r.losses[key]
		if l.marker = 0; key.markerZone != none {
			l.marker = 1 + int(r.witnessOf(int32(key.markerZone)))
		}
		l.fact, cut.losses = int(r.witnessOf(int32(key.zone))), lists.Extend(cut.losses, key.subject)
		cut.losses[key.subject] = append(cut.losses[key.subject], l)
	}
}

// dropSparePieces stops naming those that nothing refers to any more.
func (m *Monitor) dropSparePieces() {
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
