package rules

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"rove.example/rove/internal/model/event"
)

// Expression is CEL outside a rule, over named JSON values. It computes as rules do, so it rounds no number.
type Expression struct {
	condition *Condition
}

// Inputs returns the checked JSON that a name stands for, or nil if it has no value.
type Inputs func(name string) []byte

func (in *input) extract(inputs Inputs) []byte {
	whole := inputs(in.name)
	if whole == nil || in.path.looksIntoText(whole) {
		return nil
	}
	return in.path.Extract(whole)
}

// ReadsNull reports whether the expression reads a null, an empty string or a field of a null input, and nothing that is absent or unknown.
func (x *Expression) ReadsNull(inputs Inputs) (null bool) {
	for _, in := range x.condition.inputs {
		switch value := string(in.extract(inputs)); {
		case value == "null", value == `""`, string(inputs(in.name)) == "null":
			null = true
		case value == "", value == UnknownJSON:
			return false
		}
	}
	return null
}

func (ev *Evaluator) bind(c *Condition, inputs Inputs) {
	ev.values, ev.Args = ev.values[:0], ev.Args[:0]
	for i := range c.inputs {
		ev.values = append(ev.values, parseInput(c.inputs[i].extract(inputs)))
	}
	for i := range ev.values {
		ev.Args = append(ev.Args, &ev.values[i])
	}
}

// Holds evaluates an expression that must give true or false.
func (ev *Evaluator) Holds(x *Expression, inputs Inputs) (bool, error) {
	ev.bind(x.condition, inputs)
	truth := ev.Test(x.condition)
	if truth == Unknown {
		return false, ev.failure(x.condition)
	}
	return truth == True, nil
}

// Name evaluates an expression that must give a string, or a number, which it spells.
func (ev *Evaluator) Name(x *Expression, inputs Inputs) (string, error) {
	ev.bind(x.condition, inputs)
	switch v := ev.evaluate(x.condition); {
	case v.Missing():
		return "", ev.failure(x.condition)
	case v.kind == kindString && v.text != "":
		return v.text, nil
	case v.kind == kindInt:
		return strconv.FormatInt(v.Int(), 10), nil
	case v.rat() != nil:
		return v.String(), nil
	}
	return "", errors.New("the result must be a number, or a string that is not empty")
}

// AppendJSON appends the value of an expression. One that only names an unknown value passes that on.
func (ev *Evaluator) AppendJSON(b []byte, x *Expression, inputs Inputs) ([]byte, error) {
	ev.bind(x.condition, inputs)
	v := ev.evaluate(x.condition)
	if !v.Missing() {
		return v.appendJSON(b)
	}
	if s := x.condition.shortcut; s != nil && s.form == inputForm && string(x.condition.inputs[s.input].extract(inputs)) == UnknownJSON {
		return append(b, UnknownJSON...), nil
	}
	return b, ev.failure(x.condition)
}

// failure says why c has no usable value on ev.Args.
func (ev *Evaluator) failure(c *Condition) error {
	ev.outer.args = ev.Args
	if result, _ := ev.run(c, &ev.outer); result != nil {
		return fmt.Errorf("the result is of type %s", result.Type().TypeName())
	}
	for i, in := range c.inputs {
		if ev.Args[i].Missing() {
			return fmt.Errorf("%s has no value", strings.Join(append([]string{in.name}, in.path.Keys...), "."))
		}
	}
	_, _, err := c.program.Eval(&ev.outer)
	return fmt.Errorf("CEL failed: %w", err)
}

func (v *Value) appendJSON(b []byte) ([]byte, error) {
	switch v.kind {
	case kindString:
		return event.AppendString(b, v.text), nil
	case kindJSON:
		return append(b, v.text...), nil
	case kindBool:
		return strconv.AppendBool(b, v.bits != 0), nil
	case kindInt:
		return strconv.AppendInt(b, v.Int(), 10), nil
	default:
	}
	if r := v.rat(); r != nil {
		if _, finite := r.FloatPrec(); !finite {
			return b, errors.New("the result is a fraction with no end, which JSON can't hold")
		}
		return append(b, v.String()...), nil
	}
	return appendBoxed(b, v.box())
}

func appendBoxed(b []byte, boxed ref.Val) ([]byte, error) {
	switch boxed := boxed.(type) {
	case types.Null:
		return append(b, "null"...), nil
	case types.Timestamp, types.Duration:
		return new(valueOf(boxed.ConvertToType(types.StringType))).appendJSON(b)
	case partial:
		return append(b, boxed.text...), nil
	case traits.Mapper:
		return appendEach(b, "{}", boxed, func(b []byte, key ref.Val) ([]byte, error) {
			name, ok := key.(types.String)
			if !ok {
				return b, errors.New("the keys of a map must be strings")
			}
			return new(valueOf(boxed.Get(key))).appendJSON(append(event.AppendString(b, string(name)), ':'))
		})
	case traits.Lister:
		return appendEach(b, "[]", boxed, func(b []byte, item ref.Val) ([]byte, error) { return new(valueOf(item)).appendJSON(b) })
	}
	return b, fmt.Errorf("JSON can't hold this %s", boxed.Type().TypeName())
}

func appendEach(b []byte, brackets string, items traits.Iterable, add func([]byte, ref.Val) ([]byte, error)) (_ []byte, err error) {
	b = append(b, brackets[0])
	for it, first := items.Iterator(), true; err == nil && it.HasNext() == types.True; first = false {
		if !first {
			b = append(b, ',')
		}
		b, err = add(b, it.Next())
	}
	return append(b, brackets[1]), err
}
