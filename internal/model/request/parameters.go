package request

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/model/verdict"
)

// FilterParameters are those that ParseFilter reads, but for "reopened", which only a search takes, and RepeatedParameters those of them that may be given several times.
var (
	FilterParameters   = []string{"cause", "entity", "label", "link", "open", "outcome", "reason", "record", "resolved", "rule", "service", "set", "shadow", "since", "step", "until"}
	RepeatedParameters = []string{"cause", "label", "outcome", "reason", "record"}
)

// maxFilterBytes bounds what goes to every shard.
const maxFilterBytes = 4 << 10

// ParseFilter reads a filter from the parameters of a call.
func ParseFilter(query url.Values, now time.Time) (f Filter, err error) {
	f = Filter{
		Entity: query.Get("entity"), Rule: query.Get("rule"), Set: query.Get("set"),
		Step: query.Get("step"), Link: query.Get("link"), Service: verdict.ServiceNamed(query.Get("service")),
	}
	p := parameters{Values: query}
	f.Outcomes = cmp.Or(verdict.Outcomes(bitsIn(&p, "outcome", verdict.ParseOutcome)), verdict.AllOutcomes)
	f.Reasons, f.Causes = bitsIn(&p, "reason", verdict.ParseReason), bitsIn(&p, "cause", verdict.ParseCause)
	f.Labels, f.Record = p.pairs("label"), p.pairs("record")
	f.Since, f.Until = p.time("since", now), p.time("until", now)
	f.Reopened = p.time("reopened", now)
	f.Shadow, f.Open, f.Resolved = p.flag("shadow"), p.flag("open"), p.flag("resolved")
	if f.Open || f.Resolved {
		if f.Outcomes &^= 1 << verdict.Satisfied; f.Outcomes == 0 || f.Open == f.Resolved {
			return f, errors.New("no verdict is two of open, resolved and satisfied")
		}
	}
	if f.Until != 0 && f.Until <= f.Since {
		p.fail("until", errors.New("it must be later than since"))
	}
	return f, p.err
}

// CheckSize refuses a filter that is too large to go to every shard.
func (f *Filter) CheckSize() error {
	if len(f.Entity)+len(f.Rule)+len(f.Set)+len(f.Step)+len(f.Link)+len(f.Service)+len(f.Labels)+len(f.Record) > maxFilterBytes {
		return fmt.Errorf("the names in a filter may have %d bytes together", maxFilterBytes)
	}
	return nil
}

// Parameters undoes ParseFilter.
func (f *Filter) Parameters() url.Values {
	query := url.Values{}
	for name, value := range map[string]string{
		"entity": f.Entity, "rule": f.Rule, "set": f.Set, "step": f.Step, "link": f.Link, "service": f.Service, "outcome": f.Outcomes.String(),
		"reason": joinBits(f.Reasons, func(i int) string { return verdict.Reason(i).String() }),
		"cause":  joinBits(f.Causes, func(i int) string { return verdict.Cause(i).String() }),
	} {
		if value != "" {
			query.Set(name, value)
		}
	}
	for name, at := range map[string]int64{"since": f.Since, "until": f.Until, "reopened": f.Reopened} {
		if at != 0 {
			query.Set(name, time.UnixMilli(at).UTC().Format(time.RFC3339Nano))
		}
	}
	for name, pairs := range map[string]map[string]string{"label": f.Labels.Map(), "record": f.Record.Map()} {
		for _, key := range slices.Sorted(maps.Keys(pairs)) {
			query.Add(name, key+"="+pairs[key])
		}
	}
	for name, set := range map[string]bool{"shadow": f.Shadow, "open": f.Open, "resolved": f.Resolved} {
		if set {
			query.Set(name, "true")
		}
	}
	return query
}

// parameters keeps the first error.
type parameters struct {
	url.Values
	err error
}

func (p *parameters) fail(name string, err error) {
	if p.err == nil && err != nil {
		p.err = fmt.Errorf("%s: %w", name, err)
	}
}

func (p *parameters) flag(name string) bool {
	set, err := strconv.ParseBool(cmp.Or(p.Get(name), "false"))
	if err != nil && p.err == nil {
		p.err = fmt.Errorf("%s must be true or false, not %.40q", name, p.Get(name))
	}
	return set
}

func splitList(list string) []string {
	if list == "" {
		return nil
	}
	return strings.Split(strings.ReplaceAll(list, " ", ""), ",")
}

func joinBits(set uint64, name func(int) string) string {
	var names []string
	for ; set != 0; set &= set - 1 {
		names = append(names, name(bits.TrailingZeros64(set)))
	}
	return strings.Join(names, ",")
}

func bitsIn[T ~uint8](p *parameters, name string, parse func(string) (T, error)) (set uint64) {
	for _, list := range p.Values[name] {
		for _, text := range splitList(list) {
			member, err := parse(text)
			p.fail(name, err)
			set |= 1 << member
		}
	}
	return set
}

func (p *parameters) pairs(name string) verdict.Labels {
	pairs := map[string]string{}
	for _, pair := range p.Values[name] {
		key, value, ok := strings.Cut(pair, "=")
		if !ok || key == "" {
			p.fail(name, fmt.Errorf("write NAME=VALUE, not %.40q", pair))
		} else if _, twice := pairs[key]; twice {
			p.fail(name, fmt.Errorf("%.40q is given twice, and a verdict must have all", key))
		}
		pairs[key] = value
	}
	return verdict.LabelsOf(pairs)
}

func (p *parameters) time(name string, now time.Time) (unixMilli int64) {
	text := p.Get(name)
	if text == "" {
		return 0
	}
	at, err := time.Parse(time.RFC3339, text)
	if ago, ok := parseAge(text); ok {
		at, err = now.Add(-ago), nil
	}
	if err != nil {
		p.fail(name, fmt.Errorf("write a time such as 2027-01-08T10:30:00Z, or an age such as 90m or 2d, not %.40q", text))
		return 0
	}
	return max(1, at.Add(time.Millisecond-1).UnixMilli())
}

func parseAge(text string) (age time.Duration, ok bool) {
	if count, inDays := strings.CutSuffix(text, "d"); inDays {
		days, err := strconv.ParseUint(count, 10, 16)
		return time.Duration(days) * 24 * time.Hour, err == nil
	}
	age, err := time.ParseDuration(text)
	return age, err == nil && age >= 0
}
