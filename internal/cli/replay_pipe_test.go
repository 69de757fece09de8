package cli

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
)

// writes keeps each write apart, since a process can be killed between any two.
type writes [][]byte

func (w *writes) Write(b []byte) (int, error) {
	*w = append(*w, bytes.Clone(b))
	return len(b), nil
}

func TestAReplayThatIsKilledNeverPassesAsAWholeLog(t *testing.T) {
	dir := t.TempDir()
	rules, log := saveFile(t, dir, "fine.yaml", fineRules), "case,activity\n"
	for i := range 3000 {
		log += fmt.Sprintf("%d,Send fine\n", i)
	}
	var written writes
	if code := Main(t.Context(), []string{"replay", "--entity", "fine", saveFile(t, dir, "log.csv", log)}, NewOutput(nil, &written, new(bytes.Buffer))); code != 0 {
		t.Fatalf("exit %d", code)
	}
	for n := range len(written) + 1 {
		want := ExitFailure
		if n == len(written) {
			want = 0
		} else if len(written[n]) > 4096 {
			t.Fatalf("a pipe may take only a part of a write of %d bytes", len(written[n]))
		}
		if code, _, notes := runOnFiles(t, string(bytes.Join(written[:n], nil)), "check", "--rules", rules, "-"); code != want {
			t.Fatalf("after %d of %d writes, check exits %d: %s", n, len(written), code, notes)
		}
	}
}

func TestAReplayThatIsRefusedFailsItsReader(t *testing.T) {
	dir := t.TempDir()
	rules, log := saveFile(t, dir, "fine.yaml", fineRules), saveFile(t, dir, "log.csv", "case,activity\nA,paid\n")
	for _, args := range [][]string{
		{"replay", "--entity", "fine", log, "--timezone", "UTC"}, {"replay", "--entity", "fine", log, log}, {"replay", log}, {"relpay", log},
		{"replay", "--entity", "fine", saveFile(t, dir, "empty.csv", "case,activity\n")},
	} {
		failed, events, _ := runOnFiles(t, "", args...)
		if code, _, notes := runOnFiles(t, events, "check", "--rules", rules, "-"); failed != ExitFailure || code != ExitFailure {
			t.Errorf("%q exits %d, and check %d: %s", args, failed, code, notes)
		}
	}
	if code, _, notes := runOnFiles(t, "\n", "check", "--rules", rules, "-"); code != 0 || !strings.Contains(notes, "checked 0 events") {
		t.Errorf("a blank line: exit %d: %s", code, notes)
	}
}
