package catalog

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// span is the log indexes of the first and last batch in a block that have some kind of verdict.
// The catalog lists spans, so that a reader who wants a rare kind need not scan the rest.
type span struct{ first, last uint64 }

// A span's key is spansPrefix, a letter, the kind of verdict, and its last index. The kind is an outcome besides satisfied.
// Formats 2 and 3 had more lists, under another letter. Those go as their verdicts expire.
const spansPrefix = "s"

func listOf(outcome verdict.Outcome) string {
	return string(peerproto.AppendRuleOutcome([]byte(spansPrefix+"f"), request.RuleOutcome{Outcome: outcome}))
}

func sortable(n uint64) string { return string(binary.BigEndian.AppendUint64(nil, n)) }

func (s span) encode() []byte { return codec.Uint(codec.Uint(nil, s.first), s.last-s.first) }

func readSpan(value []byte) span {
	in := codec.NewReader(value)
	first := in.Uint()
	return span{first, first + in.Uint()}
}

// maxSingles is the most batches of a block that are cheaper to look up singly than to scan for.
const maxSingles = 8

// places is where a block has one outcome: a span for each batch while those are few, and then one for all.
type places []span

func (p places) add(index uint64) places {
	switch n := len(p); {
	case n > 0 && p[n-1].last == index:
		return p
	case n == maxSingles || n == 1 && p[0].first != p[0].last:
		return append(p[:0], span{p[0].first, index})
	}
	return append(p, span{index, index})
}

// encode gives a span around all places, which is what readSpan sees, and then each place if there are several.
func (p places) encode() []byte {
	value := span{p[0].first, p[len(p)-1].last}.encode()
	if len(p) > 1 {
		for _, s := range p {
			value = codec.Uint(value, s.first-p[0].first)
		}
	}
	return value
}

// appendPlaces decodes places, and appends those that reach beyond an index.
func appendPlaces(spans []span, value []byte, index uint64) []span {
	in := codec.NewReader(value)
	first, length := in.Uint(), in.Uint()
	if in.Len() == 0 {
		return append(spans, span{first, first + length})
	}
	for in.Len() > 0 && in.Err() == nil {
		if single := first + in.Uint(); single > index {
			spans = append(spans, span{single, single})
		}
	}
	return spans
}

// spanEdits stores the spans of a block.
func spanEdits(b *block) (edits replica.Edits) {
	for outcome, p := range b.places {
		if len(p) > 0 {
			edits = edits.Set(listOf(verdict.Outcome(outcome))+sortable(p[len(p)-1].last), p.encode())
		}
	}
	return edits
}

// spansAfter returns the first n spans, in the order of their beginnings, in which batches after an index may have
// one of these outcomes. They may overlap. It reads them in one go, since a seek back to the catalog is costly.
func (c *Catalog) spansAfter(index uint64, outcomes verdict.Outcomes, n int) []span {
	if outcomes.Has(verdict.Satisfied) {
		return []span{{index + 1, math.MaxUint64}}
	}
	c.load()
	spans, openIsNext := []span{c.unspanned()}, c.spannedThrough() == c.closed
	if openIsNext {
		spans[0].first = c.open.through + 1
	}
	for _, outcome := range [...]verdict.Outcome{verdict.Violated, verdict.Inconclusive} {
		if !outcomes.Has(outcome) {
			continue
		}
		if openIsNext {
			spans = append(spans, c.open.places[outcome]...)
		}
		if index >= c.spanned || !slices.ContainsFunc(c.totals, func(t tally) bool { return t.Outcome == outcome }) {
			continue
		}
		if !c.isFarBehind(index) { // the catalog has rows in all of the store's files, and these few batches lie in the newest
			return []span{{index + 1, math.MaxUint64}}
		}
		enough := len(spans) + n
		for _, value := range c.log.CatalogRecords(listOf(outcome), sortable(index+1)) {
			spans = appendPlaces(spans, value, index)
			if len(spans) >= enough {
				break
			}
		}
	}
	spans = slices.DeleteFunc(spans, func(s span) bool { return s.last <= index })
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	return spans[:min(n, len(spans))]
}

// batchesIn yields the batches of a span, under the terms of replica.Monitors.
func (c *Catalog) batchesIn(s span) iter.Seq[replica.Batch] {
	return func(yield func(replica.Batch) bool) {
		if s.first == s.last { // a lookup reads one of the store's files, and a scan all of them
			if b := c.log.Batch(s.first); len(b.Verdicts) > 0 {
				yield(b)
			}
			return
		}
		for b := range c.log.Batches(s.first - 1) {
			if b.Index > s.last || !yield(b) || b.Index == s.last {
				return
			}
		}
	}
}

// spanWalk is a home's walk over the spans, which deletes those whose verdicts have all expired.
type spanWalk struct {
	from   string // where the walk under way goes on
	at     time.Duration
	purged uint64 // the replica's Purged when the last walk began
	// sampled says that the walk leaves out most old spans. Once nothing more expires, a last one leaves out none.
	sampled bool
}

// takes reports whether the walk looks at a span. One that has outlasted n periods has a chance of one in n,
// or monitors that never end would make each walk longer than the last. Its age is guessed from the log's mean pace.
func (p *spanWalk) takes(s span, period time.Duration) bool {
	if s.last > p.purged || !p.sampled {
		return s.last <= p.purged
	}
	periods := float64(p.purged-s.last) / float64(p.purged) * float64(p.at/period)
	return rand.NewPCG(s.last, uint64(p.at)).Uint64()%uint64(1+periods) == 0
}

// Prune takes the walk a little further, if one is due. A walk begins once in a period, and not during a sweep.
func (c *Catalog) Prune(budget chore.Budget, period time.Duration, sweeping bool) {
	const spansAtOnce = 16
	p := &c.walk
	if !c.current || p.from == "" && (c.env.Now < p.at || sweeping || p.purged == c.log.NewestExpired() && !p.sampled) || c.log.Full() {
		return
	}
	if p.from == "" {
		*p = spanWalk{at: c.env.Now + period, purged: c.log.NewestExpired(), sampled: p.purged != c.log.NewestExpired()}
	}
	var keys []string
	var spans []span
	from := p.from
	p.from = ""
	budget.Spend(chore.Overhead)
	for key, value := range c.log.CatalogRecords(spansPrefix, from) {
		budget.Spend(1)
		if budget.Overdrawn() || len(keys) == spansAtOnce {
			p.from = strings.Clone(key)
			break
		}
		if s := readSpan(value); p.takes(s, period) {
			keys, spans = append(keys, strings.Clone(key)), append(spans, s)
		}
	}
	var edits replica.Edits
	for i, key := range keys {
		if i > 0 && budget.SliceOver() {
			p.from = key
			break
		}
		budget.Spend(chore.RoutineLook * replica.LookupCost)
		in := codec.NewReader([]byte(key[1:]))
		if !c.spanHas(spans[i], peerproto.ReadRuleOutcome(&in).Filter()) {
			edits = edits.Set(spansPrefix+key, nil)
		}
	}
	if len(edits) > 0 {
		edit(c.log, edits)
	}
}

func (c *Catalog) spanHas(s span, f request.Filter) bool {
	for b := range c.batchesIn(s) {
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			if f.Matches(&v) {
				return true
			}
		}
	}
	return false
}
