package replication_test

import (
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"rove.example/rove/internal/protocol/replication"
	"rove.example/rove/internal/verify/logmodel"
	"rove.example/rove/internal/verify/search"
)

var update = flag.Bool("update", false, "rewrite the scripts' expected output")

// TestScripts plays the files in testdata. A line that begins with ">" is a command of package logmodel, and the indented
// lines after it are what it leads to. After the last, the shard must heal. A broken invariant fails even with -update.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scripts: ", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			got, err := play(string(want))
			switch {
			case err != nil:
				t.Fatalf("%sbroken: %v", got, err)
			case *update:
				if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
					t.Fatal(err)
				}
			case got != string(want):
				t.Errorf("the output has changed. Run with -update, and read the difference. It is now:\n%s", got)
			}
		})
	}
}

// play returns a script with the output that it has now.
func play(script string) (string, error) {
	const indent = "    "
	var out strings.Builder
	w := &logmodel.World{Describe: replication.Describe, Trace: func(line string) { out.WriteString(indent + line + "\n") }}
	for line := range strings.Lines(script) {
		if !strings.HasPrefix(line, indent) {
			out.WriteString(line)
		}
		text, isCommand := strings.CutPrefix(strings.TrimSpace(line), "> ")
		if !isCommand {
			continue
		}
		c, err := search.Parse(text)
		if err == nil {
			err = w.Run(c)
		}
		if err != nil {
			return out.String(), err
		}
	}
	w.Trace = nil
	return out.String(), w.Run(logmodel.Command{Verb: "heal"})
}
