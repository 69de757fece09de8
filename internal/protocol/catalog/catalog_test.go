package catalog

import (
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// memoryLog is a shard's log and tables in maps.
type memoryLog struct {
	applied, newest, expired uint64
	tail                     []replica.Entry
	batches                  map[uint64]replica.Batch
	records                  map[string][]byte
	ever                     map[request.RuleOutcome]uint64
}

func (l *memoryLog) Applied() uint64                  { return l.applied }
func (l *memoryLog) End() uint64                      { return l.applied + uint64(len(l.tail)) }
func (l *memoryLog) NewestBatch() uint64              { return l.newest }
func (l *memoryLog) NewestExpired() uint64            { return l.expired }
func (l *memoryLog) Batch(index uint64) replica.Batch { return l.batches[index] }
func (l *memoryLog) Committed(string) replica.Record  { return replica.Record{} }
func (l *memoryLog) Log(e *replica.Entry)             { l.tail = append(l.tail, *e) }
func (l *memoryLog) Full() bool                       { return false }

func (l *memoryLog) Batches(after uint64) iter.Seq[replica.Batch] {
	return func(yield func(replica.Batch) bool) {
		for index := after + 1; index <= l.newest; index++ {
			if b, stored := l.batches[index]; stored && !yield(b) {
				return
			}
		}
	}
}

func editRecords(records map[string][]byte, e *replica.Entry) {
	edits := e.Edits
	if e.Op == replica.Catalog {
		edits = e.Data
	}
	for in := codec.NewReader(edits); in.Len() > 0; {
		key := in.View()
		records[key] = in.Bytes()
	}
}

func (l *memoryLog) CatalogRecord(key string) []byte {
	records := map[string][]byte{key: l.records[key]}
	for i := range l.tail {
		editRecords(records, &l.tail[i])
	}
	return records[key]
}

func (l *memoryLog) CatalogRecords(prefix, from string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, key := range slices.Sorted(maps.Keys(l.records)) {
			if rest, ok := strings.CutPrefix(key, prefix); ok && rest >= from && len(l.records[key]) > 0 && !yield(rest, l.records[key]) {
				return
			}
		}
	}
}

// leading is a catalog on such a log.
type leading struct {
	*memoryLog
	*rand.Rand
	catalog Catalog
	env     env.Env
	left    int
}

func (l *leading) budget() chore.Budget {
	return chore.Budget{Left: &l.left, SliceOver: func() bool { return l.IntN(20) == 0 }}
}

// takeOver keeps a part of the tail, as a new leader may.
func (l *leading) takeOver() {
	l.tail = l.tail[:l.IntN(len(l.tail)+1)]
	l.catalog = New(l.memoryLog, &l.env, 0, l.budget())
}

func (l *leading) apply(n int) {
	for range n {
		e := l.tail[0]
		l.tail, l.applied = l.tail[1:], l.applied+1
		editRecords(l.records, &e)
		if e.Op == replica.ShedBatches {
			index := new(codec.NewReader(e.Data)).Uint()
			delete(l.batches, index)
			l.expired = max(l.expired, index)
		}
		if len(e.Verdicts) > 0 {
			l.batches[l.applied], l.newest = e.Batch(l.applied), l.applied
			l.catalog.Add(l.batches[l.applied])
			for v := range peerproto.Verdicts(e.Key, e.Verdicts) {
				l.ever[request.KindOf(&v)]++
			}
		}
	}
}

// write logs a batch, from a clock that is up to two hours off.
func (l *leading) write() {
	wall := int64(1.8e12) + l.env.Now.Milliseconds() + l.Int64N(2*hour)
	verdicts := peerproto.Stamp{Rules: 1, At: l.env.Now, Wall: wall}.Append(nil)
	for rule := range 1 + l.IntN(3) {
		v := verdict.Verdict{Instance: verdict.Instance{Rule: fmt.Sprint("rule", rule)}, Outcome: verdict.Satisfied}
		if l.IntN(10) == 0 {
			v.Outcome = verdict.Violated
		}
		verdicts = verdict.AppendBinary(verdicts, &v)
	}
	l.Log(&replica.Entry{Op: replica.Write, Key: string(cluster.AppendKey(nil, "job", fmt.Sprint(l.Uint64()))), Verdicts: verdicts})
}

func (l *leading) deleteSome() {
	var group Deletions
	for range 8 {
		if b, stored := l.batches[l.Uint64N(l.applied+1)]; stored && !l.catalog.IsDeleting(b.Key) && !slices.Contains(group.Keys, b.Key) {
			group.AddBatch(b)
			group.AddEntry(b.Key, &replica.Entry{Op: replica.ShedBatches, Data: codec.Uint(nil, b.Index)})
		}
	}
	l.catalog.Delete(&group)
}

func (l *leading) settle() {
	for idle := false; !idle || len(l.tail) > 0; {
		l.apply(len(l.tail))
		l.left = 1 + l.IntN(20_000)
		idle = l.catalog.Tend(true)
	}
}

func (l *leading) find(m *peerproto.Survey) (answer *peerproto.Surveyed) {
	for f := l.catalog.Find(m); answer == nil; answer = f.Step() {
		l.left = 1 + l.IntN(20_000)
	}
	return answer
}

// matches reads every batch.
func (l *leading) matches(f *request.Filter) (ranks []request.Rank) {
	for b := range l.Batches(0) {
		place := 0
		for v := range peerproto.Verdicts(b.Key, b.Verdicts) {
			if f.Matches(&v) {
				ranks = append(ranks, request.Rank{Time: v.UnixMilli, Index: b.Index, Place: place})
			}
			place++
		}
	}
	slices.SortFunc(ranks, request.Rank.Compare)
	return ranks
}

func (l *leading) check(t *testing.T) {
	t.Helper()
	l.settle()
	counted := map[request.RuleOutcome]uint64{}
	tallies, _ := l.catalog.Tallies(request.Filter{Outcomes: verdict.AllOutcomes})
	for _, c := range tallies.Counts() {
		counted[c.RuleOutcome] = c.N
	}
	if !maps.Equal(counted, l.ever) {
		t.Fatalf("the counts are %v, want %v", counted, l.ever)
	}

	f := request.Filter{Outcomes: verdict.AllOutcomes, Rule: []string{"", "rule1"}[l.IntN(2)], Since: 1.8e12 + l.Int64N(2*hour)}
	want := l.matches(&f)
	var summary request.Summary
	summary.AddEncoded(l.find(&peerproto.Survey{Topic: peerproto.OfSummary, Filter: f}).Summary)
	summed := 0
	for _, g := range summary.Groups {
		for _, b := range g.Buckets {
			summed += int(b.N)
		}
	}
	if summed != len(want) {
		t.Fatalf("the summary has %d verdicts, want %d", summed, len(want))
	}
	var found []request.Rank
	for _, listed := range l.find(&peerproto.Survey{Topic: peerproto.OfVerdicts, Filter: f, Limit: 20}).Listed {
		found = append(found, listed.Rank)
	}
	if want = want[:min(20, len(want))]; !slices.Equal(found, want) {
		t.Fatalf("the search finds %v, want %v", found, want)
	}

	var paged, violations []byte
	for b := range l.Batches(0) {
		if outcomesOf(b).Has(verdict.Violated) {
			violations = peerproto.AppendItem(violations, b.Index, b.Key, b.Verdicts)
		}
	}
	for page := (peerproto.Page{More: true}); page.More; paged = append(paged, page.Items...) {
		read := peerproto.Read{Bookmark: peerproto.Bookmark{After: page.Through, Outcomes: 1 << verdict.Violated}, Limit: 2 * peerproto.SmallPage}
		page = peerproto.Page{}
		l.catalog.Fill(&page, &read)
	}
	if !slices.Equal(paged, violations) {
		t.Fatalf("the pages have %d bytes of violations, want %d", len(paged), len(violations))
	}
}

func TestACatalogAgreesWithItsBatchesWhereverTheLogIsCutOff(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			l := &leading{Rand: rand.New(rand.NewPCG(seed, 0)), env: env.Env{View: &cluster.View{}}}
			l.memoryLog = &memoryLog{batches: map[uint64]replica.Batch{}, records: map[string][]byte{}, ever: map[request.RuleOutcome]uint64{}}
			l.takeOver()
			for range 6000 {
				l.env.Now, l.left = l.env.Now+time.Second, 1+l.IntN(20_000)
				switch n := l.IntN(200); {
				case n < 120:
					l.write()
				case n < 150:
					l.apply(l.IntN(len(l.tail) + 1))
				case n < 185:
					l.catalog.Tick()
					l.catalog.Tend(l.IntN(4) > 0)
					l.catalog.Prune(l.budget(), time.Minute, false)
				case n < 195 && l.catalog.MayDelete():
					l.deleteSome()
				case n < 199:
					l.takeOver()
				default:
					l.check(t)
				}
			}
			if l.check(t); l.expired == 0 || len(l.batches) < 10*blockBatches {
				t.Errorf("only %d batches are left, and the newest to go was %d", len(l.batches), l.expired)
			}
		})
	}
}
