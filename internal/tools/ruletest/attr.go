package ruletest

import (
	"encoding/json"
	"regexp"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

var jsonNumber = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?$`)

// attr is an attribute's value, whose numbers stay as they are written, as in an event.
// The YAML library would round a long decimal, and take 1e3 or an integer of over 64 bits for text.
type attr struct{ value any }

// UnmarshalYAML implements yaml.InterfaceUnmarshaler.
func (a *attr) UnmarshalYAML(decode func(any) error) error {
	if err := decode(&a.value); err != nil {
		return err
	}
	switch a.value.(type) {
	case map[string]any:
		a.value = new(map[string]attr)
		return decode(a.value)
	case []any:
		a.value = new([]attr)
		return decode(a.value)
	}
	var node ast.Node
	if err := decode(&node); err != nil || node == nil {
		return err
	}
	if t := node.GetToken(); t.Type != token.SingleQuoteType && t.Type != token.DoubleQuoteType && jsonNumber.MatchString(t.Value) {
		a.value = json.Number(t.Value)
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (a attr) MarshalJSON() ([]byte, error) { return json.Marshal(a.value) }
