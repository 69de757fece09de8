package cli

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

// readAll joins the files that the patterns match.
func readAll(t *testing.T, patterns ...string) string {
	t.Helper()
	var all strings.Builder
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(pattern)
		for _, path := range paths {
			text, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			all.Write(text)
		}
	}
	return all.String()
}

func TestTheManualNamesEveryCommandAndFlag(t *testing.T) {
	manual := readAll(t, "../../docs/start/*.md", "../../docs/reference/*.md", "../../docs/operating/*.md")
	parser, err := kong.New(&root{}, kong.Name("rove"), flagDefaults)
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range parser.Model.Leaves(true) {
		if !strings.Contains(manual, command.Path()) {
			t.Errorf("the manual lacks rove %s", command.Path())
		}
		for _, flag := range command.Flags {
			named := regexp.MustCompile("--" + flag.Name + "[^a-z-]").MatchString(manual)
			if !named && !flag.Hidden {
				t.Errorf("the manual lacks rove %s --%s", command.Path(), flag.Name)
			}
		}
	}
}
