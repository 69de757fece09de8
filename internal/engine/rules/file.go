package rules

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"

	"rove.example/rove/internal/base/limits"
)

// ErrTooLarge refuses a file of over limits.RulesBytes.
var ErrTooLarge = fmt.Errorf("the rules are over the limit of %d bytes", limits.RulesBytes)

// Read returns the text of a rules file. It stops with ErrTooLarge once that is past the limit.
func Read(file io.Reader) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(file, limits.RulesBytes+1))
	if len(text) > limits.RulesBytes {
		return nil, ErrTooLarge
	}
	return text, err
}

// Parse compiles a new rules file. Its error is of type Errors.
func Parse(text []byte) (*Set, error) { return new(reader).read(text) }

// Load compiles a version of the rules that a cluster has stored. It takes every file that Parse has taken in any
// release, and reads it as that release did, since monitor states refer to its terms. Set.Lapses says what it let pass.
func Load(text []byte) (*Set, error) {
	return (&reader{allowance: allowance{stored: true}}).read(text)
}

func (r *reader) read(text []byte) (*Set, error) {
	set := &Set{byName: map[string]*Entity{}}
	for _, document := range r.documents(text) {
		r.entity(document, set)
	}
	if len(set.entities) == 0 && len(r.errors) == 0 {
		r.report(place{1, 1}, "the file has no entity", `start with "entity: NAME" and a list of rules`)
	}
	for _, e := range set.entities {
		if len(r.errors) == 0 {
			r.allowLinking(e)
		}
	}
	if len(r.errors) > 0 {
		slices.SortStableFunc(r.errors, func(a, b Error) int {
			return cmp.Or(cmp.Compare(a.Line, b.Line), cmp.Compare(a.Column, b.Column))
		})
		return nil, r.errors
	}
	for _, e := range set.entities {
		e.link()
	}
	set.Lapses = r.lapses
	return set, nil
}

// entity reads one document into set.
func (r *reader) entity(document ast.Node, set *Set) {
	r.anchors = map[string]ast.Node{}
	entries, ok := r.entries(document)
	if !ok {
		r.report(startOf(document), "a document must be a mapping", `start with "entity: NAME" and a list of rules`)
		return
	}
	fields := r.known(entries, "entity", "ends", "rules", "retain", "retain-idle")
	e := &Entity{}
	if f, ok := fields["entity"]; !ok {
		r.report(startOf(document), `missing field "entity"`, `add "entity: NAME", as in the events`)
	} else if e.Name, ok = r.text(f); ok && set.byName[e.Name] != nil {
		r.report(f.at, fmt.Sprintf("entity %q appears twice", e.Name), "put all its rules in one document")
	}
	set.add(e)

	if f, ok := fields["ends"]; ok {
		for _, item := range r.list(f, "write ends: [delivered, returned]") {
			typ, _ := r.text(field{"an item of ends", startOf(item), r.resolve(item)})
			e.Ends = append(e.Ends, typ)
		}
	}
	if f, ok := fields["retain"]; ok {
		e.Retain = r.duration(f)
	}
	if f, ok := fields["retain-idle"]; ok {
		e.RetainIdle = r.duration(f)
		if e.RetainIdle > 0 && e.RetainIdle < e.Retain {
			r.report(f.at, "retain-idle is shorter than retain", "a key that has not ended must be kept at least as long as one that has")
		}
	}
	f, ok := fields["rules"]
	if !ok {
		r.report(startOf(document), `missing field "rules"`, `add a list of rules, or "rules: []" for none`)
		return
	}
	lines := map[string]int{}
	for _, item := range r.list(f, `start each rule with "- name:"`) {
		if r.givenUp() {
			return
		}
		if rule := r.readRule(item, lines); rule != nil {
			e.Rules = append(e.Rules, rule)
		}
	}
}

// readRule reads one rule. lines says where each name so far was used.
func (r *reader) readRule(n ast.Node, lines map[string]int) *Rule {
	at := startOf(n)
	entries, ok := r.entries(n)
	if !ok {
		r.report(at, "a rule must be a mapping", `start each rule with "- name:"`)
		return nil
	}
	rule := &Rule{Line: at.line}
	if i := slices.IndexFunc(entries, func(f field) bool { return f.name == "name" }); i < 0 {
		r.report(at, `missing field "name"`, "verdicts carry their rule's name")
	} else {
		rule.Name = r.ruleName(entries[i], lines)
	}
	defer func() { r.rule = "" }()
	fields := r.known(entries, "name", "when", "require", "forbid", "expect", "never", "assert", "where", "within", "unordered", "labels")

	names := bindings{complete: true}
	if f, ok := fields["when"]; ok {
		rule.When = r.trigger(f, &names)
	}
	kinds := 0
	for kind := Require; kind <= Assert; kind++ {
		f, ok := fields[kind.String()]
		if !ok {
			continue
		}
		kinds++
		if kinds > 1 {
			r.report(f.at, fmt.Sprintf("the rule has both %s and %s", rule.Kind, kind), "make it two rules")
		}
		rule.Kind = kind
		if kind == Assert {
			rule.Assertion = r.assertion(f, names)
		} else {
			rule.Pattern = r.pattern(f, kind, &names)
		}
	}
	switch kinds {
	case 0:
		r.report(at, "the rule has nothing to check", "add one of require, forbid, expect, never and assert")
		names.complete = false
	case 1:
		r.checkCompanions(rule.Kind, fields, at)
	}
	if f, ok := fields["within"]; ok {
		rule.Within = r.duration(f)
	}
	if f, ok := fields["where"]; ok {
		rule.Where = r.where(f, names)
	}
	rule.Unordered = rule.Kind == Forbid || rule.Assertion != nil && len(rule.Assertion.Totals) > 0
	if f, ok := fields["unordered"]; ok {
		rule.Unordered = r.reportsUnordered(f) && rule.Unordered
	}
	if f, ok := fields["labels"]; ok {
		rule.Labels = r.labels(f)
	}
	return rule
}

func (r *reader) ruleName(f field, lines map[string]int) string {
	r.rule, _ = r.text(f)
	if r.rule == "*" {
		r.report(f.at, `a rule cannot be named "*"`, "that name is for verdicts about a whole monitor")
	} else if line, seen := lines[r.rule]; seen && r.rule != "" {
		r.report(f.at, "another rule has this name", fmt.Sprintf("it is on line %d; names are unique within an entity", line))
	} else {
		lines[r.rule] = f.at.line
	}
	return r.rule
}

// checkCompanions checks that the other fields appear just where the kind needs or allows them.
func (r *reader) checkCompanions(kind Kind, fields map[string]field, at place) {
	switch f, ok := fields["when"]; {
	case ok && kind == Never:
		r.report(f.at, "never takes no when", "to rule a pattern out before a trigger, use forbid")
	case !ok && kind != Never:
		r.report(at, kind.String()+` needs a "when"`, "name the event that triggers the check")
	}
	switch f, ok := fields["within"]; {
	case ok && kind != Expect:
		r.report(f.at, "within goes only with expect", "other rules look at the recorded order, not at time")
	case !ok && kind == Expect:
		r.report(at, `expect needs a "within"`, "add, for example, within: 10m")
	}
	if f, ok := fields["unordered"]; ok && kind != Forbid && kind != Assert {
		r.report(f.at, "unordered goes only with forbid and assert", "other rules cannot pass because a link is missing")
	}
}

// bindings are the names that a rule's terms bind.
type bindings struct {
	names []string
	// complete is false if a syntax error may have hidden some.
	complete bool
}

func (b *bindings) add(p *patternParser, t *Term) {
	if slices.Contains(b.names, t.Name) {
		p.report(p.offsets[t], fmt.Sprintf("the name %q is bound twice", t.Name), "give each term its own name")
	} else if t.Name != "" {
		b.names = append(b.names, t.Name)
	}
	b.complete = b.complete && !p.stopped
}

// noNames is for a guard that reads only its own event.
var noNames = bindings{complete: true}

// compile compiles an expression that may read the names, besides those of s.
func (b *bindings) compile(text string, s scope) ([]*Condition, []mistake) {
	s.names = slices.Concat(s.names, b.names)
	conditions, mistakes := s.allowance.loading.compile(text, s)
	if !b.complete {
		mistakes = slices.DeleteFunc(mistakes, isUnknownName)
	}
	return conditions, mistakes
}

func (r *reader) trigger(f field, names *bindings) *Term {
	text, ok := r.text(f)
	if !ok {
		names.complete = false
		return nil
	}
	p := newPatternParser(text, &r.allowance)
	t := p.term()
	if p.rest() != "" {
		p.stop("the end of the term", "when takes one term; for several types, write (a | b); "+quoteHint)
	}
	names.add(p, t)
	p.compileGuard(t, noNames)
	r.reportInside(f, p.mistakes)
	return t
}

func (r *reader) pattern(f field, kind Kind, names *bindings) Pattern {
	text, ok := r.text(f)
	if !ok {
		names.complete = false
		return Pattern{}
	}
	p := newPatternParser(text, &r.allowance)
	pattern := p.pattern()
	steps := slices.Concat(pattern.Chains...)
	for _, s := range steps {
		names.add(p, s.Term)
	}
	for _, s := range steps {
		p.compileGuard(s.Term, noNames)
		p.compileGuard(s.Not, *names)
	}
	if kind == Expect && (len(steps) > 1 || steps[0].Not != nil) {
		p.report(0, "expect takes one term", "for several types, write (a | b); for several steps, write several rules")
	}
	for _, c := range pattern.Chains {
		if not := c[len(c)-1].Not; not != nil && kind == Never {
			p.report(p.offsets[not], `a chain of never cannot end with "not"`, `a last "not" reaches up to a trigger: use when and forbid`)
		}
	}
	r.reportInside(f, p.mistakes)
	return pattern
}

func (r *reader) where(f field, names bindings) *Where {
	text, ok := r.text(f)
	if !ok {
		return nil
	}
	conditions, mistakes := names.compile(text, scope{allowance: &r.allowance, projections: true})
	r.reportInside(f, mistakes)
	return &Where{Source: text, conditions: conditions}
}

func (r *reader) assertion(f field, names bindings) *Assertion {
	text, ok := r.text(f)
	if !ok {
		return nil
	}
	if slices.Contains(names.names, ownName) {
		r.report(f.at, `the trigger of assert cannot be named "attrs"`, "in a total, that name is each event's own")
	}
	a := &Assertion{Source: strings.TrimSpace(text)}
	var mistakes []mistake
	a.conditions, mistakes = names.compile(text, scope{allowance: &r.allowance, bounded: true, assertion: a})
	r.reportInside(f, mistakes)
	return a
}

func (r *reader) reportsUnordered(f field) bool {
	text, ok := r.text(f)
	if ok && text != "ignore" && text != "report" {
		r.report(startOf(f.value), fmt.Sprintf("unordered must be ignore or report, not %.40q", text), "report is the default")
	}
	return text != "ignore"
}

func (r *reader) duration(f field) time.Duration {
	text, ok := r.text(f)
	d, err := time.ParseDuration(text)
	if ok && (err != nil || d <= 0) {
		r.report(startOf(f.value), fmt.Sprintf("%s must be a positive duration, not %.40q", f.name, text), "write, for example, 500ms, 30s, 10m or 72h")
	}
	return d
}
