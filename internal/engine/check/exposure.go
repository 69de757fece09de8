package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
)

// A history may lack any event that arrived in a gap. The invariant is that each verdict on it that is satisfied or violated
// is also the one on the whole history. An event names its past, so a missing one mostly shows by itself. Only an event that
// resumes does not, and only a timeout or the settling of doubt takes an absence for a fact.
// So no doubt settles after a gap, and a key that spans one is marked, as after a drop. See journal/judging-an-archive.md.

// Coverage says which arrivals are known.
type Coverage struct {
	// blind has those of the gaps across which a key's numbers prove nothing.
	gaps, blind spans
	// Any event may be missing after through, and up to begun unless that is 0.
	begun, through time.Duration
	// losses has the times in which a process that was given up may have run, in the order of silences, which has when each was last heard.
	losses   []cluster.Span
	silences []time.Duration
	breaks   []logBreak
	// retentions are in order. No key was forgotten sooner than leastMemory after its last event.
	retentions  []retention
	leastMemory time.Duration
}

type logBreak struct {
	cluster.Span
	connector rulebook.Connector
	proofs    []string
}

// AddBreak says that between two times, doubt towards a connector settles only on keys with one of some proofs. See cluster.View.Proofs.
func (c *Coverage) AddBreak(connector rulebook.Connector, from, to time.Time, proofs []string) {
	c.breaks = append(c.breaks, logBreak{cluster.Span{From: clockOf(from), To: clockOf(to)}, connector, proofs})
}

func (c *Coverage) proofsAt(entity string, at time.Duration) (all [][]string) {
	for i := range c.breaks {
		if b := &c.breaks[i]; b.From < at && at <= b.To && b.connector.MayLog(entity) {
			all = append(all, b.proofs)
		}
	}
	return all
}

// NewCoverage returns one with no gap.
func NewCoverage(through time.Time) *Coverage {
	return &Coverage{through: clockOf(through), leastMemory: math.MaxInt64}
}

// AddGap says that events which arrived between two times may be missing.
func (c *Coverage) AddGap(from, to time.Time) { c.gaps.add(from, to) }

// AddBlindGap is AddGap for a time in which more than events may be missing, or monitors may have gone back.
func (c *Coverage) AddBlindGap(from, to time.Time) {
	c.gaps.add(from, to)
	c.blind.add(from, to)
}

// AddBeginning is AddGap for the time before an archive began. It marks no key, since every key that was live then would get a mark.
func (c *Coverage) AddBeginning(to time.Time) { c.begun = max(c.begun, clockOf(to)+clockSlack) }

// AddLoss says that a process was given up with the events that it may have emitted between two times, and when it was last heard.
func (c *Coverage) AddLoss(from, heard, to time.Time) {
	i, _ := slices.BinarySearch(c.silences, clockOf(heard))
	c.losses, c.silences = slices.Insert(c.losses, i, cluster.Span{From: clockOf(from), To: clockOf(to)}), slices.Insert(c.silences, i, clockOf(heard))
}

// lossesAt leaves out the processes that were still heard after a time, so that a doubt could settle then.
func (c *Coverage) lossesAt(due time.Duration) []cluster.Span {
	count, _ := slices.BinarySearch(c.silences, due+clockSlack)
	return c.losses[:count]
}

// spans are in order, and apart.
type spans []cluster.Span

func (s *spans) add(from, to time.Time) {
	gap := cluster.Span{From: clockOf(from) - clockSlack, To: clockOf(to) + clockSlack}
	first, end := s.firstEnding(gap.From), s.firstEnding(gap.From)
	for ; end < len(*s) && (*s)[end].From <= gap.To; end++ {
		gap = cluster.Span{From: min(gap.From, (*s)[end].From), To: max(gap.To, (*s)[end].To)}
	}
	*s = slices.Replace(*s, first, end, gap)
}

func (s *spans) firstEnding(from time.Duration) int {
	return sort.Search(len(*s), func(i int) bool { return (*s)[i].To >= from })
}

func (s *spans) overlap(from, to time.Duration) bool {
	i := s.firstEnding(from)
	return i < len(*s) && (*s)[i].From <= to
}

// exposure is what the gaps mean for one key.
type exposure struct {
	*Coverage
	pending time.Duration
	// The key has no event from before born. The history's first and latest arrived at first and last.
	born, first, last time.Duration
	// heard has the latest arrival from each process, if there are gaps.
	heard   map[string]time.Duration
	doubted bool // some event is only unsure in this history
	// Up to clear, the key has met no gap. After it has, clear is Forever.
	clear time.Duration
	// number is the highest so far, which came at numberedAt. Between the ends of whole, the history lacks no event that was stored.
	number     uint64
	numberedAt time.Duration
	whole      cluster.Span
}

// hasGap reports whether the key may lack an event from between two times.
func (x *exposure) hasGap(from, to time.Duration) bool {
	return x.begun != 0 && from <= x.begun && (x.whole.From != 0 || x.whole.To <= min(x.begun, to-1)) || x.hasLaterGap(from, to)
}

func (x *exposure) hasLaterGap(from, to time.Duration) bool {
	return to > x.through || x.blind.overlap(from, to) ||
		x.whole.From != 0 && from <= x.whole.From && x.gaps.overlap(from, min(to, x.whole.From)) || to > x.whole.To && x.gaps.overlap(max(from, x.whole.To), to)
}

// begin takes the key's first events. Any before them would have waited for those, or have expired with their monitor.
func (x *exposure) begin(entity *rules.Entity, events []event.Event, first, retainIdle time.Duration) {
	x.first, x.last, x.born, x.clear = first, first, first-max(retainIdle, x.pending), first-x.pending
	for i := range events {
		if typ := entity.Type(events[i].Type); typ != nil && typ.Starts {
			x.born = first - x.pending
		}
	}
}

// admit makes an event unsure if it resumes generations that may lie in a gap. It reports whether the key has now met its first gap.
func (x *exposure) admit(e *event.Event, now time.Duration) (crossed bool) {
	crossed = x.clear != monitor.Forever && x.hasLaterGap(x.clear, now)
	if x.last, x.clear = now, max(x.clear, now); crossed {
		x.clear = monitor.Forever
	}
	x.doubted = x.doubted || e.HasReferences() // their answer is missing
	process := processOf(e).name
	if process == "" || len(x.gaps) == 0 && x.begun == 0 && now <= x.through {
		return crossed
	}
	latest, known := x.heard[process]
	if e.Resumes && x.hasGap(cmp.Or(latest, x.born), now) {
		e.Unsure, x.doubted = true, true
	}
	if x.heard == nil {
		x.heard = map[string]time.Duration{}
	}
	if !known {
		process = strings.Clone(process)
	}
	x.heard[process] = now
	return crossed
}

// weigh withdraws a verdict that rests on the absence of an event, if that may lie in a gap.
func (x *exposure) weigh(v *verdict.Verdict, entity *rules.Entity, now time.Duration) {
	if !x.hasGap(x.born, now) {
		return
	}
	rule := entity.Rule(v.Rule)
	switch {
	case v.Reason == verdict.Overdue && (rule.AnyOrder || x.hasGap(x.first-x.pending, now)):
	case v.Outcome == verdict.Violated && rule.Unlinked:
	case v.Reason == verdict.MissingEvent, v.Reason == verdict.Unsure, v.Reason == verdict.Unordered && x.doubted:
	default:
		return
	}
	v.Outcome, v.Reason, v.Finding = verdict.Inconclusive, verdict.Dropped, ""
	if v.Message = "it depends on events that the archive may have missed"; len(entity.Starts) == 0 && !x.hasGap(x.first-x.pending, now) {
		v.Message += `, if the key is older than its first one there: "starts" on the entity would tell`
	}
}

// MetGap reports whether the last key may lack an event.
func (h *History) MetGap() bool { return h.exposure.hasGap(h.exposure.born, h.exposure.through) }
