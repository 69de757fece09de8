package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

// CheckFinding requires that searches and summaries agree with a full read of the verdicts.
// It reports false if it can't tell, since those have changed meanwhile.
func (w *World) CheckFinding() (checked bool) {
	all, err := w.ReadResolved()
	if err != nil {
		return false
	}
	slices.SortStableFunc(all, newestFirst)
	var fault error
	for _, f := range filtersFor(all) {
		want := slices.DeleteFunc(slices.Clone(all), func(v verdict.Verdict) bool { return !f.Matches(&v) })
		if err := cmp.Or(w.checkSearch(f, want), w.checkSummary(f, want)); err != nil && fault == nil {
			fault = fmt.Errorf("%w; the filter is %+v", err, f)
		}
	}
	if again, err := w.ReadResolved(); err != nil || !sameVerdicts(again, all) {
		return false
	}
	if fault != nil {
		w.Failf("%v", fault)
	}
	return true
}

func newestFirst(a, b verdict.Verdict) int { return cmp.Compare(b.UnixMilli, a.UnixMilli) }

func sameVerdicts(a, b []verdict.Verdict) bool {
	left := map[verdict.Verdict]bool{}
	for _, v := range a {
		left[v] = true
	}
	for _, v := range b {
		delete(left, v)
	}
	return len(a) == len(b) && len(left) == 0
}

// filtersFor picks all verdicts, and then those between the times of two, which seldom begin a minute.
func filtersFor(sorted []verdict.Verdict) []request.Filter {
	all := request.Filter{Outcomes: verdict.AllOutcomes, Shadow: true}
	if len(sorted) == 0 {
		return []request.Filter{all}
	}
	middle, like := all, request.KindOf(&sorted[len(sorted)/2]).Filter()
	middle.Since, middle.Until = sorted[len(sorted)*7/8].UnixMilli, sorted[len(sorted)/8].UnixMilli
	like.Until = middle.Until + 1
	filters := []request.Filter{all, middle, like}
	if slices.ContainsFunc(sorted, func(v verdict.Verdict) bool { return v.Resolution != "" }) {
		open, resolved := all, all
		open.Open, resolved.Resolved = true, true
		filters = append(filters, open, resolved)
	}
	return filters
}

func (w *World) checkSearch(f request.Filter, want []verdict.Verdict) error {
	const pages = 3
	var got []verdict.Verdict
	for after := (request.Rank{}); ; {
		page, done := request.Found{}, false
		w.AnyReady().Do(func(c *core.Core) {
			c.Calls().Search(f, after, min(len(want)/pages+1, request.MaxNewest), func(found request.Found) { page, done = found, true })
		})
		if !w.RunUntil(clientTimeout, func() bool { return done }) || page.Missing > 0 {
			return fmt.Errorf("a search has not ended, or lacks %d shards", page.Missing)
		}
		if got, after = append(got, page.Verdicts...), page.Last; after.Index == 0 || len(got) > len(want) {
			break
		}
	}
	if !sameVerdicts(want, got) || !slices.IsSortedFunc(got, newestFirst) {
		return fmt.Errorf("a search lists %d verdicts, which are not the %d that match, newest first", len(got), len(want))
	}
	return nil
}

func (w *World) checkSummary(f request.Filter, matches []verdict.Verdict) error {
	const by = request.ByRule | request.ByReason | request.ByCause | request.ByLink | request.ByMinute
	type cell struct {
		request.Facets
		minute int64
	}
	got, want := map[cell]uint64{}, map[cell]uint64{}
	for _, v := range matches {
		want[cell{by.Narrow(new(request.FacetsOf(&v))), v.UnixMilli / request.Minute}]++
	}
	sum, done := request.Summary{}, false
	w.AnyReady().Do(func(c *core.Core) { c.Calls().Summary(f, by, 1, func(s request.Summary) { sum, done = s, true }) })
	if !w.RunUntil(clientTimeout, func() bool { return done }) || sum.Missing > 0 {
		return fmt.Errorf("a summary has not ended, or lacks %d shards", sum.Missing)
	}
	var counted uint64
	for _, g := range sum.Groups {
		for _, b := range g.Buckets {
			got[cell{request.ReadFacets(g.Facets), b.Start}], counted = b.N, counted+b.N
		}
	}
	if !maps.Equal(got, want) {
		return fmt.Errorf("a summary counts %d verdicts in %d groups, and there are %d in %d", counted, len(got), len(matches), len(want))
	}
	return nil
}
