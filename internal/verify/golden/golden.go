// Package golden pins the bytes of a format, so that none changes unnoticed once nodes of two releases must agree on it.
//
// A package keeps its lines in testdata/format-N.golden. Only a format that has not been released may be written again:
//
//	ROVE_WRITE_GOLDEN=1 go test ./internal/... -run Golden
package golden

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

// Line makes the text of one name. It gets the pinned text, or "" while the file is being written.
type Line func(pinned string) string

// Check compares lines with those of the oldest format that this program works in.
func Check(t *testing.T, lines map[string]Line) {
	t.Helper()
	writeIfAsked(t, lines)
	compare(t, cluster.OldestFormat, lines)
}

// CheckEach is Check for lines that depend on the format. It compares those of each format that this program works in.
func CheckEach(t *testing.T, linesIn func(format int) map[string]Line) {
	t.Helper()
	writeIfAsked(t, linesIn(cluster.Format))
	for format := cluster.OldestFormat; format <= cluster.Format; format++ {
		compare(t, format, linesIn(format))
	}
}

func compare(t *testing.T, format int, lines map[string]Line) {
	t.Helper()
	text, err := os.ReadFile(path(format))
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		name, want, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		if lines[name] == nil {
			t.Errorf("%s is gone", name)
		} else if got := lines[name](want); got != want {
			t.Errorf("%s has changed within format %d:\n got %.500s\nwant %.500s", name, format, got, want)
		}
	}
}

func path(format int) string { return fmt.Sprintf("testdata/format-%d.golden", format) }

func writeIfAsked(t *testing.T, lines map[string]Line) {
	if os.Getenv("ROVE_WRITE_GOLDEN") == "" {
		return
	}
	var text []byte
	for _, name := range slices.Sorted(maps.Keys(lines)) {
		text = fmt.Appendf(text, "%s\t%s\n", name, lines[name](""))
	}
	if err := os.MkdirAll("testdata", 0o755); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(path(cluster.Format), text, 0o644); err != nil {
		t.Fatal(err)
	}
}
