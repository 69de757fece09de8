package transport

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/sys/poll"
)

const (
	testKey  = "sixteen characters or more"
	patience = 20 * time.Second
	// starvedReader keeps a connection that a frame has filled, where a test needs it to last. A busy machine can stop its reader for seconds.
	starvedReader = 10 * time.Minute
)

// node is a Transport whose frames, reports and log a test can read.
type node struct {
	*Transport
	frames      chan []byte
	unreachable chan string

	mu     sync.Mutex
	logged bytes.Buffer
}

func (n *node) Write(p []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.logged.Write(p)
}

func (n *node) logLines(with string) int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Count(n.logged.String(), with)
}

func start(t testing.TB, c Config) *node {
	t.Helper()
	n := &node{frames: make(chan []byte, 4096), unreachable: make(chan string, 4096)}
	if c.Listen == "" {
		c.Listen = "127.0.0.1:0"
	}
	if c.Deliver == nil {
		c.Deliver = func(frame []byte) { n.frames <- bytes.Clone(frame) }
	}
	c.Unreachable = func(addr string) { n.unreachable <- addr }
	c.Log = slog.New(slog.NewTextHandler(n, nil))
	var err error
	if c.Poller, err = poll.Start(t.Context()); err != nil {
		t.Fatal(err)
	}
	if n.Transport, err = Listen(c); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = n.Close()
		if n.mu.Lock(); t.Failed() {
			t.Logf("the log of %s:\n%s", n.Addr(), &n.logged)
		}
		n.mu.Unlock()
	})
	return n
}

func receive[T any](t testing.TB, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never saw that %s", what)
		}
	}
}

func pass(t testing.TB, from, to *node, frame string) {
	t.Helper()
	from.Send(to.Addr(), []byte(frame))
	if got := receive(t, to.frames); string(got) != frame {
		t.Fatalf("got %.40q, want %.40q", got, frame)
	}
}

func plainAndKeyed(t *testing.T, test func(t *testing.T, c Config)) {
	t.Run("plain", func(t *testing.T) { test(t, Config{}) })
	t.Run("keyed", func(t *testing.T) { test(t, Config{Keys: keys(testKey)}) })
}

func TestFramesArriveInOrderOverOneConnection(t *testing.T) {
	plainAndKeyed(t, func(t *testing.T, c Config) {
		c.ackTimeout = starvedReader
		a, b := start(t, c), start(t, c)
		source := rand.NewChaCha8([32]byte{})
		sizes := []int{0, 1, 2048 - 1, 2048, 2048 + 1, 4096 - headerBytes, 4096, 5 << 20, MaxFrameBytes}
		for range 1000 {
			sizes = append(sizes, int(source.Uint64()%9000))
		}
		var sent [][]byte
		total := 0
		for _, size := range sizes {
			frame := make([]byte, size)
			_, _ = source.Read(frame)
			a.Send(b.Addr(), frame)
			sent, total = append(sent, frame), total+size
		}
		for i, want := range sent {
			if !bytes.Equal(receive(t, b.frames), want) {
				t.Fatalf("frame %d, of %d bytes, differs", i, len(want))
			}
		}
		pass(t, b, a, "reply")
		eventually(t, "all bytes are counted", func() bool { return a.Stats().SentBytes > uint64(total) })
		if s := a.Stats(); s.Connections != 1 || s.SentFrames != uint64(len(sent)) || s.DroppedFrames != 0 {
			t.Fatalf("stats: %+v", s)
		}
	})
}

func TestDiallingFromBothEndsLosesNothing(t *testing.T) {
	for range 30 {
		a, b := start(t, Config{}), start(t, Config{})
		for i := range 50 {
			a.Send(b.Addr(), []byte{byte(i)})
			b.Send(a.Addr(), []byte{byte(i)})
			time.Sleep(20 * time.Microsecond)
		}
		for _, n := range []*node{a, b} {
			seen := map[byte]bool{}
			for range 50 {
				seen[receive(t, n.frames)[0]] = true
			}
			if len(seen) != 50 {
				t.Fatalf("%d different frames of 50", len(seen))
			}
		}
	}
}

func TestDeadPeerIsReportedAndRestartedPeerIsReached(t *testing.T) {
	plainAndKeyed(t, func(t *testing.T, c Config) {
		a, b := start(t, c), start(t, c)
		pass(t, a, b, "before")
		_ = b.Close()
		if got := receive(t, a.unreachable); got != b.Addr() {
			t.Fatalf("reported %s", got)
		}
		c.Listen = b.Addr()
		b = start(t, c)
		pass(t, a, b, "after")
	})
}

func TestDroppedConnectionIsNotADeadPeer(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	pass(t, a, b, "before")
	p := b.peer(a.Addr())
	current := func() *link {
		p.mu.Lock()
		defer p.mu.Unlock()
		return p.link
	}
	old := current()
	old.abort(nil)
	eventually(t, "it is dialled again", func() bool { l := current(); return l != nil && l != old })
	pass(t, b, a, "after")
	if len(a.unreachable) > 0 {
		t.Fatal("a live peer was reported")
	}
}

func TestPeerThatStopsReadingCostsBoundedMemory(t *testing.T) {
	resume, last := make(chan struct{}), make(chan struct{}, 1<<16)
	a := start(t, Config{})
	b := start(t, Config{Deliver: func(frame []byte) {
		if <-resume; string(frame) == "last" {
			last <- struct{}{}
		}
	}})
	a.Predial([]string{a.Addr(), b.Addr()})
	eventually(t, "it is connected", func() bool { return a.Stats().Connections == 1 })
	for frame := make([]byte, 1<<20); a.Stats().DroppedFrames == 0; a.Send(b.Addr(), frame) {
		if a.Stats().SentFrames > 400 {
			t.Fatal("400 MiB were queued")
		}
	}
	eventually(t, "the drop is logged", func() bool { return a.logLines("dropped the connection") == 1 })
	close(resume)
	eventually(t, "traffic resumes", func() bool {
		a.Send(b.Addr(), []byte("last"))
		return len(last) > 0
	})
}

func TestPeerKnownByTwoNamesKeepsBothConnections(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	alias := strings.Replace(b.Addr(), "127.0.0.1", "[::ffff:127.0.0.1]", 1)
	for range 3 {
		pass(t, a, b, "by address")
		a.Send(alias, []byte("by alias"))
		receive(t, b.frames)
	}
	if got := b.Stats().Connections; got != 2 {
		t.Fatalf("%d connections", got)
	}
}

func TestMismatchedKeysAreRefusedWithOneLogLine(t *testing.T) {
	for _, c := range []struct{ dialler, acceptor, diallerSays, acceptorSays string }{
		{testKey, testKey + "!", "cluster key differs", "cluster key differs"},
		{"", testKey, "this node has none", "it has no cluster key"},
	} {
		a, b := start(t, Config{Keys: keys(c.dialler)}), start(t, Config{Keys: keys(c.acceptor)})
		for dropped := range uint64(2) {
			a.Send(b.Addr(), []byte("secret"))
			eventually(t, "the frame is dropped", func() bool { return a.Stats().DroppedFrames > dropped })
		}
		eventually(t, "both say why", func() bool { return a.logLines(c.diallerSays) == 1 && b.logLines(c.acceptorSays) == 1 })
		if len(b.frames) > 0 {
			t.Fatal("a frame got through")
		}
	}
}

func TestKeyedTrafficIsEncrypted(t *testing.T) {
	a, b := start(t, Config{Keys: keys(testKey)}), start(t, Config{Keys: keys(testKey)})
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer relay.Close()
	a.Send(relay.Addr().String(), []byte("plain words"))
	near, err := relay.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	far, tap := dial(t, b.Addr()), new(node)
	go func() { _, _ = io.Copy(near, far) }()
	go func() { _, _ = io.Copy(far, io.TeeReader(near, tap)) }()
	if got := receive(t, b.frames); string(got) != "plain words" || tap.logLines(magic) != 1 || tap.logLines("plain words") != 0 {
		t.Fatalf("got %q, and saw it %d times on the wire", got, tap.logLines("plain words"))
	}
}

func dial(t *testing.T, addr string) net.Conn {
	t.Helper()
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func TestBadInputIsRefused(t *testing.T) {
	preamble := fmt.Sprintf("%s%c\x00", magic, version)
	var greeting bytes.Buffer
	_ = writeHello(&greeting, hello{incarnation: 1, addr: "stranger", dialled: "alias"})
	for input, says := range map[string]string{
		"GET / HTTP/1.1\r\n\r\n":         "does not speak rove's peer protocol",
		magic + "\x01\x00":               "speaks version 1",
		preamble + "\xff\xff\xff\xff":    "hello is malformed",
		preamble + "\x01\x00\x00\x00abc": "hello is malformed",
		preamble + greeting.String() + string(appendHeader(nil, MaxFrameBytes+1)): "the limit is 67108864",
	} {
		n := start(t, Config{})
		conn := dial(t, n.Addr())
		if _, err := conn.Write([]byte(input)); err != nil {
			t.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, conn) // until it hangs up
		eventually(t, "it logs: "+says, func() bool { return n.logLines(says) == 1 })
		pass(t, start(t, Config{}), n, "still serving")
	}
}

func TestOversizedFrameIsNotSent(t *testing.T) {
	a, b := start(t, Config{}), start(t, Config{})
	a.Send(b.Addr(), make([]byte, MaxFrameBytes+1))
	pass(t, a, b, "next")
	if a.Stats().DroppedFrames != 1 || a.logLines("the limit is") != 1 {
		t.Fatalf("stats: %+v", a.Stats())
	}
}

// FuzzReadFrames checks that the frames delivered are exactly the input's whole ones.
func FuzzReadFrames(f *testing.F) {
	f.Add([]byte("\x02\x00\x00\x00hi\x00\x00\x00\x00\x09\x00"))
	f.Add(append(appendHeader(nil, 3000), make([]byte, 3001)...))
	f.Add([]byte("\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = readHello(bytes.NewReader(input))
		var again []byte
		_, _ = readFrames(input, func(frame []byte) { again = append(appendHeader(again, len(frame)), frame...) })
		rest, ok := bytes.CutPrefix(input, again)
		if !ok || len(rest) >= headerBytes && int(binary.LittleEndian.Uint32(rest)) <= len(rest)-headerBytes {
			t.Fatalf("delivered %q of %q", again, input)
		}
	})
}

// keys lists the keys that are not "".
func keys(all ...string) []string {
	return slices.DeleteFunc(all, func(key string) bool { return key == "" })
}

func TestAnySharedKeyServesUntilItIsWithdrawn(t *testing.T) {
	const old, next, other = testKey, "the next cluster key", "a key that is not shared"
	a, b := start(t, Config{Keys: keys(other, old)}), start(t, Config{Keys: keys(next, old)})
	set := func(n *node, keys ...string) {
		if err := n.SetKeys(keys); err != nil {
			t.Fatal(err)
		}
	}
	pass(t, a, b, "under the old key")
	set(a, old, next)
	pass(t, b, a, "on the same connection")
	set(b, next)
	eventually(t, "a dials again", func() bool {
		for l := range a.links.Range {
			return l.(*link).key == next
		}
		return false
	})
	pass(t, a, b, "under the next key")
	set(b, "a key that a lacks")
	eventually(t, "a is shut out", func() bool { return a.logLines("cluster key differs") > 0 && b.Stats().Connections == 0 })
	if len(a.unreachable) > 0 {
		t.Error("a change of keys was taken for a dead peer")
	}
	if b.SetKeys(nil) == nil {
		t.Error("the last key was taken away")
	}
}
