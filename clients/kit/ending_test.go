package kit

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/streamtest"
)

// No agent handles the signal itself, but gunicorn and uvicorn do.
func TestSIGTERMEndsAProgramAndLosesNoEvent(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		node.SetDown(true)
		a := startAgent(t, command, "ROVE_URL="+node.URL)
		emitMany(t, a, 10)
		if err := a.cmd.Process.Signal(syscall.SIGTERM); err != nil {
			t.Fatal(err)
		}
		// In Go and Node.js, a library that caught the signal would change how the program ends.
		isKnown := command[0] == os.Args[0] || strings.HasSuffix(t.Name(), "/Node.js")
		if !isKnown { // which could otherwise pass by dying late
			time.AfterFunc(100*time.Millisecond, func() { node.SetDown(false) })
		}
		defer time.AfterFunc(patience, func() { _ = a.cmd.Process.Kill() }).Stop()
		if end := fmt.Sprint(a.cmd.Wait()); !slices.Contains([]string{"signal: terminated", "exit status 143", "<nil>"}, end) {
			t.Errorf("it ended with %s", end)
		}
		var loss error
		if got := distinctEvents(node); got != 10 {
			loss = fmt.Errorf("the node has %d of 10 events", got)
		}
		if isKnown {
			known.Bug(t, loss, "has 0 of 10 events")
		} else if loss != nil {
			t.Error(loss)
		}
	})
}
