package rules

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
)

const (
	// maxNesting and maxListColumn refuse deep nesting, on which the YAML parser needs quadratic memory.
	maxNesting    = 32
	maxListColumn = 256
	// maxAliases bounds how often a file can make the same text be compiled again.
	maxAliases = 1000

	yamlHint = `check the indentation; put a value that starts with a quote or holds ": " or " #" in single quotes`
)

var documentMarker = regexp.MustCompile(`^(---|\.\.\.)(\s|$)`)

// reader walks a file's YAML and collects its errors.
type reader struct {
	lines   []string
	anchors map[string]ast.Node
	// merged has the fields of each mapping that a merge key has named, or nil while they are being read.
	merged map[ast.Node][]field
	set    string // the rule set being read, or empty for the default one
	rule   string // the rule being read
	among  *Set   // see ParseAmong
	errors Errors
	lapses Errors

	allowance allowance
}

// place is a position in the file.
type place struct{ line, column int }

func placeOf(t *token.Token) place {
	if t == nil || t.Position == nil {
		return place{1, 1}
	}
	return place{max(t.Position.Line, 1), max(t.Position.Column, 1)}
}

// startOf returns where a node starts. A mapping's own token is its first colon.
func startOf(n ast.Node) place {
	if m, ok := n.(*ast.MappingNode); ok && len(m.Values) > 0 {
		n = m.Values[0].Key
	}
	return placeOf(n.GetToken())
}

func (r *reader) report(at place, message, hint string) {
	if len(r.errors) >= maxMistakes {
		return
	}
	if at.line <= len(r.lines) && strings.Contains(r.lines[max(at.line, 1)-1], "\u00a0") {
		hint = "the line has a no-break space (U+00A0), which YAML does not take for a space: type a plain one"
	}
	r.errors = append(r.errors, Error{Line: at.line, Column: at.column, Rule: r.rule, Message: message, Hint: hint})
}

// givenUp reports whether the file is refused, and reading on would take long.
func (r *reader) givenUp() bool { return r.allowance.spent() || len(r.errors) >= maxMistakes }

// documents returns the file's non-empty documents.
func (r *reader) documents(text []byte) (bodies []ast.Node) {
	for _, s := range r.split(text) {
		bodies = append(bodies, r.document(s.start, s.end)...)
	}
	return bodies
}

// span is the lines of one document.
type span struct{ start, end int }

// split sets r.lines, and finds the documents in them.
func (r *reader) split(text []byte) (spans []span) {
	source := strings.ReplaceAll(string(bytes.TrimPrefix(text, []byte("\ufeff"))), "\r\n", "\n")
	r.lines = strings.Split(source, "\n")
	if bad := slices.IndexFunc(r.lines, func(s string) bool { return !utf8.ValidString(s) }); bad >= 0 {
		r.report(place{bad + 1, 1}, "the text is not UTF-8", "save the file as UTF-8")
		return nil
	}
	// Documents are parsed one by one, so that a syntax error in one does not hide the errors of others.
	start := 0
	for i, line := range r.lines {
		if documentMarker.MatchString(line) {
			spans = append(spans, span{start, i})
			start, r.lines[i] = i, "   "+line[3:]
		}
	}
	return append(spans, span{start, len(r.lines)})
}

// document parses lines[start:end].
func (r *reader) document(start, end int) (bodies []ast.Node) {
	var tokens token.Tokens
	source := strings.Join(r.lines[start:end], "\n") + "\n"
	if end > start && strings.TrimSpace(r.lines[end-1]) == "" {
		source += "#\n" // the lexer misplaces a value that has a line starting with "-", if only blank lines follow
	}
	for _, t := range lexer.Tokenize(source) {
		t.Position.Line += start
		if t.Type != token.CommentType {
			tokens = append(tokens, t)
		}
	}
	if len(tokens) == 0 || tokens[0].Type == token.DirectiveType || !r.shallow(tokens) {
		return nil
	}
	for _, m := range misreadings(tokens) {
		r.refuseNew(m)
	}
	file, err := parser.Parse(tokens, 0, parser.AllowDuplicateMapKey())
	if err != nil {
		at, message := placeOf(tokens[0]), err.Error()
		if syntax := yaml.Error(nil); errors.As(err, &syntax) {
			at, message = placeOf(syntax.GetToken()), syntax.GetMessage()
		}
		r.report(at, "bad YAML: "+message, yamlHint)
		return nil
	}
	for _, d := range file.Docs {
		if d.Body != nil {
			bodies = append(bodies, d.Body)
		}
	}
	return bodies
}

func (r *reader) shallow(tokens token.Tokens) bool {
	depth, aliases := 0, 0
	for _, t := range tokens {
		switch t.Type {
		case token.SequenceStartType, token.MappingStartType:
			depth++
		case token.SequenceEndType, token.MappingEndType:
			depth = max(depth-1, 0)
		case token.AliasType:
			aliases++
		default:
		}
		opensBlock := t.Type == token.SequenceEntryType || t.Type == token.MappingKeyType
		if depth > maxNesting || aliases > maxAliases || opensBlock && placeOf(t).column > maxListColumn {
			r.report(placeOf(t), "the YAML is nested too deeply or has too many aliases", "a document has entity, ends and a flat list of rules")
			return false
		}
	}
	return true
}

// resolve looks through anchors, aliases and tags.
func (r *reader) resolve(n ast.Node) ast.Node {
	switch n := n.(type) {
	case *ast.AnchorNode:
		value := r.resolve(n.Value)
		r.anchors[n.Name.GetToken().Value] = value
		return value
	case *ast.AliasNode:
		if value, ok := r.anchors[n.Value.GetToken().Value]; ok {
			return value
		}
	case *ast.TagNode:
		if n.Start.Value == "!!str" && n.Value != nil {
			return r.resolve(n.Value)
		}
	}
	return n
}

// field is one entry of a mapping, or one item of a list.
type field struct {
	name  string
	at    place
	value ast.Node
}

// entries returns the fields of a mapping in the order of the file, and then those that it merges in.
func (r *reader) entries(n ast.Node) (fields []field, ok bool) {
	mapping, ok := r.resolve(n).(*ast.MappingNode)
	if !ok {
		return nil, false
	}
	var inherited [][]field
	for _, entry := range mapping.Values {
		f := field{entry.Key.GetToken().Value, startOf(entry.Key), r.resolve(entry.Value)}
		if entry.Key.IsMergeKey() && scalar(f.value) == "" {
			inherited = append(inherited, r.mergedBy(f)...)
		} else {
			fields = append(fields, f)
		}
	}
	return inherit(fields, inherited), true
}

// known indexes fields by name, and reports those that are unknown or repeated.
func (r *reader) known(fields []field, names ...string) map[string]field {
	byName := map[string]field{}
	for _, f := range fields {
		if first, seen := byName[f.name]; seen {
			r.report(f.at, fmt.Sprintf("field %q appears twice", f.name), fmt.Sprintf(`it is also on line %d; start a new rule with "- " and a new entity with "---"`, first.at.line))
		} else if slices.Contains(names, f.name) {
			byName[f.name] = f
		} else {
			r.report(f.at, fmt.Sprintf("unknown field %.40q", f.name), suggest(f.name, "fields", names))
		}
	}
	return byName
}

// mapping returns the fields of a field's value, which must have all the needed ones.
func (r *reader) mapping(f field, hint string, needed []string, optional ...string) map[string]field {
	entries, ok := r.entries(f.value)
	if !ok {
		r.report(f.at, f.name+" must be a mapping", hint)
		return nil
	}
	fields := r.known(entries, slices.Concat(needed, optional)...)
	for _, name := range needed {
		if _, ok := fields[name]; !ok && len(fields) == len(entries) {
			r.report(f.at, fmt.Sprintf("%s lacks the field %q", f.name, name), hint)
		}
	}
	return fields
}

// scalar returns a node's text, or "" if it has none.
func scalar(n ast.Node) string {
	switch n := n.(type) {
	case *ast.StringNode:
		return n.Value
	case *ast.LiteralNode:
		return n.Value.Value
	case *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode:
		return n.GetToken().Value
	}
	return ""
}

// text returns a field's value, which must be text that is not empty.
func (r *reader) text(f field) (string, bool) {
	s := scalar(f.value)
	if !r.allow(f.at, len(s)*bytesPerText, "each use of an alias counts as all of its text") {
		return "", false
	}
	if strings.TrimSpace(s) == "" {
		r.report(f.at, f.name+" must be text that is not empty", `put a value that starts with "!", "*", "[" or "{" in single quotes`)
		return "", false
	}
	return s, true
}

// list returns the items of a field's value. No value at all is an empty list.
func (r *reader) list(f field, hint string) []ast.Node {
	switch n := f.value.(type) {
	case *ast.SequenceNode:
		return n.Values
	case *ast.NullNode:
	default:
		r.report(f.at, f.name+" must be a list", hint)
	}
	return nil
}

// reportInside reports mistakes in a field's text at their places in the file.
func (r *reader) reportInside(f field, mistakes []mistake) {
	for _, m := range mistakes[:min(len(mistakes), maxMistakes-len(r.errors))] {
		r.report(r.locate(f.value, m.offset), m.message, m.hint)
	}
}

// locate finds the place of a byte of a scalar's text. Quoting and folding only add characters
// or change spaces, so it walks the file and the text side by side, skipping what differs.
func (r *reader) locate(n ast.Node, offset int) place {
	text, at := scalar(n), startOf(n)
	if _, block := n.(*ast.LiteralNode); block {
		at = place{at.line + 1, 1}
	}
	offset = min(offset, len(text))
	_, size := utf8.DecodeRuneInString(text[offset:])
	wanted := []rune(strings.Join(strings.Fields(text[:offset+size]), ""))
	for line, from := at.line, at.column; line <= len(r.lines) && len(wanted) > 0; line, from = line+1, 1 {
		for i, c := range []rune(r.lines[line-1]) {
			if i+1 < from || c != wanted[0] {
				continue
			}
			wanted = wanted[1:]
			if len(wanted) == 0 {
				if size == 0 {
					i++ // the mistake is at the end of the text
				}
				return place{line, i + 1}
			}
		}
	}
	return at
}

// refuseNew reports a mistake that an earlier release let pass. In a stored file it is only a lapse.
func (r *reader) refuseNew(m Error) {
	if r.allowance.stored {
		r.lapses = append(r.lapses, m)
	} else {
		r.report(place{m.Line, m.Column}, m.Message, m.Hint)
	}
}
