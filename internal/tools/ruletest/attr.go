package ruletest

import (
	"encoding/json"
	"fmt"
	"regexp"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

var (
	jsonNumber = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?([eE][-+]?\d+)?$`)
	// prefixed matches the integers that name their base.
	prefixed = regexp.MustCompile(`^[-+]?0[xob]`)
)

// attrs is an object of attributes.
type attrs map[string]attr

// UnmarshalYAML implements yaml.InterfaceUnmarshaler. It refuses a name that the YAML library would spell anew, as it does 1.10.
func (m *attrs) UnmarshalYAML(decode func(any) error) error {
	var node ast.Node
	if err := decode(&node); err != nil {
		return err
	}
	if object, ok := node.(ast.MapNode); ok {
		for pair := object.MapRange(); pair.Next(); {
			if name, ok := pair.Key().(ast.ScalarNode); ok && isNumber(name) && fmt.Sprint(name.GetValue()) != name.GetToken().Value {
				return fmt.Errorf("line %d: put the name %s in quotes", name.GetToken().Position.Line, name.GetToken().Value)
			}
		}
	}
	return decode((*map[string]attr)(m))
}

func isNumber(node ast.Node) bool {
	return node.Type() == ast.IntegerType || node.Type() == ast.FloatType
}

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
		a.value = new(attrs)
		return decode(a.value)
	case []any:
		a.value = new([]attr)
		return decode(a.value)
	}
	var node ast.Node
	if err := decode(&node); err != nil || node == nil {
		return err
	}
	switch t := node.GetToken(); {
	case t.Type != token.SingleQuoteType && t.Type != token.DoubleQuoteType && jsonNumber.MatchString(t.Value):
		a.value = json.Number(t.Value)
	case isNumber(node) && !prefixed.MatchString(t.Value): // 010 would be 8, and +0.1 rounded
		return fmt.Errorf("line %d: write the number %s as in JSON, or put it in quotes if it is text", t.Position.Line, t.Value)
	}
	return nil
}

// MarshalJSON implements json.Marshaler.
func (a attr) MarshalJSON() ([]byte, error) { return json.Marshal(a.value) }
