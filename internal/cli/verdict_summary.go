package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

const (
	minuteLayout = "2006-01-02 15:04"
	longestBar   = 24
)

func printSummary(out *Output, s *schema.Summary, by request.Grouping) (err error) {
	if out.Terminal {
		err = printGroups(out, s.Groups, by)
	}
	for i := 0; i < len(s.Groups) && !out.Terminal && err == nil; i++ {
		err = out.JSON(&s.Groups[i])
	}
	if err == nil && s.ShardsMissing > 0 {
		err = fmt.Errorf("the counts are partial: %d shards did not answer", s.ShardsMissing)
	}
	if err == nil && s.More {
		err = fmt.Errorf("the counts are partial: these are only the first %d groups, so narrow the filter or group by less", len(s.Groups))
	}
	return err
}

// groupColumns are those of a summary that is grouped in some way.
var groupColumns = []struct {
	by      request.Grouping
	heading string
	cell    func(*schema.Group) string
}{
	{request.ByMinute, "MINUTE", func(g *schema.Group) string { return localMinute(g.Minute) }},
	{request.ByRule, "ENTITY", func(g *schema.Group) string { return g.Entity }},
	{request.ByRule, "RULE", func(g *schema.Group) string {
		if g.Shadow {
			return g.Rule + " (shadow)"
		}
		return g.Rule
	}},
	{request.ByReason, "REASON", func(g *schema.Group) string { return g.Reason }},
	{request.ByCause, "CAUSE", func(g *schema.Group) string {
		return strings.Replace(g.Cause, "absent", "absent or unlinked", 1) // a verdict's own past can't tell
	}},
	{request.ByCause, "STEP", func(g *schema.Group) string { return g.Step }},
	{request.ByLink, "LINK", func(g *schema.Group) string { return g.Link }},
}

// printGroups ends each row with a bar for its verdicts that are not satisfied.
func printGroups(out *Output, groups []schema.Group, by request.Grouping) error {
	if len(groups) == 0 {
		out.Notef("No verdict matches.")
		return nil
	}
	most := uint64(1)
	for i := range groups {
		most = max(most, groups[i].Violated+groups[i].Inconclusive)
	}
	table := out.Table()
	for i := range groups {
		g := &groups[i]
		var headings, cells []any
		for _, column := range groupColumns {
			if by&column.by != 0 {
				headings, cells = append(headings, column.heading), append(cells, cmp.Or(column.cell(g), "-"))
			}
		}
		headings, cells = append(headings, "VIOLATED", "INCONCLUSIVE", "SATISFIED"), append(cells, g.Violated, g.Inconclusive, g.Satisfied)
		if by&request.ByMinute == 0 {
			headings, cells = append(headings, "FIRST", "LAST"), append(cells, localMinute(g.First), localMinute(g.Last))
		}
		if i == 0 {
			table.Row(append(headings, "")...)
		}
		table.Row(append(cells, strings.Repeat("#", int(((g.Violated+g.Inconclusive)*longestBar+most-1)/most)))...)
	}
	return table.Flush()
}

func localMinute(at time.Time) string {
	if at.IsZero() {
		return "-"
	}
	return at.Local().Format(minuteLayout)
}
