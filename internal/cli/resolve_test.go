package cli

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func TestIDsAreReadAsFilesAreSaved(t *testing.T) {
	want := []string{strings.Repeat("a1", 16), strings.Repeat("b2", 16)}
	plain := want[0] + "\r\n" + `{"id":"` + want[1] + `"}` + "\r\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	for _, saved := range []string{plain, "\ufeff" + plain, wide, strings.ReplaceAll(plain, "\n", "")} {
		if got, err := appendIDsOfInput(nil, NewOutput(strings.NewReader(saved), nil, nil)); !slices.Equal(got, want) {
			t.Errorf("%.20q gives %q: %v", saved, got, err)
		}
	}
}
