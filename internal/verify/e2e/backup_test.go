package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/tools/local"
)

// TestBackUpAndRestore follows docs/operating/backup.md.
func TestBackUpAndRestore(t *testing.T) {
	t.Parallel()
	u, dir := newUser(t), filepath.Join(t.TempDir(), "backup")
	live := u.cluster(local.Options{Nodes: 4, Args: []string{"--shards", "16"}})
	const judged, open = 3000, 100
	u.run(0, histories("judged", judged), "emit")
	var paid, released strings.Builder
	for i := range open {
		events := history(fmt.Sprint("open", i), 20)
		paid.WriteString(events[0] + events[1])
		released.WriteString(events[2])
	}
	u.run(0, paid.String(), "emit")
	violations := func(u *user) []string {
		return slices.Sorted(strings.Lines(u.run(0, "", "verdicts", "--outcome", "violated")))
	}
	want := violations(u)

	backup := u.command(t.Context(), "backup", dir, "--rate", "1MiB")
	u.must(backup.Start())
	u.eventually("the backup has begun", func() bool { names, _ := os.ReadDir(dir); return len(names) > 3 })
	u.contains(u.run(2, "", "restore", dir, "--check"), "partial backup")
	live.Nodes[0].Kill()
	u.must(backup.Wait())
	u.contains(u.run(2, "", "backup", dir), "not empty")
	u.run(0, "", "restore", dir, "--check")

	for name, parts := range map[string][]string{"fewer nodes": {"1/1", "", ""}, "more nodes, in parts": {"", "1/2", "", "2/2", "1/2", ""}} {
		t.Run(name, func(t *testing.T) {
			u, next := newUser(t), slices.Clone(parts)
			c := local.StartTest(u, local.Options{Binary: u.binary, Nodes: len(parts), Prepare: func(n *local.Node) error {
				if part := next[0]; part != "" {
					u.run(0, "", "restore", dir, "--data", n.Dir, "--part", part)
					u.contains(u.run(2, "", "restore", dir, "--data", n.Dir), "has a node's data already")
				}
				next = next[1:]
				return nil
			}})
			u.env = append(u.env, "ROVE_URL="+strings.Join(c.URLs(), ","))
			if got := violations(u); len(got) != judged || !slices.Equal(got, want) {
				t.Errorf("the restored cluster has %d violations of %d, or other ones", len(got), len(want))
			}
			u.run(0, "", "rules", "confirm")
			u.run(0, released.String(), "emit")
			if passed := strings.Count(u.run(0, "", "verdicts", "--outcome", "satisfied"), `"key":"open`); passed != open {
				t.Errorf("%d of %d keys were judged by the events from before the backup", passed, open)
			}
			u.eventually("every key is marked", func() bool {
				return strings.Count(u.run(0, "", "verdicts", "--rule", "*"), "state_lost") == judged+open
			})
		})
	}
	if marks := u.run(0, "", "verdicts", "--rule", "*"); marks != "" {
		t.Errorf("the live cluster has marked keys: %.300s", marks)
	}
	wantDamageRefused(u, dir)
}

func wantDamageRefused(u *user, dir string) {
	path, data := filepath.Join(dir, "shard-0007.zst"), u.TempDir()
	whole, err := os.ReadFile(path)
	u.must(err)
	flipped := slices.Clone(whole)
	flipped[len(flipped)/2]++
	for refusal, content := range map[string][]byte{"checksum": flipped, "partial backup": whole[:len(whole)-1]} {
		u.must(os.WriteFile(path, content, 0o600))
		u.contains(u.run(2, "", "restore", dir, "--data", data), refusal, "shard-0007.zst")
	}
	u.must(os.Remove(path))
	u.contains(u.run(2, "", "restore", dir, "--data", data), "partial backup", "shard-0007.zst")
	if left, _ := os.ReadDir(data); len(left) > 0 {
		u.Errorf("a restore that was refused has left %v", left)
	}
}
