package httpapi

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// metricsIn returns the names of metrics that follow a quote in the files.
func metricsIn(t *testing.T, quote string, paths ...string) []string {
	t.Helper()
	var names []string
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, match := range regexp.MustCompile(quote+"(rove_[a-z_]+)").FindAllSubmatch(text, -1) {
			names = append(names, string(match[1]))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// The source is read because no one scrape has every series.
func TestTheManualListsExactlyTheMetrics(t *testing.T) {
	sources, _ := filepath.Glob("*.go")
	sources = slices.DeleteFunc(sources, func(path string) bool { return strings.HasSuffix(path, "_test.go") })
	served, listed := metricsIn(t, `"`, sources...), metricsIn(t, "`", "../../../docs/reference/metrics.md")
	if len(served) == 0 || !slices.Equal(served, listed) {
		t.Errorf("served: %v\nlisted: %v", served, listed)
	}
}
