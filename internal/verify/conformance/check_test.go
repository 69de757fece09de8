package conformance

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"rove.example/rove/internal/cli"
	"rove.example/rove/internal/model/verdict"
)

func TestCheck(t *testing.T) {
	for _, c := range loadCases(t) {
		t.Run(c.name, func(t *testing.T) {
			c.compare(t, c.check(t, filepath.Join(c.dir, "events.jsonl"), nil))
			if c.dependsOnArrival() {
				return
			}
			random, lines := rand.New(rand.NewPCG(1, 2)), c.lines()
			for range 10 {
				random.Shuffle(len(lines), func(i, j int) { lines[i], lines[j] = lines[j], lines[i] })
				c.compare(t, c.check(t, "-", bytes.Join(lines, []byte("\r\n"))))
			}
		})
	}
}

// check runs the command, and checks its exit code.
func (c testCase) check(t *testing.T, events string, stdin []byte) []verdict.Verdict {
	t.Helper()
	var stdout, stderr bytes.Buffer
	args := []string{"check", "--rules", filepath.Join(c.dir, "rules.yaml"), events}
	code := cli.Main(t.Context(), args, cli.NewOutput(bytes.NewReader(stdin), &stdout, &stderr))
	got, want := readVerdicts(t, stdout.Bytes()), 0
	if slices.ContainsFunc(got, func(v verdict.Verdict) bool { return v.Outcome != verdict.Satisfied }) {
		want = cli.ExitFound
	}
	if code != want {
		t.Fatalf("exit code %d, want %d: %s", code, want, &stderr)
	}
	return got
}
