package e2e

import (
	"archive/zip"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// Each release wrote its disk under load, while nodes were killed, paused and emptied, and then recovered from the loss of three.
// So the first one's WAL has copies, restarted and dropped logs, and states that were given up. The lists are from the readers that came before package migrate.
func TestSalvageReadsADiskOfEveryRelease(t *testing.T) {
	u, dir := newUser(t), t.TempDir()
	archive, err := zip.OpenReader("testdata/recovered-disks.zip")
	u.must(err)
	defer archive.Close()
	u.must(os.CopyFS(dir, archive))
	undecided := regexp.MustCompile(`(?m)^\{"undecided":(.*)\}$`)
	for _, release := range []string{"fd5eef8", "160ee38", "bb9736ec", "4e200e32", "5a0151f3"} {
		want, err := fs.ReadFile(archive, release+"/salvaged.jsonl")
		u.must(err)
		got := u.run(0, "", "salvage", filepath.Join(dir, release))
		if n := len(undecided.FindAllString(got, -1)); n != map[string]int{"fd5eef8": 1}[release] {
			t.Errorf("%s has %d undecided passes", release, n)
		}
		got = undecided.ReplaceAllString(got, "$1")
		if !strings.Contains(got, string(want)) || strings.Count("\n"+got, "\n{") != strings.Count(string(want), "\n") {
			t.Errorf("%s has %d lines of %d, or others", release, strings.Count(got, "\n"), strings.Count(string(want), "\n"))
		}
	}
}
