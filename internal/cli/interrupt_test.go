package cli

import (
	"bytes"
	"context"
	"os"
	"strings"
	"testing"
	"time"
)

func TestCommandThatWaitsForInputEndsAtTheFirstSignal(t *testing.T) {
	rules := saveFile(t, t.TempDir(), "fine.yaml", fineRules)
	for _, line := range []string{"check --rules " + rules + " -", "replay --entity fine --format csv -", "rules check -"} {
		stdin, silent, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		var screen bytes.Buffer
		code := make(chan int, 1)
		go func() { code <- Main(ctx, strings.Fields(line), NewOutput(stdin, &screen, &screen)) }()
		select {
		case got := <-code:
			if got != ExitFailure {
				t.Errorf("rove %s: exit %d: %s", line, got, &screen)
			}
		case <-time.After(10 * time.Second):
			t.Errorf("rove %s still waits", line)
		}
		cancel()
		silent.Close()
		stdin.Close()
	}
}
