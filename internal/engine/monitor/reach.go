package monitor

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// Reach says how far each source had come in a monitor. It has hashes for names, which may be long.
// It also has a hash, with the seq 0, for each open instance of a rule with a Given, which no event shows by itself.
// After a cut, when verdicts may have expired, it has cutHash and those of all rules.
type Reach []byte

// Reach leaves out a source whose name is not at hand. The result is the caller's to keep.
func (m *Monitor) Reach() (r Reach) {
	for _, s := range m.history.sources {
		if s.top > 0 && s.name != "" {
			r = codec.Uint(codec.Fixed64(r, xxhash.Sum64String(s.name)), s.top)
		}
	}
	sources := len(r)
	if m.HasCut() {
		r = append(codec.Fixed64(r, cutHash), 0)
	} else if !slices.ContainsFunc(m.rules.Rules, func(rule *rules.Rule) bool { return rule.Given != nil }) {
		return r
	}
	for in := range m.instances.Open() {
		if rule := in.Rule(); (rule.Given != nil || m.HasCut()) && in.Trigger() != none && len(r) < sources+maxReach {
			at := m.history.placeOf(in.Trigger())
			r = append(codec.Fixed64(r, hashOfInstance(rule, event.ID{Source: m.history.sources[at.source].name, Seq: at.seq})), 0)
		}
	}
	for _, h := range m.doubts.open() {
		if h.trigger.seq > 0 && h.content != void && len(r) < sources+maxReach {
			r = append(codec.Fixed64(r, hashOfInstance(m.rules.Rules[h.rule], event.ID{Source: m.history.sources[h.trigger.source].name, Seq: h.trigger.seq})), 0)
		}
	}
	return r
}

// maxReach bounds the bytes of instances in a Reach.
const maxReach = 256 << 10

const cutHash = 0

// HasCut reports whether the monitor has had one.
func (r Reach) HasCut() bool {
	_, cut := r.tops()[cutHash]
	return cut
}

func (r Reach) tops() map[uint64]uint64 {
	tops := map[uint64]uint64{}
	for in := codec.NewReader(r); in.Len() > 0 && in.Err() == nil; {
		hash := in.Fixed64()
		tops[hash] = in.Uint()
	}
	return tops
}

func hashOfInstance(rule *rules.Rule, trigger event.ID) uint64 {
	return xxhash.Sum64(append(codec.Uint(codec.Uint(nil, rule.Index), trigger.Seq), trigger.Source...))
}

// Undecided returns a test for whether the trigger of such a rule had an open instance, or had yet to arrive.
// After a cut, an unknown source is taken to be retired.
func (r Reach) Undecided() func(rule *rules.Rule, trigger event.ID) bool {
	tops := r.tops()
	_, cut := tops[cutHash]
	return func(rule *rules.Rule, trigger event.ID) bool {
		_, open := tops[hashOfInstance(rule, trigger)]
		top, known := tops[xxhash.Sum64String(trigger.Source)]
		return open || trigger.Seq > top && (known || !cut)
	}
}

// Beyond counts the sources that had come further than the given highest seqs.
func (r Reach) Beyond(highest map[string]uint64) (sources uint64) {
	byHash := make(map[uint64]uint64, len(highest))
	for name, seq := range highest {
		byHash[xxhash.Sum64String(name)] = seq
	}
	for in := codec.NewReader(r); in.Len() > 0 && in.Err() == nil; {
		if hash, top := in.Fixed64(), in.Uint(); top > byHash[hash] {
			sources++
		}
	}
	return sources
}
