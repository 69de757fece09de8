package kit

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/verify/streamtest"
)

// No agent handles a signal itself, but gunicorn and uvicorn do.
func (a *agent) end(t *testing.T, signal syscall.Signal) {
	t.Helper()
	if err := a.cmd.Process.Signal(signal); err != nil {
		t.Fatal(err)
	}
	defer time.AfterFunc(patience, func() { _ = a.cmd.Process.Kill() }).Stop()
	if end := fmt.Sprint(a.cmd.Wait()); !slices.Contains([]string{"signal: " + signal.String(), "exit status 143", "<nil>"}, end) {
		t.Errorf("it ended with %s", end)
	}
}

func awaitNoRings(t *testing.T, spool string) {
	t.Helper()
	await(t, "the rings' removal", func() bool {
		files, _ := os.ReadDir(spool)
		return len(files) == 0
	})
}

// The node takes nothing until the program has ended, so only its ring can have the events.
func TestASignalEndsAProgramAndLosesNoEvent(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
			node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
			node.SetDown(true)
			node.Drain(t, spool)
			a := startAgent(t, command, "ROVE_URL="+node.URL, "ROVE_SPOOL="+spool)
			emitMany(t, a, 10)
			a.end(t, signal)
			node.SetDown(false)
			if awaitNoRings(t, spool); distinctEvents(node) != 10 {
				t.Errorf("after %q the node has %d of 10 events", signal, distinctEvents(node))
			}
		}
	})
}

func TestWithNoDrainerTheNextStartDeliversWhatAKillHasLeft(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		env := []string{"ROVE_URL=" + node.URL, "ROVE_SPOOL=" + streamtest.Spool(t)}
		node.SetDown(true)
		a := startAgent(t, command, env...)
		emitMany(t, a, 10)
		a.end(t, syscall.SIGKILL)
		node.SetDown(false)
		startAgent(t, command, env...).must(t, step{Do: "begin", Name: "job"}, step{Do: "emit", Flow: "job", Key: "next", Type: "scanned"})
		await(t, "the events of both", func() bool { return distinctEvents(node) == 11 })
	})
}

func TestAnIdlePumpDeliversWhatItsNeighboursKillHasLeft(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		if command[0] == os.Args[0] {
			t.Skip("Go has no pump")
		}
		node := streamtest.Start(t, 1)
		env := []string{"ROVE_URL=" + node.URL, "ROVE_SPOOL=" + streamtest.Spool(t)}
		agents := []*agent{startAgent(t, command, env...), startAgent(t, command, env...)}
		for _, a := range agents {
			a.must(t, step{Do: "begin", Name: "job"}, step{Do: "emit", Flow: "job", Key: "first", Type: "scanned"}, step{Do: "settle"})
		}
		agents[1].end(t, syscall.SIGKILL)
		await(t, "its end", func() bool { return slices.Contains(slices.Collect(maps.Values(node.Senders())), true) })
	})
}

func TestAProgramWhoseSocketIsDeletedLosesNothing(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
		stop := node.Drain(t, spool)
		a := startAgent(t, command, "ROVE_SPOOL="+spool)
		a.must(t, step{Do: "begin", Name: "job"}, step{Do: "emit", Flow: "job", Key: "first", Type: "scanned"}, step{Do: "settle"})
		stop()
		sockets, _ := filepath.Glob(spool + "/*.sock")
		for _, socket := range sockets {
			if err := os.Remove(socket); err != nil {
				t.Fatal(err)
			}
		}
		node.Drain(t, spool)
		time.Sleep(300 * time.Millisecond)
		a.must(t, step{Do: "emit", Flow: "job", Key: "second", Type: "scanned"}, step{Do: "settle"})
		if len(sockets) == 0 || distinctEvents(node) != 2 {
			t.Errorf("without %v the node has %d of 2 events", sockets, distinctEvents(node))
		}
	})
}

// A sender that misses a roll holds doubts up, and one that never finishes gets a verdict.
func TestAProgramAnswersRollsAndFinishes(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		for _, drained := range []bool{false, true} {
			node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
			if drained {
				node.Drain(t, spool)
			}
			a := startAgent(t, command, "ROVE_URL="+node.URL, "ROVE_SPOOL="+spool)
			emitMany(t, a, 10)
			a.must(t, step{Do: "settle"})
			rings := len(node.Senders())
			node.CallRoll()
			await(t, "an answer from each of its processes", func() bool { return node.Heard() >= rings })
			a.must(t, step{Do: "close"})
			await(t, "its end", func() bool { return slices.Contains(slices.Collect(maps.Values(node.Senders())), true) })
		}
	})
}

// A container that was restored from a checkpoint has such a clock.
func TestADrainerDatesTheEventsOfAnotherTimeNamespace(t *testing.T) {
	behind := []string{"unshare", "--time", "--monotonic=-60"}
	if output, err := exec.Command(behind[0], append(behind[1:], "true")...).CombinedOutput(); err != nil {
		t.Skipf("%v does not work here: %v: %s", behind, err, output)
	}
	inEachLanguage(t, func(t *testing.T, command []string) {
		node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
		node.SetDown(true)
		a := startAgent(t, slices.Concat(behind, command), "ROVE_URL="+node.URL, "ROVE_SPOOL="+spool)
		began := time.Now()
		emitMany(t, a, 1)
		a.end(t, syscall.SIGKILL)
		time.Sleep(time.Second)
		node.SetDown(false)
		node.Drain(t, spool)
		await(t, "the event", func() bool { return distinctEvents(node) == 1 })
		if age := node.Events()[0].Age; age < time.Second || age > time.Since(began)+time.Second {
			t.Errorf("after %v the event is %v old", time.Since(began), age)
		}
	})
}
