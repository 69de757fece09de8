package kit

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/streamtest"
)

// inEachPump leaves out Go, whose own tests cover its rings, and the agents that add nothing. gunicorn's worker would outlive a kill.
func inEachPump(t *testing.T, test func(t *testing.T, command []string)) {
	t.Parallel()
	for _, l := range languages {
		if l.name == "Node.js" || l.name == "asyncio" || l.name == "Java" {
			t.Run(l.name, func(t *testing.T) {
				t.Parallel()
				test(t, l.command(t))
			})
		}
	}
}

func ringsIn(dir string) []string {
	rings, _ := filepath.Glob(dir + "/*" + ring.RingSuffix) // the pattern is good
	return rings
}

func hasHeader(dir string, fits func(ring.Header) bool) bool {
	for _, path := range ringsIn(dir) {
		data, _ := os.ReadFile(path) // what has gone has no header
		if h, err := ring.ParseHeader(data); err == nil && fits(h) {
			return true
		}
	}
	return false
}

func need(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func deleteFiles(t *testing.T, spool string) {
	files, err := filepath.Glob(spool + "/[^.]*")
	need(t, err)
	for _, file := range files {
		_ = os.Remove(file) // its writer or a drainer may have been first
	}
}

func emitOn(t *testing.T, a *agent, key string) {
	t.Helper()
	a.must(t, step{Do: "begin", Name: "job"}, step{Do: "emit", Flow: "job", Key: key, Type: "scanned"})
}

// emitBulk emits events of 100 KB.
func emitBulk(t *testing.T, a *agent, count int) {
	t.Helper()
	for i := range count {
		emitOn(t, a, strconv.Itoa(i)+strings.Repeat("x", 100_000))
	}
}

func hasKey(node *streamtest.Node, key string) bool {
	for _, e := range node.Events() {
		if e.Key == key && !e.Dropped {
			return true
		}
	}
	return false
}

// leaveRing has a program emit while its node is down, and kills it.
func leaveRing(t *testing.T, node *streamtest.Node, command []string, env ...string) {
	t.Helper()
	node.SetDown(true)
	a := startAgent(t, command, env...)
	emitOn(t, a, "left")
	a.end(t, syscall.SIGKILL)
	node.SetDown(false)
}

// smallSpool is a tmpfs of its own.
func smallSpool(t *testing.T, size int) string {
	dir := streamtest.Spool(t)
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size="+strconv.Itoa(size)); err != nil {
		t.Skip("this user may mount no tmpfs:", err)
	}
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	return dir
}

// fill leaves a tmpfs so many bytes.
func fill(t *testing.T, dir string, left int) (undo func()) {
	var system syscall.Statfs_t
	need(t, syscall.Statfs(dir, &system))
	_ = os.WriteFile(dir+"/.ballast", make([]byte, max(int(system.Bavail)*int(system.Bsize)-left, 0)), 0o600) // a ring may have grown
	return func() { need(t, os.Remove(dir+"/.ballast")) }
}

// portDirectory is where a program with no ROVE_SPOOL looks for a node's directory.
func portDirectory(t *testing.T, node string) string {
	if _, err := os.Stat(ring.SystemDirectory); err == nil {
		t.Skip("every ring lies in", ring.SystemDirectory)
	}
	address, err := url.Parse(node)
	need(t, err)
	dir := ring.PortDirectory(address.Port())
	remove := func() {
		strays, _ := filepath.Glob(dir + ".*") // the pattern is good
		for _, path := range append(strays, dir) {
			os.RemoveAll(path)
		}
	}
	remove() // an earlier node may have had the port
	t.Cleanup(remove)
	return dir
}

func TestADeletedRingIsMadeAnewWithItsEvents(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
		a := startAgent(t, command, "ROVE_SPOOL="+spool)
		emitOn(t, a, "before")
		deleteFiles(t, spool)
		emitOn(t, a, "after")
		node.Drain(t, spool)
		await(t, "both events", func() bool { return hasKey(node, "before") && hasKey(node, "after") })
	})
}

func TestARingThatFoundNoRoomGetsItsFileLater(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node, spool := streamtest.Start(t, 1), smallSpool(t, 4<<20)
		empty := fill(t, spool, 0)
		a := startAgent(t, command, "ROVE_SPOOL="+spool)
		emitOn(t, a, "waiting")
		empty()
		await(t, "a file with the event", func() bool { return hasHeader(spool, func(h ring.Header) bool { return !h.InMemory }) })
		a.end(t, syscall.SIGKILL)
		node.Drain(t, spool)
		await(t, "the event", func() bool { return hasKey(node, "waiting") })
	})
}

func TestADrainerFindsAProgramThatHasRoomOnlyForItsHeader(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node, spool := streamtest.Start(t, 1), smallSpool(t, 4<<20)
		empty := fill(t, spool, 1<<20)
		node.Drain(t, spool)
		a := startAgent(t, command, "ROVE_SPOOL="+spool)
		emitOn(t, a, "cramped")
		await(t, "the event", func() bool { return hasKey(node, "cramped") })
		empty()
		await(t, "the block's move to the file", func() bool {
			emitOn(t, a, "roomy")
			time.Sleep(300 * time.Millisecond) // so that no new block begins
			return hasHeader(spool, func(h ring.Header) bool { return !h.InMemory })
		})
	})
}

func TestAProgramWithNoRoomForAFileDeliversTheRingsThatTakeIt(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		spool := smallSpool(t, 4<<20)
		env := []string{"ROVE_URL=" + node.URL, "ROVE_SPOOL=" + spool}
		leaveRing(t, node, command, env...)
		fill(t, spool, 0)
		emitOn(t, startAgent(t, command, env...), "next")
		await(t, "the dead ring's event", func() bool { return hasKey(node, "left") })
	})
}

func TestARingFromItsNodesDowntimeGoesWithTheNextStart(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		dir, env := portDirectory(t, node.URL), []string{"ROVE_URL=" + node.URL, "ROVE_SPOOL="}
		leaveRing(t, node, command, env...)
		need(t, os.Mkdir(dir, 0o700))
		node.Drain(t, dir)
		emitOn(t, startAgent(t, command, env...), "next")
		await(t, "the events of both", func() bool { return hasKey(node, "left") && hasKey(node, "next") })
	})
}

func TestAPortsDirectoryServesOnlyIfItsOwnerListensThere(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		const listening, stranger = 61001, 61002
		for _, owner := range []int{listening, stranger} {
			address, listener := tappedProxy(t, streamtest.Start(t, 1), io.Discard)
			dir := portDirectory(t, address)
			need(t, os.Mkdir(dir, 0o777))
			socket, err := listener.SyscallConn()
			need(t, err)
			need(t, socket.Control(func(fd uintptr) { err = syscall.Fchown(int(fd), listening, listening) }))
			if err := errors.Join(err, os.Chown(dir, owner, owner)); err != nil {
				t.Skip("this user can give nothing away:", err)
			}
			a := startAgent(t, command, "ROVE_URL="+address, "ROVE_SPOOL=")
			emitOn(t, a, "private")
			a.must(t, step{Do: "settle"})
			strays, _ := filepath.Glob(dir + ".*" + ring.RingSuffix) // the pattern is good
			if inside := ringsIn(dir); len(inside)+len(strays) != 1 || (len(inside) == 1) != (owner == listening) {
				t.Errorf("the rings are %v in the directory of user %d, and %v beside it", inside, owner, strays)
			}
		}
	})
}

// A Python writer's socket refuses from when its program closes its descriptors until it has listened anew.
func TestALockedRingIsNotAdopted(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
		env := []string{"ROVE_URL=" + node.URL, "ROVE_SPOOL=" + spool}
		leaveRing(t, node, command, env...)
		for _, path := range ringsIn(spool) {
			file, err := os.OpenFile(path, os.O_RDWR, 0)
			need(t, err)
			t.Cleanup(func() { file.Close() })
			const setOpenFileLock = 37
			need(t, syscall.FcntlFlock(file.Fd(), setOpenFileLock, &syscall.Flock_t{Type: syscall.F_WRLCK}))
		}
		next := startAgent(t, command, env...)
		emitOn(t, next, "next")
		next.must(t, step{Do: "settle"}, step{Do: "close"})
		if hasKey(node, "left") {
			t.Error("the ring was delivered")
		}
	})
}

// tappedProxy first writes all that goes to a node to tap.
func tappedProxy(t *testing.T, node *streamtest.Node, tap io.Writer) (address string, _ *net.TCPListener) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	need(t, err)
	t.Cleanup(func() { listener.Close() })
	serve := func(near net.Conn) {
		defer near.Close()
		far, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		if err != nil {
			return
		}
		go func() {
			defer far.Close()
			_, _ = io.CopyBuffer(struct{ io.Writer }{far}, io.TeeReader(near, tap), make([]byte, 2048))
		}()
		_, _ = io.Copy(near, far)
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go serve(near)
		}
	}()
	return "http://" + listener.Addr().String(), listener
}

type counter struct{ bytes *atomic.Int64 }

func (c counter) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return len(p), nil
}

// slowLink carries so many bytes a second for all its connections.
type slowLink struct {
	sync.Mutex
	rate int
}

func (l *slowLink) Write(p []byte) (int, error) {
	l.Lock()
	defer l.Unlock()
	time.Sleep(time.Duration(len(p)) * time.Second / time.Duration(l.rate))
	return len(p), nil
}

func TestABacklogPassesASlowLink(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		address, _ := tappedProxy(t, node, &slowLink{rate: 20_000})
		node.SetDown(true)
		a := startAgent(t, command, "ROVE_URL="+address)
		emitBulk(t, a, 2)
		node.SetDown(false)
		await(t, "the events", func() bool { return distinctEvents(node) == 2 })
	})
}

func TestManyDeadRingsDoNotJamASlowLink(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
		address, _ := tappedProxy(t, node, &slowLink{rate: 40_000})
		env := []string{"ROVE_URL=" + address, "ROVE_SPOOL=" + spool}
		leaveRing(t, node, command, env...)
		stem := strings.TrimSuffix(ringsIn(spool)[0], ring.RingSuffix)
		data, err := os.ReadFile(stem + ring.RingSuffix)
		need(t, err)
		for i := range 15 {
			need(t, os.WriteFile(fmt.Sprint(stem, i, ring.RingSuffix), data, 0o600))
			need(t, os.Link(stem+ring.SocketSuffix, fmt.Sprint(stem, i, ring.SocketSuffix)))
		}
		emitOn(t, startAgent(t, command, env...), "next")
		await(t, "the event of one", func() bool { return hasKey(node, "left") })
	})
}

func TestAnAdoptionSendsNoBlockThatIsFree(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		var sent atomic.Int64
		node := streamtest.Start(t, 1)
		address, _ := tappedProxy(t, node, counter{&sent})
		env := []string{"ROVE_URL=" + address, "ROVE_SPOOL=" + streamtest.Spool(t)}
		node.SetDown(true)
		a := startAgent(t, command, env...)
		emitBulk(t, a, 10)
		node.SetDown(false)
		a.must(t, step{Do: "settle"})
		node.SetDown(true)
		emitOn(t, a, "left")
		a.end(t, syscall.SIGKILL)
		node.SetDown(false)
		sent.Store(0)
		emitOn(t, startAgent(t, command, env...), "next")
		if await(t, "the dead ring's event", func() bool { return hasKey(node, "left") }); sent.Load() > 500_000 {
			t.Errorf("%d bytes were sent for two small events", sent.Load())
		}
	})
}

func TestAnAdoptionLeavesItsProgressInTheFile(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
		env := []string{"ROVE_URL=" + node.URL, "ROVE_SPOOL=" + spool}
		node.SetDown(true)
		a := startAgent(t, command, env...)
		emitBulk(t, a, 10)
		emitOn(t, a, "last")
		a.end(t, syscall.SIGKILL)
		node.SetPolicy(func(e *event.Event) clientproto.Result {
			if e.Key == "last" {
				return streamtest.Silence
			}
			return clientproto.Acked
		})
		node.SetDown(false)
		emitOn(t, startAgent(t, command, env...), "next")
		await(t, "a stored progress", func() bool { return hasHeader(spool, func(h ring.Header) bool { return h.Progress.Free > 500_000 }) })
	})
}

// The node takes the events and no notice, so the ring then holds only notices, and more than the buffer's size.
func TestNoticesLeaveTheBufferToEvents(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node := streamtest.Start(t, 1)
		node.SetPolicy(func(e *event.Event) clientproto.Result {
			if e.Dropped {
				return streamtest.Silence
			}
			return clientproto.Acked
		})
		node.SetDown(true)
		a := startAgent(t, command, "ROVE_URL="+node.URL, "KIT_BUFFER=2000")
		for i := range 40 {
			emitOn(t, a, strconv.Itoa(i)+strings.Repeat("x", 100))
		}
		node.SetDown(false)
		tries := 0
		await(t, "an event that has room", func() bool {
			tries++
			emitOn(t, a, fmt.Sprint("later-", tries))
			for _, e := range node.Events() {
				if strings.HasPrefix(e.Key, "later-") {
					return true
				}
			}
			return false
		})
	})
}

func TestASteadyWriterMovesItsBlockOnceThereIsRoom(t *testing.T) {
	inEachPump(t, func(t *testing.T, command []string) {
		node, spool := streamtest.Start(t, 1), smallSpool(t, 4<<20)
		empty := fill(t, spool, 1<<20)
		node.Drain(t, spool)
		a := startAgent(t, command, "ROVE_SPOOL="+spool)
		emitOn(t, a, "cramped")
		await(t, "the event", func() bool { return hasKey(node, "cramped") })
		await(t, "the block's move to the file", func() bool {
			emitOn(t, a, "roomy")
			if empty != nil {
				empty()
				empty = nil
			}
			time.Sleep(150 * time.Millisecond) // which is less than a tick
			return hasHeader(spool, func(h ring.Header) bool { return !h.InMemory })
		})
	})
}
