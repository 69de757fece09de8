package golden

import "testing"

func TestALineAllowsAnOptionalFieldAndNoOtherChange(t *testing.T) {
	type first struct{ a, b byte }
	type later struct{ a, b, added byte }
	pinned := Encoding(func(m first) []byte { return []byte{m.a, m.b} })("")
	for name, encode := range map[string]func(later) []byte{
		"optional":  func(m later) []byte { return []byte{m.a, m.b, m.added}[:2+min(m.added, 1)] },
		"mandatory": func(m later) []byte { return []byte{m.a, m.b, m.added} },
		"swapped":   func(m later) []byte { return []byte{m.b, m.a} },
	} {
		if same := Encoding(encode)(pinned) == pinned; same != (name == "optional") {
			t.Errorf("%s counts as the same: %v", name, same)
		}
	}
}
