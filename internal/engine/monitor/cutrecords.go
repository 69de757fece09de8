package monitor

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// The tags of cuts, with what follows each.
const (
	tagCut         = 0xb0 + iota // see compactCut. It follows the sources, and comes before any step
	tagHaze                      // count, and each blur's cover+2 and door: the haze of the next ready event, which is a step
	tagRevive                    // source, its row: it has been retired, and is back
	tagDoubted                   // rule, and a fact counting from 1, or 0 for all old ones: see cut.doubted
	tagLapse                     // source, seq, digest, reason: that event has arrived, and lapsed
	tagLapses                    // source, its lapses
	tagLapsedCount               // count: more events that have lapsed
	tagCause                     // reason, time: see cause
)

// detachedStep is added to the factBits of an old step that is not among its source's.
const detachedStep = 1

// compactCut writes the fields of m.cut, and the old steps.
func (m *Monitor) compactCut(old []byte) {
	c, h := &m.cut, &m.history
	if c.number == 0 {
		return
	}
	b := codec.Uint(codec.Fixed64(codec.Uint(m.begin(tagCut), c.number), c.salt), c.ready)
	b = codec.Uint(codec.Bool(codec.Uint(codec.Uint(b, c.coming[0]), c.coming[1]), c.retired), c.departed)
	b = codec.Uint(b, len(c.ages))
	for _, a := range c.ages {
		b = codec.Uint(codec.Uint(append(b, a.idle), a.ready), a.filedAs)
	}
	b = codec.Uint(codec.Uint(b, c.facts), c.steps-1)
	for i := 1; i < c.steps; i++ {
		s, kind := &h.steps[i], h.steps[i].tag&factBits
		if s.detached {
			kind |= detachedStep
		}
		b = h.hazeOf(int32(i)).append(append(appendPlace(b, place{int(s.source), s.seq}), kind))
		b = codec.AppendList(b, h.LinksOf(int32(i)).Steps, func(b []byte, p int32) []byte { return codec.Uint(b, i-1-int(p)) })
		b = append(b, old[s.body.start:s.body.end]...)
	}
	b = codec.Uint(codec.Uint(codec.AppendList(b, c.doubted, appendDoubts), c.anchored), c.lineup)
	b = codec.AppendList(b, c.anchors, func(b []byte, a anchor) []byte { return codec.Uint(codec.Uint(b, a.id), a.fact) })
	members := slices.SortedFunc(maps.Keys(c.standIns), func(a, b member) int { return cmp.Or(a.fact-b.fact, a.term-b.term) })
	b = codec.AppendList(b, members, func(b []byte, at member) []byte {
		s := c.standIns[at]
		return s.Subtotal.Append(codec.Uint(codec.Uint(codec.Uint(b, at.fact), at.term), s.Copies))
	})
	m.log = codec.AppendList(b, c.losses, func(b []byte, losses []loss) []byte { return codec.AppendList(b, losses, appendLoss) })
}

func appendDoubts(b []byte, d doubts) []byte {
	return codec.AppendList(codec.Uint(b, d.below), slices.Collect(d.others.Members()), codec.Uint)
}

func appendLoss(b []byte, l loss) []byte {
	b = append(codec.Uint(codec.Uint(b, l.fact), l.marker), byte(l.kind))
	return codec.Uint(codec.Uint(b, uint64(l.latest.Unix()-time.Time{}.Unix())), l.latest.Nanosecond())
}

func (m *Monitor) decodeCut(r *codec.Reader) {
	c, h := &m.cut, &m.history
	if c.number > 0 || m.events > 0 || m.waiting.size() > 0 {
		r.Fail()
		return
	}
	c.number, c.salt, c.ready = max(1, r.Below(math.MaxInt)), r.Fixed64(), r.Uint()
	c.coming, c.retired, c.departed = [2]int{r.Below(maxLog), r.Below(maxLog)}, r.Bool(), r.Uint()
	m.events = c.departed
	for range r.Below(len(h.sources) + 1) {
		c.ages = append(c.ages, age{idle: r.Byte(), ready: r.Uint(), filedAs: r.Below(maxKnownSources + 1)})
	}
	c.facts = r.Below(sharedRoom * maxSteps)
	for range r.Count() {
		m.decodeOldStep(r)
	}
	if c.steps = len(h.steps); c.facts != len(h.facts) || c.coming[0] < c.steps || c.coming[1] < c.coming[0] {
		r.Fail()
	}
	c.doubted = make([]doubts, len(m.rules.Rules))
	for rule := range r.Below(len(c.doubted) + 1) {
		c.doubted[rule].below = r.Below(c.facts + 1)
		for range r.Count() {
			c.doubted[rule].others.Add(r.Below(sharedRoom * maxSteps))
		}
	}
	c.anchored, c.lineup = r.Below(math.MaxInt), r.Below(math.MaxInt)
	for range r.Count() {
		c.anchors = append(c.anchors, anchor{r.Below(c.anchored + 1), r.Below(c.facts)})
	}
	c.standIns = map[member]search.StandIn{}
	for range r.Count() {
		at := member{r.Below(c.facts), r.Below(m.rules.Terms)}
		c.standIns[at] = search.StandIn{Copies: r.Below(math.MaxInt), Subtotal: rules.ReadSubtotal(r)}
	}
	c.losses = make([][]loss, r.Count())
	for subject := range c.losses {
		for range r.Count() {
			c.losses[subject] = append(c.losses[subject], m.readLoss(r))
		}
	}
}

func (m *Monitor) decodeDoubted(r *codec.Reader) {
	switch rule, f := index(r, len(m.cut.doubted)), r.Below(len(m.history.facts)+1)-1; {
	case rule == none:
	case f == none:
		m.cut.doubted[rule].below = m.cut.facts
	default:
		m.cut.doubted[rule].others.Add(f)
	}
}

func (m *Monitor) readLoss(r *codec.Reader) loss {
	l := loss{fact: r.Below(m.cut.facts), marker: r.Below(m.cut.facts + 1), kind: lossKind(r.Below(allLosses + 1))}
	l.latest = time.Unix(int64(r.Uint())+time.Time{}.Unix(), int64(r.Below(int(time.Second))))
	return l
}

func (m *Monitor) decodeOldStep(r *codec.Reader) {
	h := &m.history
	at, kind, blurs := place{index(r, len(h.sources)), r.Uint()}, r.Byte(), m.readHaze(r)
	if r.Err() != nil || h.overfull() || kind&factBits == blindStep || kind&detachedStep == 0 && at.seq <= h.sources[at.source].ready {
		r.Fail()
		return
	}
	latest := len(h.steps) - 1
	h.steps = append(h.steps, step{
		seq: at.seq, source: int32(at.source),
		tag: listedEdge | kind&factBits, detached: kind&detachedStep != 0, haze: h.addHaze(blurs),
	})
	h.AddStep()
	s := &h.steps[latest+1]
	if from := &h.sources[at.source]; !s.detached {
		m.events += at.seq - from.ready
		s.previous, from.last, from.ready, from.top = from.last, int32(latest+1), at.seq, at.seq
	}
	for range r.Count() {
		h.AddParent(int32(latest - r.Below(latest)))
	}
	h.area += bitset.BlocksFor(len(h.facts) + 1)
	if s.body.start = m.offset(r); kind&factBits != 0 {
		m.decodeFact(r, s)
	}
	s.body.end = m.offset(r)
}
