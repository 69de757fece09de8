package oracle

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/goccy/go-yaml"
)

// Rules is a compiled rules file. It is safe for concurrent use.
type Rules struct {
	entities  map[string][]*rule
	starts    map[string][]string
	settle    map[string]string
	inCluster bool
}

type kind int

const (
	require kind = iota
	forbid
	expect
	never
	assert
	until
)

type rule struct {
	name    string
	shadow  bool
	kind    kind
	when    *term // nil for never
	pattern *pattern
	where   *expression // or nil

	assertion *expression
	given     *rule // or nil
	// within is the most that a trigger may state, if the rule has stated.
	within             time.Duration
	stated             *expression
	inTime             InTime // or nil
	anyOrder, unlinked bool
	// unordered says that the rule reports events that are concurrent with a trigger.
	unordered bool
	scope     scope
}

type ruleText struct {
	Name, When, Require, Forbid, Expect, Never, Assert, Where, Unordered string

	Given, Until, Order, Since, Mode string
	Window                           windowText
	Within, Unlinked                 any
}

// Compile reads a rules file. It refuses what it cannot give a meaning to, but
// is no validator: it takes some files that the rules package refuses.
func Compile(rulesYAML []byte) (*Rules, error) {
	rules := &Rules{entities: map[string][]*rule{}, starts: map[string][]string{}, settle: map[string]string{}}
	decoder := yaml.NewDecoder(bytes.NewReader(bytes.TrimPrefix(rulesYAML, []byte("\uFEFF"))))
	for {
		var doc struct {
			Entity, Settle string
			Starts         []string
			Rules          []ruleText
		}
		if err := decoder.Decode(&doc); errors.Is(err, io.EOF) {
			return rules, nil
		} else if err != nil {
			return nil, fmt.Errorf("read rules: %w", err)
		}
		var compiled []*rule
		for _, text := range doc.Rules {
			r, err := text.compile()
			if err != nil {
				return nil, fmt.Errorf("rule %q: %w", text.Name, err)
			}
			compiled = append(compiled, r)
		}
		rules.entities[doc.Entity], rules.starts[doc.Entity], rules.settle[doc.Entity] = compiled, doc.Starts, doc.Settle
	}
}

func (t ruleText) compile() (*rule, error) {
	r := &rule{name: t.Name, shadow: t.Mode == "shadow", anyOrder: t.Order == "any", unlinked: t.Unlinked != nil}
	var err error
	for k, text := range [...]string{require: t.Require, forbid: t.Forbid, expect: t.Expect, never: t.Never} {
		if text == "" {
			continue
		}
		if r.pattern != nil {
			return nil, errors.New("more than one of require, forbid, expect and never")
		}
		r.kind = kind(k)
		if r.pattern, err = parsePattern(text, r.kind == require || r.kind == forbid); err != nil {
			return nil, err
		}
	}
	if (r.pattern == nil) == (t.Assert+t.Until == "") {
		return nil, errors.New("it needs either a pattern or an assertion")
	}
	if r.pattern == nil {
		if r.kind = assert; t.Until != "" {
			r.kind = until
		}
		if r.assertion, err = compileExpression(t.Assert+t.Until, true); err != nil {
			return nil, fmt.Errorf("assert: %w", err)
		}
	}
	if r.kind == expect || r.kind == until {
		if err = r.compileWithin(t.Within); err != nil {
			return nil, fmt.Errorf("within: %w", err)
		}
	}
	if r.scope, err = compileScope(t.Window, t.Since); err != nil {
		return nil, err
	}
	r.unordered = (r.kind == forbid || r.kind == assert) && t.Unordered != "ignore"
	if r.kind != never {
		when, err := parsePattern(t.When, false)
		if err != nil {
			return nil, fmt.Errorf("when: %w", err)
		}
		if len(when.terms) != 1 || r.kind == expect && len(r.pattern.terms) != 1 {
			return nil, errors.New("when and expect take one term")
		}
		r.when = when.terms[0]
	}
	if t.Where != "" {
		if r.where, err = compileExpression(t.Where, false); err != nil {
			return nil, fmt.Errorf("where: %w", err)
		}
	}
	if t.Given != "" {
		if err = r.compileGiven(t.Given, t.Where); err != nil {
			return nil, fmt.Errorf("given: %w", err)
		}
	}
	return r, nil
}
