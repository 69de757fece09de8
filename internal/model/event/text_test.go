package event

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestAppendStringEscapesAtEveryPlace(t *testing.T) {
	for _, odd := range []string{`"`, `\`, "\n", "é", "\xff"} {
		for place := range 100 {
			text := strings.Repeat("x", place) + odd + strings.Repeat("y", 100-place)
			var got string
			encoded := AppendString(nil, text)
			if err := json.Unmarshal(encoded, &got); err != nil || !utf8.Valid(encoded) || got != strings.ToValidUTF8(text, "\ufffd") {
				t.Fatalf("%q became %s: %v", text, encoded, err)
			}
		}
	}
}
