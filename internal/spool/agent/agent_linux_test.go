package agent_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/streamtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// write makes a ring of events, with a file of about a size, and returns its living writer.
func write(dir, process string, size, events int) *ring.Writer {
	id := ring.Identity{Salt: 7, Process: process, Boot: ring.Boot(), Buffer: 32 << 20, Window: 1024, GiveUp: time.Hour}
	w := must(ring.NewWriter(id, dir+"/"+process, size))
	for i := range events {
		e := event.Event{Entity: "parcel", Key: fmt.Sprint("P", i), Type: "paid", ID: event.ID{Source: process + "#0", Seq: 1}}
		w.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &e), nil)
	}
	return w
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// The cluster gives a verdict to a process that has not finished.
func TestADeadWritersRingFinishesOnlyIfItIsWhole(t *testing.T) {
	const events = 5000
	overwrite := func(at int64) func(string) {
		return func(path string) {
			f := must(os.OpenFile(path, os.O_WRONLY, 0))
			defer f.Close()
			must(f.WriteAt(bytes.Repeat([]byte{0xee}, 100), at))
		}
	}
	for name, c := range map[string]struct {
		size, least int
		damage      func(path string)
		finishes    bool
	}{
		"whole":     {1 << 20, events, func(string) {}, true},
		"in memory": {0, 2000, func(string) {}, false},
		"damaged":   {1 << 20, events - 4, overwrite(20_000), false},
		"no block":  {1 << 20, 3000, overwrite(ring.HeaderBytes + 64<<10), false},
		"cut":       {1 << 20, 1000, func(path string) { must(0, os.Truncate(path, 100_000)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
			write(dir, "shop", c.size, events).Close(0)
			c.damage(dir + "/shop.ring")
			node.Drain(t, dir)
			eventually(t, "the ring is removed", func() bool { return !exists(dir + "/shop.ring") })
			if finished, named := node.Senders()["shop"]; !named || finished != c.finishes || len(node.Events()) < c.least {
				t.Errorf("the node has %d events, and the senders are %v", len(node.Events()), node.Senders())
			}
		})
	}
}

func TestADeadWritersUnreportedDropsMarkAllKeysOfTheirEntity(t *testing.T) {
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	node.Drain(t, dir)
	w := write(dir, "shop", 1<<20, 1)
	w.SetUnreported([]string{"parcel"})
	w.Close(0)
	eventually(t, "the ring is removed", func() bool { return !exists(dir + "/shop.ring") })
	if _, suspects := node.Drops(); !suspects("parcel", "any") || suspects("order", "any") {
		t.Error("the filter does not claim just the parcels")
	}
}

func TestALivingWritersRingStaysAndAWriteWakesItsDrainer(t *testing.T) {
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	w := write(dir, "shop", 1<<20, 1)
	defer w.Close(0)
	stop := node.Drain(t, dir)
	file := must(os.OpenFile(dir+"/shop.ring", os.O_RDWR, 0))
	defer file.Close()
	for want := 1; want < 20; want++ {
		asleep := []byte{0}
		eventually(t, "the drainer has the events, and sleeps", func() bool {
			must(file.ReadAt(asleep, 16))
			return len(node.Events()) == want && asleep[0] == 1 && must(ring.NewFile(file).Header()).Progress.Settled == w.Tail()
		})
		if want == 10 {
			stop()
			node.Drain(t, dir)
		}
		w.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &event.Event{Entity: "parcel", Key: "more", Type: "paid", ID: event.ID{Source: "s", Seq: uint64(want)}}), nil)
		must(file.WriteAt([]byte{0}, 16))
	}
	if finished, named := node.Senders()["shop"]; finished || !named {
		t.Errorf("the senders are %v", node.Senders())
	}
}

func TestADrainerFollowsNoLinkAndWaitsForNoPipe(t *testing.T) {
	node, dir, private := streamtest.Start(t, 1), streamtest.Spool(t), streamtest.Spool(t)
	write(private, "secret", 1<<20, 1).Close(0)
	before := must(os.ReadFile(private + "/secret.ring"))
	listener := must(net.Listen("unix", private+"/service"))
	defer listener.Close()
	write(dir, "shop", 1<<20, 1).Close(0)
	must(0, errors.Join(os.Remove(dir+"/shop.sock"),
		os.Symlink(private+"/secret.ring", dir+"/soft.ring"), os.Link(private+"/secret.ring", dir+"/hard.ring"), syscall.Mkfifo(dir+"/pipe.ring", 0o600),
		os.Mkdir(dir+"/folder.ring", 0o700), os.WriteFile(dir+"/text.ring", []byte("text"), 0o600), os.Symlink(private+"/service", dir+"/shop.sock")))
	stop := node.Drain(t, dir)
	eventually(t, "the good ring is removed", func() bool { return !exists(dir + "/shop.ring") })
	stop()
	if events := node.Events(); len(events) != 1 || !bytes.Equal(before, must(os.ReadFile(private+"/secret.ring"))) || len(must(filepath.Glob(private+"/*"))) != 3 {
		t.Errorf("the node has %v, or a private file has changed", events)
	}
}

// pump sends frames down a dialled line, and returns the kinds that come back until the line ends or one of them is the last.
func pump(node *streamtest.Node, frames []byte, patience time.Duration, last clientproto.Kind) (kinds []clientproto.Kind) {
	near, far, err := streamtest.Pair()
	must(0, err)
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan struct{})
	go func() {
		defer close(served)
		agent.New(ctx, slog.New(slog.DiscardHandler)).ServeLine(ctx, &clientproto.Conn{Conn: near, Reader: bufio.NewReader(near), Asked: time.Now()}, node.Itself())
	}()
	must(0, far.SetDeadline(time.Now().Add(patience)))
	_, _ = far.Write(frames) // a bad frame ends the line
	for !slices.Contains(kinds, last) {
		kind, _, err := clientproto.ReadLineFrame(far, nil)
		if err != nil {
			break
		}
		kinds = append(kinds, kind)
	}
	cancel()
	far.Close()
	<-served
	return kinds
}

func lineFrames(file []byte) (pumped, adopted []byte) {
	poll := clientproto.AppendFrame(nil, clientproto.Poll, codec.Uint(codec.Uint(nil, ring.Now().Microseconds()), 1))
	pumped = append(clientproto.AppendFrame(nil, clientproto.Open, file[:ring.HeaderBytes]), poll...)
	pumped = clientproto.AppendFrame(pumped, clientproto.RingBytes, append(codec.Uint(codec.Uint(nil, ring.Now().Microseconds()), 0), file[ring.HeaderBytes+8:]...))
	return pumped, clientproto.AppendFrame(clientproto.AppendFrame(poll, clientproto.FileBytes, file), clientproto.FileBytes, nil)
}

func smallFile(tb testing.TB) []byte {
	dir := streamtest.Spool(tb)
	write(dir, "shop", 0, 20).Close(0)
	return must(os.ReadFile(dir + "/shop.ring"))
}

func TestAPumpDeliversItsOwnRingAndANeighbours(t *testing.T) {
	node := streamtest.Start(t, 1)
	pumped, adopted := lineFrames(smallFile(t))
	if kinds := pump(node, adopted, time.Minute, clientproto.Delivered); len(node.Events()) != 20 || !node.Senders()["shop"] {
		t.Errorf("an adoption got %v, and the node has %d events", kinds, len(node.Events()))
	}
	if kinds := pump(node, pumped, time.Minute, clientproto.Progress); !slices.Equal(kinds, []clientproto.Kind{clientproto.Secret, clientproto.Hello, clientproto.Progress}) {
		t.Errorf("a pump got %v", kinds)
	}
}

// FuzzALine damages all that a pump may send, which includes a whole file. The drainer must neither panic nor hang, nor make an event up.
func FuzzALine(f *testing.F) {
	pumped, adopted := lineFrames(smallFile(f))
	for _, at := range []uint32{0, 4, 13, 30, 80, 330, 345, 380, 2060, 4110, 4125, 4140, 4300} {
		f.Add(true, at, []byte{0xff, 0xff, 0x7f})
		f.Add(false, at, []byte{0x21})
	}
	f.Fuzz(func(t *testing.T, adopt bool, at uint32, damage []byte) {
		node, frames := streamtest.New(1), bytes.Clone(map[bool][]byte{false: pumped, true: adopted}[adopt])
		copy(frames[int(at)%len(frames):], damage)
		pump(node, frames, 20*time.Millisecond, clientproto.Delivered)
		for _, e := range node.Events() {
			if e.Source != "shop#0" || !strings.HasPrefix(e.Key, "P") {
				t.Errorf("nobody wrote %+v", e)
			}
		}
	})
}

// Its owner may have given it a default ACL, which would outlast a change of owner.
func TestANodeDoesNotTakeAnotherUsersDirectory(t *testing.T) {
	dir, other := streamtest.Spool(t), os.Geteuid()+1
	if err := os.Chown(dir, other, other); err != nil {
		t.Skip("only root can give a directory away: ", err)
	}
	if err := agent.Occupy(dir); err == nil || !strings.Contains(err.Error(), "another user's") {
		t.Errorf("the error is %v", err)
	}
}

func TestALivingWriterWhoseSocketIsDeletedHasNotFinished(t *testing.T) {
	t.Parallel()
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	w := write(dir, "shop", 1<<20, 1)
	defer w.Close(0)
	must(0, os.Remove(dir+"/shop.sock"))
	node.Drain(t, dir)
	eventually(t, "the node has the event", func() bool { return len(node.Events()) == 1 })
	if time.Sleep(5 * time.Second); node.Senders()["shop"] || !exists(dir+"/shop.ring") {
		t.Fatal("it has finished, so its later events are lost with no mark")
	}
	w.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &event.Event{Entity: "parcel", Key: "last", Type: "paid", ID: event.ID{Source: "s", Seq: 1}}), nil)
	w.Close(0)
	eventually(t, "its end shows with no socket", func() bool { return node.Senders()["shop"] && len(node.Events()) == 2 && !exists(dir+"/shop.ring") })
}

// damage spoils a few records in the middle of a file's first block.
func damage(path string) {
	f := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer f.Close()
	must(f.WriteAt(bytes.Repeat([]byte{0xee}, 100), ring.HeaderBytes+400))
}

func TestALivingWritersDamagedRecordHoldsUpNoOther(t *testing.T) {
	const events = 5000
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	write(dir, "shop", 1<<20, events).Close(0)
	damage(dir + "/shop.ring")
	_ = os.Remove(dir + "/shop.sock") // this test answers for the writer
	listener := must(net.ListenUnix("unix", &net.UnixAddr{Name: dir + "/shop.sock"}))
	listener.SetUnlinkOnClose(false)
	stop := node.Drain(t, dir)
	line := must(listener.Accept())
	eventually(t, "the later events have come", func() bool {
		must(line.Write(clientproto.AppendFrame(nil, clientproto.Poll, codec.Uint(codec.Uint(nil, ring.Now().Microseconds()), 0))))
		return len(node.Events()) >= events-4
	})
	file := must(os.Open(dir + "/shop.ring"))
	defer file.Close()
	eventually(t, "the damage is freed", func() bool { return must(ring.NewFile(file).Header()).Progress.Free > 1000 })
	stop()
	line.Close()
	listener.Close()
	node.Drain(t, dir)
	eventually(t, "the ring is removed", func() bool { return !exists(dir + "/shop.ring") })
	if node.Senders()["shop"] {
		t.Error("it has finished, as if nothing were lost")
	}
}

// The kernel grants no lease on a file that is another user's, or that a further drainer has open.
func TestAWriterWithItsOwnDrainerAndNoSocketIsDeliveredAtItsDeath(t *testing.T) {
	t.Parallel()
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	w := must(ring.NewWriter(ring.Identity{Process: "shop", OwnDrainer: true, Boot: ring.Boot(), Buffer: 32 << 20, Window: 1024, GiveUp: time.Hour}, dir+"/shop", 1<<20))
	w.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &event.Event{Entity: "parcel", Key: "last", Type: "paid", ID: event.ID{Source: "s", Seq: 1}}), nil)
	defer must(os.Open(dir + "/shop.ring")).Close()
	must(0, os.Remove(dir+"/shop.sock"))
	node.Drain(t, dir)
	if time.Sleep(500 * time.Millisecond); len(node.Events()) > 0 || !exists(dir+"/shop.ring") {
		t.Error("a living writer was taken for dead")
	}
	w.Close(0)
	eventually(t, "the ring is delivered", func() bool { return node.Senders()["shop"] && len(node.Events()) == 1 && !exists(dir+"/shop.ring") })
}
