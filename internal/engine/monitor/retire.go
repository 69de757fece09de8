package monitor

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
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

// anchor gives a zone a number that later cuts leave alone, so that rows can name it. Zones merge, so one may have several.
type anchor struct{ id, fact int }

// maxAliases bounds the anchors that are not their zone's oldest. A row that names a dropped one needs the whole cut.
const maxAliases = 4096

// anchoredCover is a cover whose zone is given by an anchor, unless it is wholeCut or lostPast.
type anchoredCover struct {
	id     int
	shares shareSet
}

// retiree is the row of a source, or of all retired generations of a process.
type retiree struct {
	ready, first, unsureFrom, unstartedTo uint64
	filedAs                               int
	// covers are those of its last event, and lineup says what their shares mean.
	covers  []anchoredCover
	lineup  int
	digests []digest // those that are in no other row
	// heir is the latest generation of a process that follows some of the retired ones, whose zones are therefore left out.
	heir string

	// lapses is not in a tagRevive record. For a process it has only the reason, and broken is the first generation with an unready event.
	lapses *lapses
	broken string
}

// has reports whether an event of a retired source has arrived.
func (x *retiree) has(seq uint64) bool { return seq <= x.ready || x.lapses.has(seq) }

func (x *retiree) row() []byte {
	if x.lapses == nil {
		return x.append(nil)
	}
	return codec.Bytes(x.lapses.append(x.append(nil)), x.broken)
}

func (m *Monitor) readRow(row []byte) retiree {
	r := codec.NewReader(row)
	x := m.readRetiree(&r)
	if r.Len() > 0 {
		x.lapses, x.broken = readLapses(&r), r.Text()
	}
	return x
}

func (x *retiree) append(b []byte) []byte {
	b = codec.Uint(codec.Uint(newestFormat.appendDigest(codec.Uint(b, x.ready), x.first), x.unsureFrom), x.unstartedTo)
	b = codec.AppendList(codec.Uint(codec.Uint(b, x.filedAs), x.lineup), x.covers, func(b []byte, c anchoredCover) []byte {
		return codec.Uint(codec.Uint(b, c.id-lostPast), c.shares)
	})
	return codec.Bytes(appendDigests(b, x.digests), x.heir)
}

// readRetiree takes the covers of an earlier lineup to be for all shares.
func (m *Monitor) readRetiree(r *codec.Reader) retiree {
	x := retiree{ready: r.Uint(), first: newestFormat.readDigest(r), unsureFrom: r.Uint(), unstartedTo: r.Uint(), filedAs: r.Below(maxKnownSources + 1)}
	lineup := r.Below(math.MaxInt)
	for range r.Count() {
		c := anchoredCover{r.Below(math.MaxInt) + lostPast, shareSet(r.Uint())}
		if lineup != m.cut.lineup {
			c.shares = m.allShares()
		}
		x.covers = append(x.covers, c)
	}
	if lineup != m.cut.lineup && m.flags&restarted != 0 {
		x.unstartedTo = x.ready
	}
	x.lineup = m.cut.lineup
	x.digests, x.heir = readDigests(r), r.Text()
	return x
}

// forebears begins the name of a source of one event that stands for the retired generations of a process. It is not UTF-8.
const forebears = "\xff"

func (c *cutter) ageSources() {
	c.cut.ages = append(c.cut.ages, make([]age, len(c.history.sources)-len(c.cut.ages))...)
	for i, s := range c.history.sources {
		a := &c.cut.ages[i]
		if c.cut.number == 0 {
			a.filedAs = i + 1
		}
		if a.idle = min(a.idle, math.MaxUint8-1) + 1; a.ready != s.ready {
			a.ready, a.idle = s.ready, 0
		}
	}
}

// likelySources returns those that may well go on: the ones with recent events, and the latest of the others.
// first is from seenBy.
func (c *cutter) likelySources(share shareSet, first []int32, idleCuts int) (likely []int) {
	var idle []int
	followed, branches := c.findEnds(share, first)
	h, processes := &c.history, map[string]bool{}
	for i, s := range slices.Backward(h.sources) {
		process := processOf(s.name)
		switch {
		case int(c.cut.ages[i].idle) < len(c.cut.coming) || !c.ledger.mayRetire(i):
			likely = append(likely, i)
		case s.top > s.ready: // it stays for as long as something waits
		case !strings.HasPrefix(s.name, forebears) && (!processes[process] || !followed.Has(int(first[s.last]))):
			idle = append(idle, i)
		}
		processes[process] = process != ""
	}
	slices.SortStableFunc(idle, func(a, b int) int {
		return cmp.Or(cmp.Compare(c.cut.ages[a].idle, c.cut.ages[b].idle), cmp.Compare(first[h.sources[b].last], first[h.sources[a].last]))
	})
	var flows, twigs, regulars, others int // each kind has room of its own, so that a busy flow does not crowd out a slow one
	for _, i := range idle {
		count := &others
		switch last := int(first[h.sources[i].last]); {
		case !followed.Has(last) && branches.Has(last):
			count = &twigs
		case !followed.Has(last):
			count = &flows
		case h.sources[i].ready > 1:
			count = &regulars
		}
		if *count++; *count <= c.sizes.Idle && int(c.cut.ages[i].idle) <= idleCuts {
			likely = append(likely, i)
		}
	}
	return likely
}

// findEnds returns the steps that are not near the end of a flow, and those that lie just beside a flow which has recent steps.
func (c *cutter) findEnds(share shareSet, first []int32) (followed, beside bitset.Set) {
	const near = 3
	var live bitset.Set
	height := make([]int8, len(c.parents))
	followed.Add(0)
	for i, parents := range slices.Backward(c.parents) {
		if int(first[i]) != i {
			continue
		}
		vague := c.history.hazeOf(int32(i)).of(share).isVague()
		if vague || live.Has(i) || height[i] == near {
			followed.Add(i)
		}
		for _, p := range parents {
			if p = first[p]; !vague && (i >= c.steps || live.Has(i)) {
				live.Add(int(p))
			} else if !vague {
				height[p] = max(height[p], min(height[i]+1, near))
			}
		}
	}
	nearness := make([]int8, c.steps)
	for i, parents := range c.parents[:c.steps] {
		least := int8(near)
		for _, p := range parents {
			if p = first[p]; p != 0 {
				least = min(least, max(nearness[p]-1, 0))
				nearness[i] = least
			}
		}
		if live.Has(i) {
			nearness[i] = near + 1
		} else if nearness[i] > 0 {
			beside.Add(i)
		}
	}
	return followed, beside
}

// retireSources numbers those that stay, and makes the rows of the others.
func (r *renumbering) retireSources() {
	h := &r.history
	digests := map[int32][]digest{}
	for _, d := range h.recent {
		if !r.stays.Has(int(d.source)) {
			digests[d.source] = append(digests[d.source], d)
		}
	}
	a := r.newAnchoring()
	r.newSource = make([]int32, len(h.sources))
	var next int32
	saved := 0
	for i, s := range h.sources {
		if r.newSource[i] = none; r.stays.Has(i) {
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
			covers: a.anchor(r.covers[s.last]), lineup: r.cut.lineup, digests: digests[int32(i)], lapses: h.lapsesOf(i),
		}
		r.ledger.put(r.rowKey(sourceRows, s.name, 0), x.row())
		if r.cut.retired = true; processOf(s.name) != "" {
			a.addToProcess(s.name, &x)
		}
	}
	r.ledger.sources = saved
	a.finish()
}

// anchoring is the anchors while a cut is made.
type anchoring struct {
	*renumbering
	zoneByID map[int]int32
	idByZone map[int32]int      // the oldest
	heirs    map[string]*source // by process, its latest generation with an event
}

func (r *renumbering) newAnchoring() *anchoring {
	a := &anchoring{r, map[int]int32{lostPast: lostPast}, map[int32]int{wholeCut: wholeCut, lostPast: lostPast}, map[string]*source{}}
	for i := range r.history.sources {
		s := &r.history.sources[i]
		if process := processOf(s.name); process != "" && s.ready > 0 && (a.heirs[process] == nil || isEarlier(a.heirs[process].name, s.name)) {
			a.heirs[process] = s
		}
	}
	for _, old := range slices.Backward(r.cut.anchors) {
		a.zoneByID[old.id], a.idByZone[r.zoneOf[old.fact]] = r.zoneOf[old.fact], old.id
	}
	return a
}

func (a *anchoring) anchor(covers []cover) (anchored []anchoredCover) {
	for _, c := range covers {
		z := c.zone
		if _, ok := a.idByZone[z]; !ok {
			a.cut.anchored++
			a.idByZone[z], a.zoneByID[a.cut.anchored] = a.cut.anchored, z
			a.cut.anchors = append(a.cut.anchors, anchor{a.cut.anchored, a.zones[z].witness})
		}
		anchored = append(anchored, anchoredCover{a.idByZone[z], c.shares})
	}
	return anchored
}

// addToProcess makes the row of a process stand for one more generation.
func (a *anchoring) addToProcess(name string, generation *retiree) {
	key, heir := a.rowKey(processRows, processOf(name), 0), a.heirs[processOf(name)]
	x := a.readRow(a.row(key))
	if l := generation.lapses; l != nil && l.top > generation.ready && (x.lapses == nil || isEarlier(name, x.broken)) {
		x.lapses, x.broken = &lapses{reason: l.reason}, name
	}
	var covers []cover
	for _, c := range slices.Concat(x.covers, generation.covers) {
		z, ok := a.zoneByID[c.id]
		if !ok {
			z = wholeCut
		}
		if heir == nil || !a.sees(a.lastExact(heir), z) {
			covers = a.withCover(covers, cover{z, c.shares})
		} else if isEarlier(x.heir, heir.name) {
			x.heir = heir.name
		}
	}
	unstarted := x.unstartedTo == x.ready && generation.unstartedTo == generation.ready
	x = retiree{
		ready: 1, unsureFrom: min(x.unsureFrom|generation.unsureFrom, 1), covers: a.anchor(covers), lineup: a.cut.lineup, heir: x.heir,
		lapses: x.lapses, broken: x.broken,
	}
	if unstarted {
		x.unstartedTo = 1
	}
	a.ledger.put(key, x.row())
}

// lastExact returns a source's latest step that is recent or a port, or 0.
func (c *cutter) lastExact(s *source) int32 {
	step := s.last
	for step != 0 && int(step) < c.steps && !c.ports.Has(int(step)) {
		step = c.history.steps[step].previous
	}
	return step
}

// sees reports whether such a step has a zone in its past.
func (c *cutter) sees(step, zone int32) bool {
	return zone >= 0 && c.history.Reaches(step, c.zones[zone].witness)
}

func (a *anchoring) finish() {
	var kept []anchor
	aliases := 0
	for _, old := range slices.Backward(a.cut.anchors) {
		z := a.zoneOf[old.fact]
		if a.idByZone[z] != old.id {
			if a.zones[z].ports == bitset.EmptyTree || aliases == maxAliases {
				continue
			}
			aliases++
		}
		kept = append(kept, anchor{old.id, int(a.witnessOf(z))})
	}
	slices.Reverse(kept)
	a.cut.anchors = kept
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
	m.commit(x.append(codec.Uint(m.begin(tagRevive), source)))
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
		x.covers = append(x.covers, anchoredCover{wholeCut, m.allShares()})
	}
	x.heir = ""
	row := x.append(nil)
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
	var blurs haze
	for _, z := range x.covers {
		b := blur{cover: int32(min(z.id, wholeCut)), shares: z.shares}
		if k, found := slices.BinarySearchFunc(c.anchors, z.id, func(a anchor, id int) int { return a.id - id }); found {
			b.cover = int32(c.anchors[k].fact)
		}
		blurs = blurs.with(b)
	}
	s := &h.sources[i]
	if s.ready = 1; blurs != nil {
		h.addStep(i, 0).haze = h.addHaze(blurs)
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
