package archive

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestHoursMayBeMovedBelowAtAnyTime(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"stopped", "running", "killed"} {
		dir := t.TempDir()
		r := newRecording(t, dir, cluster.Part{})
		all, right := order(1, true, 0)
		r.add(dawn, all[:2]...)
		r.commitAt(dawn.Add(time.Second))
		must(t, os.Mkdir(filepath.Join(dir, "january"), 0o700))
		paths, _ := filepath.Glob(filepath.Join(dir, "2*"))
		for _, path := range paths {
			must(t, os.Rename(path, filepath.Join(dir, "january", filepath.Base(path))))
		}
		if how != "stopped" {
			if r.give(dawn, right); r.commit(dawn) == nil {
				t.Fatal("a commit went to files that were moved")
			}
		}
		if how == "running" {
			r.close()
			_, err := Open(dir)
			must(t, err)
		}
		r = newRecording(t, dir, cluster.Part{})
		r.add(dawn.Add(2*time.Second), all[2])
		r.commitAt(dawn.Add(time.Minute))
		if got := outcomesOf(t, dir, time.Time{}); got != "map[order satisfied match:1] <nil>" {
			t.Errorf("%s: %s", how, got)
		}
	}
}
