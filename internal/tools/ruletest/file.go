// Package ruletest tests rules on small histories, and looks for likely mistakes in them.
package ruletest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"

	"rove.example/rove/internal/engine/rules"
)

// File is a file of tests.
type File struct {
	// Rules is the path of the rules file, relative to this one. It may be empty.
	Rules string `yaml:"rules"`
	Tests []Test `yaml:"tests"`
}

// Test is one key's history, and the verdicts that it should get.
type Test struct {
	Name string `yaml:"name"`
	// Entity may be left out if the rules have only one.
	Entity string `yaml:"entity"`
	Events []Step `yaml:"events"`
	// Expect maps a rule's name to an outcome for all its triggers, or to a
	// map from triggers to outcomes.
	Expect map[string]any `yaml:"expect"`
}

// Step is one event. It follows its source's earlier steps, and those in After.
type Step struct {
	Type   string `yaml:"type"`
	Source string `yaml:"source"`
	// As names the step. The default is its type.
	As    string `yaml:"as"`
	After names  `yaml:"after"`
	Attrs attrs  `yaml:"attrs"`
	// Time counts for "within", as in a file of events.
	Time string `yaml:"time"`
	// Lost means that the event never arrives, and Dropped that a notice comes in its place.
	Lost    bool `yaml:"lost"`
	Dropped bool `yaml:"dropped"`
}

// names is one name or a list of them.
type names []string

func (n *names) UnmarshalYAML(decode func(any) error) error {
	var one string
	if decode(&one) == nil {
		*n = names{one}
		return nil
	}
	return decode((*[]string)(n))
}

// Parse reads a file of tests. Unknown fields are errors.
func Parse(text []byte) (*File, error) {
	if !utf8.Valid(text) {
		return nil, errors.New("the text is not UTF-8")
	}
	text = bytes.ReplaceAll(bytes.TrimPrefix(text, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))
	if err := rules.CheckValues(text); err != nil {
		return nil, err
	}
	var f File
	if err := f.decode(text); err != nil {
		if before, _, found := bytes.Cut(text, []byte("\u00a0")); found {
			return nil, fmt.Errorf("line %d has a no-break space (U+00A0), which YAML does not take for a space: %w", 1+bytes.Count(before, []byte("\n")), err)
		}
		return nil, err
	}
	if len(f.Tests) == 0 {
		return nil, errors.New(`there are no "tests"`)
	}
	for i, t := range f.Tests {
		if t.Name == "" {
			return nil, fmt.Errorf(`test %d has no "name"`, i+1)
		}
	}
	return &f, nil
}

func (f *File) decode(text []byte) error {
	parsed, err := parser.ParseBytes(text, 0)
	if err != nil {
		return err
	}
	documents := slices.DeleteFunc(parsed.Docs, func(d *ast.DocumentNode) bool { return d.Body == nil || d.Body.Type() == ast.DirectiveType })
	switch len(documents) {
	case 0:
		return nil
	case 1: // the parser has refused repeated keys, so those that are left override what was merged in
		return yaml.NodeToValue(keepSpelling(documents[0].Body), f, yaml.Strict(), yaml.AllowDuplicateMapKey())
	}
	return errors.New(`there is a second YAML document: put all tests in one list, each with its "entity"`)
}
