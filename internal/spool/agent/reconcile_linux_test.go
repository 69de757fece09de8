package agent_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/streamtest"
)

// watch starts an agent with a limit on open files.
func watch(t *testing.T, limit int, route agent.Route, places ...agent.Place) (_ *agent.Agent, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	a := agent.Within(ctx, slog.New(slog.DiscardHandler), agent.Budget{Memory: 1 << 20, Files: func() (_, _, _ int) { return limit, math.MaxInt, math.MaxInt }})
	wait := must(a.Watch(places, route))
	stop = func() {
		cancel()
		wait()
	}
	t.Cleanup(stop)
	return a, stop
}

func paid(key string) []byte {
	return clientproto.AppendEvent(nil, &event.Event{Entity: "parcel", Key: key, Type: "paid", ID: event.ID{Source: "s", Seq: 1}})
}

// Files and directories are deleted, tokens are refused for a while, and drainers restart, with more rings than seats.
func TestEveryEventIsDeliveredOnceTheFaultsStop(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, node, dir := rand.New(rand.NewPCG(seed, 0)), streamtest.Start(t, 1), streamtest.Spool(t)+"/spool"
			var refusing atomic.Bool
			route := func(*ring.Identity) ([]drain.Node, error) {
				if refusing.Load() {
					return nil, errors.New("another token")
				}
				return node.Itself(), nil
			}
			place := agent.Place{Prefix: dir + "/", Provide: agent.Provide}
			_, stop := watch(t, 64, route, place)
			var writers []*ring.Writer
			for i := range 16 {
				w, _ := ring.NewWriter(ring.Identity{Process: fmt.Sprint("p", i), Boot: ring.Boot(), Buffer: 32 << 20, Window: 1024, GiveUp: time.Hour}, fmt.Sprint(dir, "/p", i), 1<<20)
				writers = append(writers, w)
			}
			const events = 300
			for n := range events {
				for _, w := range writers {
					w.Mend()
				}
				writers[random.IntN(len(writers))].Append(ring.NoLimit, clientproto.Events, paid(fmt.Sprint(n)), nil)
				switch time.Sleep(10 * time.Millisecond); random.IntN(60) {
				case 0:
					_ = os.RemoveAll(dir) // the drainer may be making it
				case 1, 2, 3:
					_ = os.Remove(fmt.Sprint(dir, "/p", random.IntN(len(writers)), []string{ring.RingSuffix, ring.SocketSuffix}[random.IntN(2)])) // it may be gone
				case 4:
					refusing.Store(!refusing.Load())
				case 5:
					stop()
					_, stop = watch(t, 64, route, place)
				}
			}
			refusing.Store(false)
			eventually(t, "all events of the living have come", func() bool {
				for _, w := range writers {
					w.Mend()
				}
				return len(keysAt(node)) == events && len(must(filepath.Glob(dir+"/*.ring"))) == len(writers)
			})
			for name, finished := range node.Senders() {
				if finished && name[0] != '?' || strings.Contains(name, "/") {
					t.Errorf("the senders of living writers are %v", node.Senders())
				}
			}
			for _, w := range writers {
				w.Close(0)
			}
			eventually(t, "all have finished, and no file is left", func() bool {
				for _, finished := range node.Senders() {
					if !finished {
						return false
					}
				}
				return len(must(os.ReadDir(dir))) == 0
			})
		})
	}
}

// opened counts the descriptors of the files in a directory.
func opened(dir string) (count int) {
	for _, descriptor := range must(filepath.Glob("/proc/self/fd/*")) {
		if path, _ := os.Readlink(descriptor); strings.HasPrefix(path, dir+"/") { // it may be closed by now
			count++
		}
	}
	return count
}

func TestRingsThatWaitHoldNoDescriptorAndKeepDoubtsFromSettling(t *testing.T) {
	t.Parallel()
	const rings = 200
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	node.SetPolicy(func(*event.Event) clientproto.Result { return clientproto.Retry })
	for i := range rings {
		write(dir, fmt.Sprint("job", i), 0, 1).Close(0)
		write(dir, fmt.Sprint("refused", i), 0, 1).Close(0)
	}
	a, _ := watch(t, 256, func(id *ring.Identity) ([]drain.Node, error) {
		if strings.HasPrefix(id.Process, "refused") {
			return nil, errors.New("another token")
		}
		return node.Itself(), nil
	}, agent.Place{Prefix: dir + "/"})
	eventually(t, "the cluster knows that rings wait", func() bool {
		for name := range node.Senders() {
			if name[0] == '?' {
				return a.Sessions() >= 8
			}
		}
		return false
	})
	node.CallRoll()
	if time.Sleep(200 * time.Millisecond); opened(dir) > 20 || node.Heard() > 0 {
		t.Errorf("%d files are open, and %d streams have answered a roll", opened(dir), node.Heard())
	}
	node.SetPolicy(nil)
	eventually(t, "all are delivered", func() bool { return len(must(filepath.Glob(dir+"/job*"))) == 0 })
	if len(node.Events()) < rings {
		t.Errorf("the node has %d events", len(node.Events()))
	}
}

func TestARingIsDrainedIfAnyOfItsPlacesMeansIt(t *testing.T) {
	t.Parallel()
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	watch(t, 1024, agent.WithToken("", node.Itself()), agent.Place{Prefix: dir + "/", IsMeant: func(context.Context, string) bool { return false }}, agent.Place{Prefix: dir + "/"})
	write(dir, "shop", 0, 1).Close(0)
	eventually(t, "the ring is delivered", func() bool { return node.Senders()["shop"] })
}

// So it is with a Python program that has closed its descriptors: its mapping keeps the lock.
func TestAWriterThatHasItsFileLockedLivesThoughItsSocketRefuses(t *testing.T) {
	t.Parallel()
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	w := must(ring.NewWriter(ring.Identity{Process: "shop", OwnDrainer: true, Boot: ring.Boot(), Window: 1024, GiveUp: time.Hour}, dir+"/shop", 0))
	must(0, os.Remove(dir+"/shop.sock"))
	closed := must(net.ListenUnix("unix", &net.UnixAddr{Name: dir + "/shop.sock"}))
	closed.SetUnlinkOnClose(false)
	closed.Close()
	w.Append(ring.NoLimit, clientproto.Events, paid("last"), nil)
	node.Drain(t, dir)
	if time.Sleep(500 * time.Millisecond); node.Senders()["shop"] || !exists(dir+"/shop.ring") {
		t.Error("a living writer was taken for dead")
	}
	w.Close(0)
	eventually(t, "the ring is delivered", func() bool { return node.Senders()["shop"] && len(node.Events()) == 1 })
}

// A writer's last block stays in memory until it is full, though its pump has sent all of it.
func TestARingThatWasReadToItsEndHasLostNothingInMemory(t *testing.T) {
	t.Parallel()
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	w := write(dir, "shop", 0, 1)
	w.Append(ring.NoLimit, clientproto.Farewell, nil, nil)
	w.Close(0)
	file := must(os.OpenFile(dir+"/shop.ring", os.O_WRONLY, 0))
	must(file.WriteAt([]byte{1}, 17))
	file.Close()
	node.Drain(t, dir)
	eventually(t, "the ring is removed", func() bool { return !exists(dir + "/shop.ring") })
	if senders := node.Senders(); len(senders) != 1 || !senders["shop"] {
		t.Errorf("the senders are %v", senders)
	}
}

// A writer moves its blocks to memory, and closes a deleted file before it has another.
func TestAWriterThatLeavesADeletedFileIsNotTakenForDead(t *testing.T) {
	t.Parallel()
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	w := write(dir, "shop", 0, 1)
	file := must(os.OpenFile(dir+"/shop.ring", os.O_WRONLY, 0))
	a, _ := watch(t, 1024, agent.WithToken("", node.Itself()), agent.Place{Prefix: dir + "/"})
	eventually(t, "a drainer has the file", func() bool { return len(node.Events()) > 0 })
	must(0, os.Remove(dir+"/shop.ring"))
	must(file.WriteAt([]byte{1}, 17))
	file.Close()
	node.SetDown(true)
	w.Append(ring.NoLimit, clientproto.Events, paid("last"), nil)
	w.Close(w.Tail())
	node.SetDown(false)
	eventually(t, "the drainer has let go", func() bool { return a.Sessions() == 0 })
	if senders := node.Senders(); len(senders) != 1 || senders["shop"] || !keysAt(node)["last"] {
		t.Errorf("the senders are %v, and the keys %v", senders, keysAt(node))
	}
}

func TestOneDrainerAtATimeHasALineToAWriterWithItsOwn(t *testing.T) {
	t.Parallel()
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	var lines atomic.Int64
	id := ring.Identity{Process: "shop", Address: "node:1", OwnDrainer: true, Boot: ring.Boot()}
	defer must(ring.NewLender(id, func() (string, error) { return dir + "/shop", nil }, 0, func(*net.UnixConn) { lines.Add(1) })).Close(0)
	for range 4 {
		node.Drain(t, dir)
	}
	eventually(t, "a drainer has come", func() bool { return lines.Load() > 0 })
	if time.Sleep(500 * time.Millisecond); lines.Load() != 1 {
		t.Errorf("it has %d lines", lines.Load())
	}
}

func TestANamedDirectoryIsSharedOrRefusedByWhoMadeIt(t *testing.T) {
	t.Parallel()
	const shared, stranger = 0o777 | fs.ModeSetgid | fs.ModeSticky, 61001
	for name, c := range map[string]struct {
		owner      int
		mode, want fs.FileMode // 0 for a refusal
		file       string
	}{
		"a library's":               {0, ring.LibraryMode, shared, "r.ring"},
		"the operator's":            {0, 0o700, 0o700, "r.ring"},
		"another user's library's":  {stranger, 0o700, shared, "r.ring"},
		"another user's, for more":  {stranger, 0o700, 0o700, "notes.txt"},
		"another user's, and open":  {stranger, shared, 0, "r.ring"},
		"another user's, for group": {stranger, 0o770, 0, "r.ring"},
	} {
		dir := streamtest.Spool(t)
		if err := errors.Join(os.Chown(dir, c.owner, c.owner), os.Chmod(dir, c.mode), os.WriteFile(dir+"/"+c.file, nil, 0o600)); err != nil {
			t.Skip("only root can give a directory away: ", err)
		}
		err := agent.Provide(dir)
		if mode := must(os.Stat(dir)).Mode() &^ fs.ModeDir; (err != nil) != (c.want == 0) || err == nil && mode != c.want {
			t.Errorf("%s has the mode %v, and the error %v", name, mode, err)
		}
	}
}
