package rules

import (
	"fmt"
	"slices"
)

// A short file can stand for a huge compiled form, and every node keeps that in memory.
const (
	maxCompiledBytes = 256 << 20
	// maxTermTypes bounds the alternatives of one term.
	maxTermTypes = 10_000
	// maxMistakes is how many mistakes are looked for in one file.
	maxMistakes = 1000
)

// About what each part of a compiled file takes.
const (
	bytesPerText  = 128 // for each byte of a value
	bytesPerLevel = 104
	bytesPerCheck = 64 // and as much for each of its arguments
	bytesPerRole  = 112
	bytesPerSlot  = 64
)

// allowance is the account of one file's compiled size.
type allowance struct {
	// stored says that a cluster has taken the file before, so that no limit applies.
	stored bool
	bytes  int
	// patterns holds the regular expressions so far, by their text.
	patterns map[string]*matcher
	// loading is set while a Loader compiles a document.
	loading *sharedDocument
}

var tooLargeCompiled = fmt.Sprintf("the compiled rules would take over %d MiB", maxCompiledBytes>>20)

// take reports whether the file has room for so many more bytes.
func (a *allowance) take(bytes int) bool {
	a.bytes += bytes
	return !a.spent()
}

func (a *allowance) spent() bool { return !a.stored && a.bytes > maxCompiledBytes }

const anyHint = `each "*" counts once for every type that the entity names: name the types that a term needs`

// countTypes says how many link will make at most.
func (e *Entity) countTypes() int {
	types := map[string]bool{}
	for _, name := range slices.Concat(e.Starts, e.Ends) {
		types[name] = true
	}
	for _, rule := range e.Rules {
		for _, term := range rule.Terms() {
			for _, name := range term.Types {
				types[name] = true
			}
		}
	}
	return len(types) + 1
}

// allowLinking accounts for the plans and roles that link will make for an entity.
func (r *reader) allowLinking(e *Entity) {
	types := e.countTypes()
	for _, rule := range e.Rules {
		r.rule = rule.Name
		r.allow(place{rule.Line, 1}, rule.planBytes()+rule.Given.planBytes(), "a rule grows with the square of its terms: use shorter patterns, or fewer rules")
		r.allow(place{rule.Line, 1}, rule.roleBytes(types), anyHint)
	}
	r.rule = ""
}

// allow reports whether the file has room for so many more bytes. Only the first refusal is a mistake.
func (r *reader) allow(at place, bytes int, hint string) bool {
	if !r.allowance.spent() && !r.allowance.take(bytes) {
		r.report(at, tooLargeCompiled, hint)
	}
	return !r.allowance.spent()
}

func (r *Rule) planBytes() int {
	if r == nil {
		return 0
	}
	chains, steps, levels, checks := len(r.Pattern.Chains), 0, 0, 0
	for _, chain := range r.Pattern.Chains {
		steps, levels = steps+len(chain), levels+len(chain)*len(chain)/2
	}
	count := func(conditions []*Condition) {
		for _, c := range conditions {
			checks += 1 + len(c.inputs)
		}
	}
	count(r.conditions())
	for _, term := range r.Terms() {
		count(term.Guard.tied())
	}
	return (levels+2*chains*steps)*bytesPerLevel + (2*chains+steps)*checks*bytesPerCheck
}

func (r *Rule) roleBytes(allTypes int) (bytes int) {
	for _, term := range r.Terms() {
		types := len(term.Types)
		if term.Any {
			types = allTypes
		}
		bytes += types * (bytesPerRole + len(r.inputsFrom(term))*bytesPerSlot)
	}
	return bytes
}
