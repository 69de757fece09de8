package rules

import (
	"fmt"
	"strings"
)

// Error is one mistake in a rules file.
type Error struct {
	// Line and Column count from 1.
	Line   int `json:"line"`
	Column int `json:"column"`
	// Rule is the name of the rule with the mistake, if it is in one.
	Rule    string `json:"rule,omitempty"`
	Message string `json:"message"`
	Hint    string `json:"hint,omitempty"`
}

func (e Error) Error() string {
	s := fmt.Sprintf("line %d, column %d: ", e.Line, e.Column)
	if e.Rule != "" {
		s += fmt.Sprintf("rule %q: ", e.Rule)
	}
	s += e.Message
	if e.Hint != "" {
		s += " (hint: " + e.Hint + ")"
	}
	return s
}

// Errors lists every mistake in a rules file, in the order of the file.
type Errors []Error

// Error gives each mistake a line.
func (es Errors) Error() string {
	lines := make([]string, len(es))
	for i, e := range es {
		lines[i] = e.Error()
	}
	return strings.Join(lines, "\n")
}
