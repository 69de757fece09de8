package rules

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/rulebook"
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
	if rulebook.IsEncoded(text) {
		return new(Loader).Load(text)
	}
	return (&reader{allowance: allowance{stored: true}}).read(text)
}

func (r *reader) read(text []byte) (*Set, error) {
	set := &Set{byName: map[string]*Entity{}, putAs: map[string]uint64{rulebook.Default: 0}}
	for _, document := range r.documents(text) {
		r.entity(document, set)
	}
	if len(set.entities)+len(r.errors)+len(r.lapses) == 0 {
		r.report(place{1, 1}, "the file has no entity", `start with "entity: NAME" and a list of rules`)
	}
	set.inheritFields(r.among)
	for _, e := range set.entities {
		if len(r.errors) == 0 {
			r.allowLinking(e)
		}
	}
	if len(r.errors) > 0 {
		return nil, r.errors.sorted()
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
	fields := r.known(entries, "entity", "starts", "ends", "rules", "retain", "retain-idle", "settle", "labels", "annotations")
	e := &Entity{Sets: []string{cmp.Or(r.set, rulebook.Default)}}
	if f, ok := fields["entity"]; !ok {
		r.report(startOf(document), `missing field "entity"`, `add "entity: NAME", as in the events`)
	} else if e.Name, ok = r.text(f); ok && set.byName[e.Name] != nil {
		r.report(f.at, fmt.Sprintf("entity %q appears twice", e.Name), "put all its rules in one document")
	} else if builtIn(e.Name) != nil {
		r.refuseNew(Error{
			Line: f.at.line, Column: f.at.column,
			Message: fmt.Sprintf("entity %q is built in, and takes no rules", e.Name), Hint: "delete this document; its keys get their verdicts with no rule",
		})
		return
	}
	set.add(e)

	r.settings(e, fields)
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
			rule.Set, e.Rules = e.Sets[0], append(e.Rules, rule)
		}
	}
}

// settings reads the fields that only one rule set can give an entity.
func (r *reader) settings(e *Entity, fields map[string]field) {
	for name, f := range fields {
		if name != "entity" && name != "rules" && (e.Owner == "" || cmp.Or(f.at.line-e.settingsAt.line, f.at.column-e.settingsAt.column) < 0) {
			e.Owner, e.settingsAt = e.Sets[0], f.at
		}
	}
	if f, ok := fields["ends"]; ok {
		e.Ends = r.types(f, "write ends: [delivered, returned]")
	}
	if f, ok := fields["starts"]; ok {
		e.Starts = r.types(f, "write starts: [opened, imported]")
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
	if f, ok := fields["settle"]; ok {
		e.Settle = r.settle(f)
	}
	e.Labels, e.Annotations = r.labelsAndAnnotations(fields)
}

func (r *reader) settle(f field) time.Duration {
	text, ok := r.text(f)
	d := parseDuration(text)
	switch {
	case text == "never":
		return NeverSettle
	case ok && d <= 0:
		r.report(startOf(f.value), fmt.Sprintf("settle must be a positive duration or never, not %.40q", text), "write, for example, 5s or 2m")
	}
	return d
}

func (r *reader) types(f field, hint string) (types []string) {
	for _, item := range r.list(f, hint) {
		typ, _ := r.text(field{"an item of " + f.name, startOf(item), r.resolve(item)})
		types = append(types, typ)
	}
	return types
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
	fields := r.known(entries, "name", "when", "given", "require", "forbid", "expect", "never", "assert", "until",
		"where", "within", "order", "window", "since", "unordered", "unlinked", "mode", "labels", "annotations", "record")

	names := bindings{complete: true}
	if f, ok := fields["when"]; ok {
		rule.When = r.loneTerm(f, &names)
	}
	trigger := names
	if f, ok := fields["given"]; ok {
		given := r.given(f, rule, trigger)
		names.given, names.complete = given.names[len(trigger.names):], given.complete
	}
	kinds := 0
	for kind := Require; kind <= Until; kind++ {
		f, ok := fields[kind.String()]
		if !ok {
			continue
		}
		kinds++
		if kinds > 1 {
			r.report(f.at, fmt.Sprintf("the rule has both %s and %s", rule.Kind, kind), "make it two rules")
		}
		rule.Kind = kind
		if kind == Assert || kind == Until {
			rule.Assertion = r.assertion(f, kind, names)
		} else {
			rule.Pattern = r.pattern(f, kind, &names)
		}
	}
	switch kinds {
	case 0:
		r.report(at, "the rule has nothing to check", "add one of require, forbid, expect, never, assert and until")
		names.complete = false
	case 1:
		r.checkCompanions(rule.Kind, fields, at)
	}
	if f, ok := fields["within"]; ok {
		r.within(f, rule, trigger)
	}
	if f, ok := fields["record"]; ok {
		r.record(f, rule, trigger)
	}
	if f, ok := fields["where"]; ok && rule.Given != nil {
		r.shareWhere(f, rule, names)
	} else if ok {
		rule.Where = r.where(f, names, false)
	}
	r.options(rule, fields)
	return rule
}

// options reads the fields that bind and read no names.
func (r *reader) options(rule *Rule, fields map[string]field) {
	if f, ok := fields["order"]; ok {
		rule.AnyOrder = r.chooses(f, "any", "after")
	}
	if f, ok := fields["window"]; ok {
		rule.Window = r.window(f)
	}
	if f, ok := fields["since"]; ok {
		rule.Since = r.marker(f)
	}
	if f, ok := fields["unlinked"]; ok {
		if wait, ok := r.mapping(f, "write unlinked: {wait: 5s}", []string{"wait"})["wait"]; ok {
			rule.Unlinked, rule.Within = true, r.duration(wait)
		}
	}
	rule.Unordered = rule.mayBeUnordered()
	if f, ok := fields["unordered"]; ok {
		rule.Unordered = !r.chooses(f, "ignore", "report") && rule.Unordered
	}
	if f, ok := fields["mode"]; ok {
		rule.Shadow = r.chooses(f, "shadow", "live")
	}
	rule.Labels, rule.Annotations = r.labelsAndAnnotations(fields)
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
	case ok && !kind.looksAhead():
		r.report(f.at, "within goes only with expect and until", "other rules look at the recorded order, not at time")
	case !ok && kind.looksAhead():
		r.report(at, kind.String()+` needs a "within"`, "add, for example, within: 10m")
	}
	if f, ok := fields["unordered"]; ok && kind != Forbid && kind != Assert {
		r.report(f.at, "unordered goes only with forbid and assert", "other rules cannot pass because a link is missing")
	}
	if f, ok := fields["unlinked"]; ok && kind != Require {
		r.report(f.at, "unlinked goes only with require", `forbid and assert report unlinked events by themselves, and expect takes "order: any"`)
	}
	if f, ok := fields["order"]; ok && kind != Expect {
		r.report(f.at, "order goes only with expect", `for require, see "unlinked"`)
	}
	f, given := fields["given"]
	if given && kind == Never {
		r.report(f.at, "never takes no given", "given looks at a trigger's past: put its terms in the pattern")
	}
	for _, name := range []string{"window", "since"} {
		if f, ok := fields[name]; ok && (kind == Never || kind.looksAhead() && !given) {
			r.report(f.at, name+" goes only with require, forbid, assert and given", "it narrows what a rule sees of its trigger's past")
		}
	}
}

// bindings are the names that a rule's terms bind.
type bindings struct {
	names []string
	// given are those of the rule's Given, which only "where" can read.
	given []string
	// complete is false if a syntax error may have hidden some.
	complete bool
}

func (b *bindings) add(p *patternParser, t *Term) {
	if slices.Contains(b.names, t.Name) || slices.Contains(b.given, t.Name) {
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
	for i, m := range mistakes {
		if slices.ContainsFunc(b.given, func(name string) bool { return m.message == unknownName+strconv.Quote(name) }) {
			mistakes[i].hint = "given only chooses triggers, so only where can read its names"
		}
	}
	return conditions, mistakes
}

func (r *reader) loneTerm(f field, names *bindings) *Term {
	text, ok := r.text(f)
	if !ok {
		names.complete = false
		return nil
	}
	p := newPatternParser(text, &r.allowance)
	t := p.term()
	if p.rest() != "" {
		p.stop("the end of the term", f.name+" takes one term; for several types, write (a | b); "+quoteHint)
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

func (r *reader) where(f field, names bindings, spelled bool) *Where {
	text, ok := r.text(f)
	if !ok {
		return nil
	}
	conditions, mistakes := names.compile(text, scope{allowance: &r.allowance, projections: true, spelled: spelled})
	r.reportInside(f, mistakes)
	return &Where{Source: text, conditions: conditions}
}

// value compiles an expression that need not be a condition. It may read "attrs" and the names.
func (r *reader) value(f field, names bindings) (source string, c *Condition) {
	text, ok := r.text(f)
	if !ok {
		return "", nil
	}
	conditions, mistakes := names.compile(text, scope{allowance: &r.allowance, names: []string{ownName}, whole: true})
	if r.reportInside(f, mistakes); len(conditions) == 0 {
		return "", nil
	}
	return strings.TrimSpace(text), conditions[0]
}

func (r *reader) assertion(f field, kind Kind, names bindings) *Assertion {
	text, ok := r.text(f)
	if !ok {
		return nil
	}
	if slices.Contains(names.names, ownName) {
		r.report(f.at, "the trigger of "+kind.String()+` cannot be named "attrs"`, "in a total, that name is each event's own")
	}
	a := &Assertion{Source: strings.TrimSpace(text)}
	var mistakes []mistake
	a.conditions, mistakes = names.compile(text, scope{allowance: &r.allowance, bounded: true, assertion: a, awaited: kind == Until})
	r.reportInside(f, mistakes)
	switch {
	case kind != Until || len(mistakes) > 0:
	case len(a.Totals) == 0:
		r.report(startOf(f.value), "until needs a total", `write, for example, count("shipped") >= p.boxes; to wait for one event, use expect`)
	case a.drift != up:
		r.report(startOf(f.value), "more events could make until false again",
			`write a bound that stays passed, with >= in place of ==; keep a sum from falling, as in sum("paid", attrs.n > 0 ? attrs.n : 0) >= o.n`)
	}
	return a
}

// chooses reads a field that has one of two values, and reports whether it is not the usual one.
func (r *reader) chooses(f field, other, usual string) bool {
	text, ok := r.text(f)
	if ok && text != other && text != usual {
		r.report(startOf(f.value), fmt.Sprintf("%s must be %s or %s, not %.40q", f.name, other, usual, text), usual+" is the default")
	}
	return text == other
}
