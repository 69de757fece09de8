package query

import (
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// Survey counts the verdicts of a filter's entity, rule and outcomes that were ever published, and lists up to limit of the newest.
func (c *Calls) Survey(filter request.Filter, limit int, done func(request.Survey)) {
	var counted *request.Survey
	var found *request.Found
	join := func() {
		if counted != nil && found != nil {
			counted.Newest, counted.Missing = found.Verdicts, max(counted.Missing, found.Missing)
			counted.More = found.Last.Index != 0
			done(*counted)
		}
	}
	c.count(&peerproto.Survey{Topic: peerproto.OfCounts, Filter: filter}, surveyTimeout, func(s request.Survey) { counted = &s; join() })
	if limit == 0 {
		found = &request.Found{}
	} else {
		c.Search(filter, request.Rank{}, limit, func(f request.Found) { found = &f; join() })
	}
}

// Census counts the unfinished monitors by the version of their rules.
func (c *Calls) Census(done func(request.Survey)) { c.Usage(0, done) }

// Usage counts all monitors by the version of their rules. Homes of earlier releases name no entity. Unless shards are missing,
// no other version before newest will have a monitor again.
func (c *Calls) Usage(newest uint64, done func(request.Survey)) {
	c.count(&peerproto.Survey{Topic: peerproto.OfMonitors, Newest: newest}, giveUpAfter, done)
}

func (c *Calls) count(question *peerproto.Survey, timeout time.Duration, done func(request.Survey)) {
	sum := request.Survey{
		Times: map[request.RuleOutcome]time.Time{}, Counts: map[request.RuleOutcome]uint64{}, Monitors: map[request.EntityVersion]uint64{},
	}
	c.beginSurvey(question, timeout, &survey{
		take: func(m *peerproto.Surveyed) { c.addCounts(&sum, m) },
		done: func(missing int) {
			sum.Missing = missing
			done(sum)
		},
	})
}

func (c *Calls) addCounts(sum *request.Survey, m *peerproto.Surveyed) {
	for _, count := range m.Counts {
		sum.Counts[count.RuleOutcome] += count.N
		if at := c.env.Wall().Add(min(0, count.Newest-c.env.Now)); count.Newest != 0 && at.After(sum.Times[count.RuleOutcome]) {
			sum.Times[count.RuleOutcome] = at
		}
	}
	for _, count := range m.Monitors {
		sum.Monitors[count.EntityVersion] += count.N
	}
	for _, f := range m.Filters {
		f.Left = max(0, c.env.View.DropTimeLeft(f.Period, f.Wait, c.env.Now))
		sum.Filters = addFilter(sum.Filters, f)
	}
}
