package schema

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// Summary answers GET /v1/verdicts/summary.
type Summary struct {
	// Groups has the earliest minute first, and then those with the most verdicts that are not satisfied.
	Groups []Group `json:"groups"`
	// More says that the limit has left groups out. Total counts those too.
	More  bool   `json:"more"`
	Total Counts `json:"total"`
	// ShardsMissing is how many shards did not answer, and are left out.
	ShardsMissing int `json:"shards_missing"`
	// WholeSince is set if the filter reaches back to a time whose verdicts may have expired.
	WholeSince time.Time `json:"whole_since,omitzero"`
}

// Group counts the verdicts that have something in common.
type Group struct {
	GroupName
	Counts
	// First and Last begin the minutes of its oldest and newest verdict, if those have a time.
	First time.Time `json:"first,omitzero"`
	Last  time.Time `json:"last,omitzero"`
}

// GroupName has the fields that a summary is grouped by.
type GroupName struct {
	Minute time.Time `json:"minute,omitzero"`
	Entity string    `json:"entity,omitempty"`
	Rule   string    `json:"rule,omitempty"`
	Shadow bool      `json:"shadow,omitempty"`
	Reason string    `json:"reason,omitempty"`
	Cause  string    `json:"cause,omitempty"`
	Step   string    `json:"step,omitempty"`
	Link   string    `json:"link,omitempty"`
}

// SummaryOf joins the outcomes of each group, and keeps up to limit of those.
func SummaryOf(counted *request.Summary, by request.Grouping, limit int) Summary {
	s, places := Summary{Groups: []Group{}, ShardsMissing: counted.Missing}, map[GroupName]int{}
	for _, group := range counted.Groups {
		f := request.ReadFacets(group.Facets)
		name := GroupName{Entity: f.Entity, Rule: f.Rule, Shadow: f.Shadow, Step: f.Step, Link: verdict.Link(f.From, f.To)}
		if by&request.ByReason != 0 {
			name.Reason = f.Reason.String()
		}
		if by&request.ByCause != 0 {
			name.Cause = f.Cause.String()
		}
		for _, b := range group.Buckets {
			name.Minute = startOf(b.Start)
			first, last := startOf(b.First), startOf(b.Last)
			if _, known := places[name]; !known {
				places[name], s.Groups = len(s.Groups), append(s.Groups, Group{GroupName: name, First: first})
			}
			g := &s.Groups[places[name]]
			g.count(f.Outcome, b.N)
			s.Total.count(f.Outcome, b.N)
			if first.Before(g.First) {
				g.First = first
			}
			if last.After(g.Last) {
				g.Last = last
			}
		}
	}
	slices.SortFunc(s.Groups, compareGroups)
	s.Groups, s.More = s.Groups[:min(limit, len(s.Groups))], len(s.Groups) > limit
	return s
}

func startOf(minute int64) time.Time {
	if minute == 0 {
		return time.Time{}
	}
	return time.UnixMilli(minute * request.Minute).UTC()
}

func (c *Counts) count(outcome verdict.Outcome, n uint64) {
	*[...]*uint64{&c.Satisfied, &c.Violated, &c.Inconclusive}[outcome] += n
}

func compareGroups(a, b Group) int {
	if order := cmp.Or(a.Minute.Compare(b.Minute), cmp.Compare(b.Violated+b.Inconclusive, a.Violated+a.Inconclusive), cmp.Compare(b.Satisfied, a.Satisfied)); order != 0 {
		return order
	}
	return slices.Compare([]string{a.Entity, a.Rule, a.Reason, a.Cause, a.Step, a.Link}, []string{b.Entity, b.Rule, b.Reason, b.Cause, b.Step, b.Link})
}
