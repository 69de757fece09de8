package transport

import (
	"testing"
)

// The peer does not read the first connection, so the bulk frame stays in the way.
func TestUrgentFramesGoRoundBulk(t *testing.T) {
	plainAndKeyed(t, func(t *testing.T, c Config) {
		c.BulkBytes, c.ackTimeout = 1<<20, starvedReader
		a, b := start(t, c), start(t, c)
		pass(t, a, b, "hello")
		if a.SendUrgent(b.Addr(), []byte("beat")); string(receive(t, b.frames)) != "beat" || a.Stats().Connections != 1 {
			t.Fatal("without bulk, one connection must do")
		}
		resume := stopReading(t, b, a)

		a.Send(b.Addr(), make([]byte, MaxFrameBytes))
		if a.SendUrgent(b.Addr(), []byte("urgent")); !a.SendingBulk(b.Addr()) {
			t.Error("the bulk frame is said to have left")
		}
		if got := receive(t, b.frames); string(got) != "urgent" {
			t.Fatalf("got %.40q", got)
		}
		resume()
		if len(receive(t, b.frames)) != MaxFrameBytes || string(receive(t, b.frames)) != "urgent" || a.SendingBulk(b.Addr()) {
			t.Fatal("the first connection must go on as it was")
		}
		pass(t, b, a, "back")
	})
}

func TestUrgentFramesGoRoundAQueueOfSmallOnes(t *testing.T) {
	plainAndKeyed(t, func(t *testing.T, c Config) {
		const frames, size = 500, 32 << 10
		c.ackTimeout = starvedReader
		a, b := start(t, c), start(t, c)
		pass(t, a, b, "hello")
		resume := stopReading(t, b, a)
		for range frames {
			a.Send(b.Addr(), make([]byte, size))
		}
		a.SendUrgent(b.Addr(), []byte("urgent"))
		if got := receive(t, b.frames); string(got) != "urgent" {
			t.Fatalf("got %.40q", got)
		}
		if taken, through := a.Progress(b.Addr()); taken < frames*size || through >= taken {
			t.Errorf("%d of %d bytes are said to be through", through, taken)
		}
		resume()
		eventually(t, "all is through", func() bool { taken, through := a.Progress(b.Addr()); return through == taken })
	})
}

// stopReading pauses a node's first connection with a peer.
func stopReading(t *testing.T, n, from *node) (resume func()) {
	t.Helper()
	main, paused := n.peer(from.Addr()), make(chan struct{})
	main.mu.Lock()
	conn := main.link.conn
	main.mu.Unlock()
	n.config.Poller.Post(func() { conn.Pause(); close(paused) })
	receive(t, paused)
	return func() { n.config.Poller.Post(conn.Resume) }
}
