package monitor

import (
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/cut"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// requestCut describes the history to a cut of so many steps.
func (m *Monitor) requestCut(steps int) cut.Request {
	h := &m.history
	r := cut.Request{
		Sizes: m.sizes, Old: steps, MostSteps: maxSteps / 4, MostSources: maxSources * 3 / 4,
		Steps: make([]cut.Step, len(h.steps)), Sources: make([]cut.Source, len(h.sources)),
	}
	for i, s := range h.steps {
		r.Steps[i] = cut.Step{Source: s.source, Previous: s.previous, Detached: s.detached, Linked: s.tag&edgeBits != 0}
	}
	// twinOf learns the partitions from the sources that are not retired, so the latest of each stays.
	partitions := map[string]bool{}
	for i, s := range slices.Backward(h.sources) {
		idle, process := m.cut.ages[i].idle, processOf(s.name)
		r.Sources[i] = cut.Source{
			Last: s.last, Process: process, Idle: idle, Active: int(idle) < len(m.cut.coming) || !m.ledger.mayRetire(i),
			Waits: s.top > s.ready, Regular: s.ready > 1, Retired: strings.HasPrefix(s.name, forebears),
		}
		if !partitions[process] && len(partitions) < m.sizes.Idle && hasRecordID(s.name) {
			partitions[process], r.Sources[i].Stays = true, true
		}
	}
	return r
}

// cutView is a monitor as a cut.Key and a cut.Pending.
type cutView struct{ m *Monitor }

func (v cutView) Type(f int) *rules.Type                   { return v.m.typeOf(f) }
func (v cutView) Roles(f int) []*rules.Role                { return v.m.format.keptOf(v.m.typeOf(f)).Roles }
func (v cutView) Mark(f int, role *rules.Role) search.Mark { return v.m.markOf(f, role.Index) }
func (v cutView) WasBlind() bool                           { return v.m.flags&wasBlind != 0 }
func (v cutView) LacksFacts(rule *rules.Rule) bool         { return v.m.flagsOf(rule)&(thinned|late) != 0 }
func (v cutView) Tracks(rule *rules.Rule) bool             { return v.m.tracks(rule) }
func (v cutView) LeavesOut(rule *rules.Rule) bool          { return v.m.leavesOut(rule) }
func (v cutView) Pay()                                     { v.m.pay() }
func (v cutView) Emitted(f int) time.Duration              { return v.m.instances.Emitted(f) }
func (v cutView) CountOpen() int                           { return v.m.instances.Count() }
func (v cutView) Evict(in cut.Instance)                    { v.m.evict(in.Rule, in.Number, in.Trigger) }
func (v cutView) Missed(in cut.Instance, f int) bool {
	return v.m.missed(v.m.instances.At(in.Number), f)
}

func (v cutView) Open(yield func(cut.Instance) bool) {
	for in := range v.m.instances.Open() {
		if in.Trigger() != none && !yield(cut.Instance{Number: in.Number, Trigger: in.Trigger(), Rule: in.Rule(), Awaits: in.Awaits()}) {
			return
		}
	}
}

func (v cutView) Owed(yield func(source int) bool) {
	for _, x := range v.m.owed {
		if !yield(x.trigger.source) {
			return
		}
	}
	for _, h := range v.m.doubts.open() {
		if h.trigger.seq > 0 && !yield(h.trigger.source) {
			return
		}
	}
}

func (v cutView) Needed(yield func(cut.Need) bool) {
	m := v.m
	for _, w := range slices.Backward(m.waiting.waiters) {
		for edge, ok := w.at, !w.left; ok; edge, ok = w.edges.next(m) {
			if !yield(cut.Need{Source: edge.source, Step: m.history.stepAt(edge), Closed: w.deadline == 0}) {
				return
			}
		}
	}
	for at := range m.waiting.missing {
		if !yield(cut.Need{Source: at.source, Step: m.history.stepAt(at)}) {
			return
		}
	}
}

func (v cutView) Late() (facts bitset.Set) {
	earliest := v.m.instances.EarliestCutoff()
	for _, l := range v.m.instances.Late() {
		if l.Emitted != 0 && isLate(l.Emitted, earliest) {
			facts.Add(l.Fact)
		}
	}
	return facts
}

func (v cutView) Stamp(f int) time.Time {
	if v.m.pieceAt(v.m.history.facts[f].values, v.m.typeOf(f)) != none {
		return time.Time{}
	}
	return v.m.stampOf(f)
}

func (v cutView) AppendValues(b []byte, f int, role *rules.Role) []byte {
	typ, values := v.m.typeOf(f), v.m.history.facts[f].values
	if number := v.m.pieceAt(values, typ); number != none && len(role.Slots) > 0 {
		p, _ := v.m.pieces.Find(number)
		return codec.Fixed64(codec.Uint(append(b, apartTag), typ.Index), p.Hash)
	}
	b = append(b, 0)
	for _, slot := range role.Slots {
		r := codec.NewReader(v.m.log[values:])
		for range slot {
			r.Bytes()
		}
		b = codec.Bytes(b, r.Bytes())
	}
	return b
}
