package monitor

import (
	"math"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
)

// The tags of cuts, with what follows each.
const (
	tagCut         = 0xb0 + iota // see compactCut. It follows the sources, and comes before any step
	tagUncertainty               // count, and each blur's cover+2 and door: the uncertainty of the next ready event, which is a step
	tagRevive                    // source, its row: it has been retired, and is back
	tagDoubted                   // rule, and a fact counting from 1, or 0 for all old ones: see cut.Past.Doubts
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
	b = codec.Uint(codec.Uint(b, m.old.Facts()), m.old.Steps()-1)
	for i := 1; i < m.old.Steps(); i++ {
		s, kind := &h.steps[i], h.steps[i].tag&factBits
		if s.detached {
			kind |= detachedStep
		}
		b = m.old.UncertaintyOf(int32(i)).Append(append(appendPlace(b, place{int(s.source), s.seq}), kind))
		b = codec.AppendList(b, h.LinksOf(int32(i)).Steps, func(b []byte, p int32) []byte { return codec.Uint(b, i-1-int(p)) })
		b = append(b, old[s.body.start:s.body.end]...)
	}
	m.log = m.old.Append(b)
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
	m.old.ReadFacts(r, sharedRoom*maxSteps)
	for range r.Count() {
		m.decodeOldStep(r)
	}
	if c.coming[0] < len(h.steps) || c.coming[1] < c.coming[0] {
		r.Fail()
	}
	m.old.Read(r, sharedRoom*maxSteps)
}

func (m *Monitor) decodeOldStep(r *codec.Reader) {
	h := &m.history
	at, kind, blurs := place{index(r, len(h.sources)), r.Uint()}, r.Byte(), m.old.ReadUncertainty(r)
	if r.Err() != nil || h.overfull() || kind&factBits == blindStep || kind&detachedStep == 0 && at.seq <= h.sources[at.source].ready {
		r.Fail()
		return
	}
	latest := len(h.steps) - 1
	h.steps = append(h.steps, step{
		seq: at.seq, source: int32(at.source),
		tag: listedEdge | kind&factBits, detached: kind&detachedStep != 0,
	})
	h.AddStep()
	m.old.SetUncertainty(int32(latest+1), blurs)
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
