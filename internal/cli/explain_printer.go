package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

// Without --all, an explanation shows this much.
const (
	shownEvents  = 40 // beyond this, only marked events and their neighbours
	shownPerList = 10 // findings of each outcome, awaited events, and stops of the route
)

// explanationPrinter writes an explanation for a person.
type explanationPrinter struct {
	out *Output
	*schema.Explanation
	all bool
}

// line prints one line, whatever its arguments hold.
func (p *explanationPrinter) line(format string, args ...any) {
	p.out.Printf("%s\n", Text(fmt.Sprintf(format, args...)))
}

func (p *explanationPrinter) heading(text string) { p.out.Printf("\n%s\n", text) }

func (p *explanationPrinter) print() error {
	summary := fmt.Sprintf("%s %s: %s, %s", p.Entity, p.Key, p.Status, plural(int(p.Taken), "event"))
	if p.RulesVersion != 0 {
		summary += fmt.Sprintf(", rules version %d", p.RulesVersion)
	}
	p.line("%s", summary)
	for _, gap := range p.Gaps {
		p.line("  ! %s", gap)
	}
	for _, hint := range p.Hints {
		p.line("  ? %s", hint)
	}
	p.printRoute()
	findings := p.shownFindings()
	p.heading("Events, in causal order")
	if err := p.printEvents(findings); err != nil {
		return err
	}
	if len(p.Awaited) > 0 {
		p.heading("Waiting for")
	}
	for i, a := range p.Awaited {
		if i == shownPerList && !p.all {
			p.line("  … and %d more", len(p.Awaited)-i)
			break
		}
		p.line("  %s", a.Text)
	}
	for _, f := range findings {
		p.printFinding(f)
	}
	if len(p.Findings) == 0 {
		p.heading("No rule has been triggered or violated.")
	} else if hidden := len(p.Findings) - len(findings); hidden > 0 {
		p.heading(fmt.Sprintf("… and %s, which --all shows.", plural(hidden, "more finding")))
	}
	return nil
}

func (p *explanationPrinter) printRoute() {
	if p.Host == "" && len(p.Route) == 0 {
		return
	}
	var stops []string
	for _, stop := range p.Route {
		stops = append(stops, fmt.Sprintf("%s (%d)", stop.Node, stop.Arrivals))
	}
	if extra := len(stops) - 2*shownPerList; extra > 1 && !p.all {
		stops = slices.Replace(stops, shownPerList, shownPerList+extra, fmt.Sprintf("… %d more …", extra))
	}
	p.heading("Route, with the arrivals at each node")
	p.line("  %s", cmp.Or(strings.Join(stops, " -> "), "unknown"))
	p.line("  %s, last at %s, stored on %s", plural(int(p.Hops), "hop"), cmp.Or(p.Host, "an unknown node"), strings.Join(p.Holders, " and "))
}

// shownFindings leaves out those that are satisfied if there are others, which would scroll off the screen.
func (p *explanationPrinter) shownFindings() (shown []*schema.Finding) {
	counts := map[string]int{}
	satisfied := verdict.Satisfied.String()
	troubled := slices.ContainsFunc(p.Findings, func(f schema.Finding) bool { return f.Outcome != satisfied })
	for i := range p.Findings {
		f := &p.Findings[i]
		counts[f.Outcome]++
		if p.all || counts[f.Outcome] <= shownPerList && (f.Outcome != satisfied || !troubled) {
			shown = append(shown, f)
		}
	}
	return shown
}

func (p *explanationPrinter) printEvents(findings []*schema.Finding) error {
	notes, marked := map[int][]string{}, map[int]bool{0: true, len(p.Events) - 1: true}
	for _, f := range findings {
		for _, m := range f.Marks {
			marked[m.Event] = true
			if note := fmt.Sprintf("%s of %s", m.Role, f.Rule); f.Outcome != verdict.Satisfied.String() && !slices.Contains(notes[m.Event], note) {
				notes[m.Event] = append(notes[m.Event], note)
			}
		}
	}
	table := p.out.Table("  #", "EVENT", "TYPE", "FOLLOWS", "NODE", "")
	skipped := 0
	for i, e := range p.Events {
		if !p.all && len(p.Events) > shownEvents && !marked[i-1] && !marked[i] && !marked[i+1] {
			skipped++
			continue
		}
		if skipped > 0 {
			table.Row("  …", fmt.Sprintf("%d more", skipped), "", "", "", "")
			skipped = 0
		}
		name, note := fmt.Sprintf("%s:%d", e.Source, e.Seq), notes[i]
		if e.Run > 1 {
			name = fmt.Sprintf("%s:%d..%d", e.Source, e.Seq-e.Run+1, e.Seq)
		}
		if e.State == schema.EventWaiting {
			note = append(note, "not ready")
		}
		if e.Conflict {
			note = append(note, "conflict")
		}
		if len(note) > 0 {
			note[0] = "<- " + note[0]
		}
		table.Row(fmt.Sprint("  ", i+1), name, cmp.Or(e.Type, "("+string(e.State)+")"),
			rowNumbers(e.Follows), cmp.Or(strings.Join(e.Nodes, ","), "-"), strings.Join(note, ", "))
	}
	return table.Flush()
}

func rowNumbers(places []int) string {
	var numbers []string
	for _, place := range places[:min(len(places), shownPerList)] {
		numbers = append(numbers, fmt.Sprint("#", place+1))
	}
	if extra := len(places) - len(numbers); extra > 0 {
		numbers = append(numbers, fmt.Sprintf("and %d more", extra))
	}
	return cmp.Or(strings.Join(numbers, " "), "-")
}

func (p *explanationPrinter) printFinding(f *schema.Finding) {
	title := strings.ToUpper(f.Outcome) + " " + f.Rule
	if f.Trigger.Seq != 0 {
		title += fmt.Sprintf(" at %s:%d", f.Trigger.Source, f.Trigger.Seq)
	}
	if f.Outcome == verdict.Inconclusive.String() {
		title += " (" + f.Reason + ")"
	}
	p.heading(Text(title))
	if f.Definition != "" {
		p.line("  rule     %s", f.Definition)
	}
	if f.Message != "" {
		p.line("  verdict  %s", f.Message)
	}
	if f.VerdictID != "" && f.Outcome != verdict.Satisfied.String() && p.Host != "" { // a file's can't be resolved
		p.line("  id       %s", f.VerdictID)
	}
	if f.Resolution != "" {
		p.line("  resolved %s", describeResolution(f.Resolution))
	}
	for _, cause := range f.Causes {
		p.line("  why      %s", cause.Text)
	}
}
