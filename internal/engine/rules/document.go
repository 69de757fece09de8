package rules

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml/ast"
)

// Field is a value in some other file of YAML and CEL, whose mistakes are reported like those of rules.
// The zero Field is one that the file lacks. Its methods report nothing, and return zero values.
type Field struct {
	field
	r *reader
}

// ReadFile gives each of a file's documents to visit. Its error is of type Errors.
func ReadFile(text []byte, hint string, visit func(Field)) error {
	r := &reader{anchors: map[string]ast.Node{}}
	documents := r.documents(text)
	if len(documents) == 0 && len(r.errors) == 0 {
		r.report(place{1, 1}, "the file is empty", hint)
	}
	for _, document := range documents {
		visit(Field{field{"the file", startOf(document), r.resolve(document)}, r})
	}
	if len(r.errors) > 0 {
		return r.errors.sorted()
	}
	return nil
}

// Given reports whether the file has the field.
func (f Field) Given() bool { return f.r != nil }

// Name is the field's name in its mapping.
func (f Field) Name() string { return f.name }

// Report notes a mistake in the field.
func (f Field) Report(message, hint string) {
	if f.Given() {
		f.r.report(f.at, message, hint)
	}
}

// Mapping returns the fields of a mapping, which must have the needed ones and may have the optional ones.
func (f Field) Mapping(hint string, needed []string, optional ...string) map[string]Field {
	fields := map[string]Field{}
	if f.Given() {
		for name, inner := range f.r.mapping(f.field, hint, needed, optional...) {
			fields[name] = Field{inner, f.r}
		}
	}
	return fields
}

// Entries returns the fields of a mapping with any names, or false if the value is no mapping.
func (f Field) Entries() (fields []Field, ok bool) {
	if !f.Given() {
		return nil, false
	}
	entries, ok := f.r.entries(f.value)
	for i, entry := range entries {
		if slices.ContainsFunc(entries[:i], func(earlier field) bool { return earlier.name == entry.name }) {
			f.r.report(entry.at, fmt.Sprintf("field %q appears twice", entry.name), "delete one")
		}
		fields = append(fields, Field{entry, f.r})
	}
	return fields, ok
}

// List returns the items of a list, which must have some. Errors call each of them item.
func (f Field) List(item, hint string) (items []Field) {
	if !f.Given() {
		return nil
	}
	before := len(f.r.errors)
	for _, n := range f.r.list(f.field, hint) {
		items = append(items, Field{field{item, startOf(n), f.r.resolve(n)}, f.r})
	}
	if len(items) == 0 && len(f.r.errors) == before {
		f.Report(f.name+" is empty", hint)
	}
	return items
}

// Text returns text that is not empty.
func (f Field) Text() (text string) {
	if _, isMapping := f.value.(*ast.MappingNode); isMapping {
		f.Report(f.name+" must be text", `put a value that starts with "{" or has a colon in single quotes`)
	} else if f.Given() {
		text, _ = f.r.text(f.field)
	}
	return text
}

// Texts returns a list of such texts.
func (f Field) Texts(hint string) (texts []string) {
	for _, item := range f.List("an item of "+f.name, hint) {
		texts = append(texts, item.Text())
	}
	return texts
}

// Choice returns one of the options.
func (f Field) Choice(options ...string) string {
	text := f.Text()
	if _, isBool := f.value.(*ast.BoolNode); isBool {
		text = strings.ToLower(text)
	}
	if text != "" && !slices.Contains(options, text) {
		f.Report(fmt.Sprintf("%s can't be %.40q", f.name, text), suggest(text, "choices", options))
	}
	return text
}

// Duration returns a positive time.
func (f Field) Duration() time.Duration {
	if !f.Given() {
		return 0
	}
	return f.r.duration(f.field)
}

// Expression compiles CEL that may read the given names.
func (f Field) Expression(names ...string) *Expression {
	text := f.Text()
	if text == "" {
		return nil
	}
	conditions, mistakes := compileCEL(text, scope{allowance: &f.r.allowance, names: names, whole: true, decoding: true})
	if len(mistakes) == 0 {
		return &Expression{conditions[0]}
	}
	if isIdentifier(text) {
		mistakes[0].hint = fmt.Sprintf(`this is CEL, so write a constant as '"%s"'; %s`, text, mistakes[0].hint)
	}
	f.r.reportInside(f.field, mistakes)
	return nil
}
