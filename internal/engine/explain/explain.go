// Package explain says why a key's verdicts are what they are.
//
// Verdicts always come from a monitor. This package only lays the key's raw events out as a
// graph, and looks in it for what kept a rule from matching.
package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// Arrival is an event, or a notice of its drop, with where and when it came in if that is known.
type Arrival struct {
	event.Event
	Node string
	At   time.Time
}

// Input is all that is known of one key.
type Input struct {
	// Rules are those that the monitor runs under. Without them, verdicts get no causes.
	Rules *rules.Entity
	// Former is set if it may have had others, and has those by version.
	Former  map[uint64]*rules.Entity
	Monitor schema.Monitor
	Reach   monitor.Reach // as of Monitor
	// Arrivals were read after Monitor. They are in the order of arrival, repeats included.
	Arrivals []Arrival
	// Unread names the nodes whose trace logs could not be read, or not to the end.
	Unread []string
	// Missed says that the arrivals are from an archive that may have missed some.
	Missed bool
	// Shadow asks for the findings of rules on trial too.
	Shadow bool
}

// Explain builds the explanation of one key.
func Explain(in *Input) schema.Explanation {
	g, m := newGraph(in), &in.Monitor
	x := schema.Explanation{
		Entity: m.Entity, Key: m.Key, Status: m.Status, RulesVersion: m.RulesVersion,
		Host: m.Host, Holders: m.Holders, Hops: m.Hops, Taken: m.Events,
		Route: route(in.Arrivals), Gaps: gaps(in, g), Awaited: awaited(in, g), Hints: misspellings(in.Rules, g),
	}
	x.Findings = newInquiry(g, len(x.Gaps) == 0).findings(in)
	if g.show(&x); len(x.Events) < len(g.order) {
		x.Gaps = append(x.Gaps, fmt.Sprintf("Of the %d events that were searched, %d are shown: the latest, and those of the most urgent findings.", len(g.order), len(x.Events)))
	}
	if m.VerdictsTruncated {
		x.Gaps = append(x.Gaps, "The key has too many verdicts: only the newest are shown.")
	}
	return x
}

func route(arrivals []Arrival) []schema.Stop {
	stops := []schema.Stop{}
	for i := range arrivals {
		switch node, last := arrivals[i].Node, len(stops)-1; {
		case node == "" || arrivals[i].Type == event.AnswerType:
		case last >= 0 && stops[last].Node == node:
			stops[last].Arrivals++
		default:
			stops = append(stops, schema.Stop{Node: node, Arrivals: 1})
		}
	}
	return stops
}

// gaps lists every reason not to say that an event never happened.
func gaps(in *Input, g *graph) []string {
	list := []string{}
	add := func(applies bool, format string, args ...any) {
		if applies {
			list = append(list, fmt.Sprintf(format, args...))
		}
	}
	has := func(state schema.EventState) bool {
		return slices.ContainsFunc(g.order, func(v *vertex) bool { return v.State == state })
	}
	add(len(in.Unread) > 0, "The trace logs of %s could not be read, or not to the end.", some(in.Unread))
	add(in.Missed, "The archive has a gap, in which the key may have had other events.")
	if g.unseen > 0 {
		why := "have expired from the trace logs, or were lost with one"
		if len(in.Unread) > 0 {
			why = "are unreachable or have expired"
		}
		add(true, "Of the %d events that the monitor took in, %d %s.", in.Monitor.Events, g.unseen, why)
	}
	add(has(schema.EventMissing), "Some events that others follow have not arrived.")
	add(has(schema.EventDropped), "Some events were dropped by their senders.")
	add(slices.ContainsFunc(g.order, func(v *vertex) bool { return v.Conflict }),
		"Some events arrived again with other content. The earliest is shown.")
	for _, v := range in.Monitor.Verdicts {
		forgot := v.Reason == verdict.StateLost || v.Reason == verdict.Limit || v.Reason == verdict.Dropped && !has(schema.EventDropped)
		add(v.Rule == verdict.Monitor && forgot, "The monitor may have missed events: %s.", v.Message)
		// A key has one such verdict. In a file, no state can be lost behind it.
		add(v.Rule == verdict.Monitor && in.Monitor.Host != "" && len(list) == 0, "The monitor is marked, so it would not show a later loss: %s.", v.Message)
	}
	return list
}

// maxHints bounds the hints for one key.
const maxHints = 5

// misspellings points out types that no rule names, and that are almost one that a rule names and the key lacks.
func misspellings(entity *rules.Entity, g *graph) (hints []string) {
	if entity == nil {
		return nil
	}
	present, named := map[string]bool{}, map[string]bool{}
	for _, v := range g.order {
		present[v.Type] = true
	}
	var lacking []string
	for _, t := range entity.NamedTypes() {
		named[t.Name] = true
		if !present[t.Name] {
			lacking = append(lacking, t.Name)
		}
	}
	for _, v := range g.order {
		if !present[v.Type] || named[v.Type] || len(hints) == maxHints {
			continue
		}
		present[v.Type] = false // one hint for each type
		if i := slices.IndexFunc(lacking, func(name string) bool { return rules.OneSlipApart(v.Type, name) }); i >= 0 {
			hints = append(hints, fmt.Sprintf("The rules name %s, and the key has %v: is it a typing error?", clip(lacking[i], maxName), v))
		}
	}
	return hints
}

func awaited(in *Input, g *graph) []schema.Awaited {
	lastNode := map[string]string{}
	for i := range in.Arrivals {
		lastNode[process(in.Arrivals[i].Source)] = in.Arrivals[i].Node
	}
	follower := map[*vertex]*vertex{}
	for _, v := range slices.Backward(g.order) {
		for _, before := range v.direct {
			follower[before] = v
		}
	}
	list := []schema.Awaited{}
	for _, v := range g.order {
		if v.State != schema.EventMissing {
			continue
		}
		a := schema.Awaited{Event: v.index, LastNode: lastNode[process(v.Source)], Text: v.String() + " has not arrived"}
		if next := follower[v]; next != nil {
			a.Text += fmt.Sprintf(", and %v follows it", next)
		}
		if a.LastNode != "" {
			a.Text += fmt.Sprintf(". %s last sent this key's events to %s", process(v.Source), a.LastNode)
		} else if in.Monitor.Host != "" {
			a.Text += fmt.Sprintf(". No trace log that was read has an event of this key from %s, so its node is not known", v.Source)
		}
		a.Text += "."
		list = append(list, a)
	}
	return list
}

// some lists the first few of many names.
func some(names []string) string {
	const most = 5
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}

// clip cuts a text to about limit bytes.
func clip(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit], "") + "…"
}

// byUrgency puts the worst news first.
func byUrgency(a, b schema.Finding) int {
	order := []string{verdict.Violated.String(), verdict.Inconclusive.String(), schema.Pending, verdict.Satisfied.String()}
	return cmp.Compare(slices.Index(order, a.Outcome), slices.Index(order, b.Outcome))
}
