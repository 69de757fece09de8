package cli

import (
	"net/url"
	"strconv"
	"time"

	"rove.example/rove/internal/model/request"
)

// VerdictFilter holds the flags that pick verdicts.
type VerdictFilter struct {
	Outcome  string   `default:"satisfied,violated,inconclusive" help:"The outcomes to show."`
	Open     bool     `help:"That are neither satisfied nor resolved."`
	Resolved bool     `help:"That are resolved."`
	Since    string   `placeholder:"TIME" help:"From this time on: an age such as 90m or 2d, a local time such as 10:30 or \"2027-01-08 10:30\", or RFC 3339."`
	Until    string   `placeholder:"TIME" help:"Before this time."`
	Rule     string   `help:"Of this rule."`
	Entity   string   `help:"Of this entity."`
	Set      string   `placeholder:"NAME" help:"Of this rule set."`
	Label    []string `placeholder:"NAME=VALUE" sep:"none" help:"With this label. May be repeated."`
	Record   []string `placeholder:"NAME=VALUE" sep:"none" help:"With this recorded attribute. May be repeated."`
	Reason   string   `help:"With one of these reasons, such as overdue,unordered."`
	Cause    string   `help:"With one of these causes: absent, reversed, unlinked, unmet, doubt or none."`
	Step     string   `help:"Whose cause is about this step."`
	Service  string   `help:"That name this service."`
	Link     string   `help:"With this link, such as \"payments -> shipping\"."`
	Shadow   bool     `help:"Show the verdicts of rules with mode: shadow too."`
}

func (f *VerdictFilter) parse(now time.Time) (request.Filter, error) {
	dayAgo := now.AddDate(0, 0, -1)
	since, start := withZone(f.Since, dayAgo), dayAgo
	if from, err := request.ParseFilter(url.Values{"since": {since}}, now); err == nil && from.Since != 0 {
		start = time.UnixMilli(from.Since).In(now.Location())
	}
	until := withZone(f.Until, start)
	return request.ParseFilter(url.Values{
		"outcome": {f.Outcome}, "since": {since}, "until": {until}, "rule": {f.Rule}, "entity": {f.Entity},
		"set": {f.Set}, "label": f.Label, "record": f.Record, "reason": {f.Reason}, "cause": {f.Cause}, "step": {f.Step},
		"service": {f.Service}, "link": {f.Link}, "shadow": {strconv.FormatBool(f.Shadow)},
		"open": {strconv.FormatBool(f.Open)}, "resolved": {strconv.FormatBool(f.Resolved)},
	}, now)
}

// withZone turns a local time, as tables print it, into RFC 3339. A time of day is the first such after a moment.
// Any other text stays as it is.
func withZone(text string, after time.Time) string {
	for _, date := range []string{"", after.Format(time.DateOnly) + " ", after.AddDate(0, 0, 1).Format(time.DateOnly) + " "} {
		for _, layout := range []string{time.DateTime, minuteLayout, time.DateOnly} {
			if at, err := time.ParseInLocation(layout, date+text, after.Location()); err == nil && (date == "" || at.After(after)) {
				return at.Format(time.RFC3339Nano)
			}
		}
	}
	return text
}
