package httpapi

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

var unlinked = verdict.Verdict{
	Entity: "parcel", Key: "P", Instance: verdict.Instance{Rule: "order"}, Outcome: verdict.Violated, Reason: verdict.NoMatch,
	Finding: (&verdict.Finding{Cause: verdict.Unlinked, Step: "a -> b", From: "pay", To: "ship", Record: `{"cents":5}`}).Pack(),
}

// Search has two pages. Like a home of format 5, it takes no notice of Resolved.
func (*fake) Search(_ context.Context, filter request.Filter, after request.Rank, _ int) (request.Found, error) {
	if !filter.Outcomes.Has(unlinked.Outcome) {
		return request.Found{}, nil
	}
	found, last := request.Found{Verdicts: []verdict.Verdict{unlinked}, Missing: 2}, request.Rank{Time: 5, Shard: 4, Index: 3, Place: 2}
	if after != last {
		found.Last = last
	}
	return found, nil
}

// Summary has as many buckets as a bucket is to have minutes, for each of 12 reasons and two outcomes.
func (*fake) Summary(_ context.Context, _ request.Filter, by request.Grouping, minutes int) (sum request.Summary, _ error) {
	for i := range 24 {
		f := request.FacetsOf(&unlinked)
		f.Reason, f.Outcome = verdict.Reason(i/2), verdict.Violated+verdict.Outcome(i%2)
		group := string(new(by.Narrow(&f)).Append(nil))
		for m := int64(minutes); m > 0; m-- {
			sum.Add(group, request.Bucket{Start: m, First: m, Last: m + int64(i), N: 1})
		}
	}
	sum.Missing = 2
	return sum, nil
}

func TestAListThatIsCutShortSaysSo(t *testing.T) {
	h := start(t)
	first := decode[schema.Found](h, h.get(searchPath, http.StatusOK))
	if len(first.Verdicts) != 1 || first.Verdicts[0] != unlinked || !first.More || first.ShardsMissing != 2 {
		t.Errorf("the first page is %+v", first)
	}
	if last := decode[schema.Found](h, h.get(searchPath+"?page="+first.Next, http.StatusOK)); last.More || last.Next != "" {
		t.Errorf("the last page is %+v", last)
	}
	h.contains(h.get(summaryPath+"?group_by=rule,cause,link,minute&minutes=2&limit=1", http.StatusOK),
		`{"groups":[{"minute":"1970-01-01T00:01:00Z","entity":"parcel","rule":"order","cause":"unlinked",`,
		`"satisfied":0,"violated":12,"inconclusive":12,"first":"1970-01-01T00:01:00Z","last":"1970-01-01T00:24:00Z"}],`+
			`"more":true,"total":{"satisfied":0,"violated":24,"inconclusive":24},"shards_missing":2,"whole_since":"`)
	h.contains(h.get(summaryPath+"?group_by=reason,minute&minutes=40000", http.StatusBadRequest), "too many groups")
}

func TestABadFilterIsRefusedByName(t *testing.T) {
	h := start(t)
	filters := "since=yesterday since=-1h until=2h&since=1h label=team label=a=1&label=a=2 record==1 cause=bad reason=late shadow=maybe outcome=violated,"
	for path, queries := range map[string]string{
		verdictsPath: filters + " limit=1",
		searchPath:   filters + " limit=0 limit=1001 page=x page=pAAAAAA group_by=rule",
		summaryPath:  filters + " group_by=service minutes=5 minutes=0&group_by=minute limit=-1 page=x",
	} {
		for query := range strings.FieldsSeq(queries) {
			name, _, _ := strings.Cut(query, "=")
			h.contains(h.get(path+"?"+query, http.StatusBadRequest), name)
		}
	}
}
