package cli

import (
	"errors"
	"fmt"
	"strings"

	"rove.example/rove/internal/engine/rules"
)

// readRules returns a rules file's text and its compiled form.
func readRules(out *Output, path string) ([]byte, *rules.Set, error) {
	return compileFile(out, path, rules.Parse)
}

// compileFile reads a file of YAML and CEL. The error has a line for each mistake.
func compileFile[T any](out *Output, path string, parse func([]byte) (T, error)) (text []byte, compiled T, err error) {
	file, err := out.Open(path)
	if err != nil {
		return nil, compiled, err
	}
	defer file.Close()
	text, err = rules.Read(file)
	if errors.Is(err, rules.ErrTooLarge) {
		return nil, compiled, fmt.Errorf("%s: %w", path, err)
	}
	if err != nil {
		return nil, compiled, err
	}
	compiled, err = parse(text)
	if mistakes, ok := errors.AsType[rules.Errors](err); ok {
		err = fmt.Errorf("%s has %s:\n  %s", path, plural(len(mistakes), "mistake"), strings.ReplaceAll(err.Error(), "\n", "\n  "))
	}
	return text, compiled, err
}

// readRulesFor is readRules for a command that reads events too. inForce has the rules of their cluster, or is nil.
func readRulesFor(out *Output, path, eventsPath string, inForce *rules.Set) (*rules.Set, error) {
	if path == "-" && eventsPath == "-" {
		return nil, errors.New("the rules and the events can't both come from standard input")
	}
	_, set, err := compileFile(out, path, func(text []byte) (*rules.Set, error) { return rules.ParseAmong(text, inForce) })
	return set, err
}
