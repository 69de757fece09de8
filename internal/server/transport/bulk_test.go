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
		main, paused := b.peer(a.Addr()), make(chan struct{})
		main.mu.Lock()
		conn := main.link.conn
		main.mu.Unlock()
		b.config.Poller.Post(func() { conn.Pause(); close(paused) })
		receive(t, paused)

		a.Send(b.Addr(), make([]byte, MaxFrameBytes))
		if a.SendUrgent(b.Addr(), []byte("urgent")); !a.SendingBulk(b.Addr()) {
			t.Error("the bulk frame is said to have left")
		}
		if got := receive(t, b.frames); string(got) != "urgent" {
			t.Fatalf("got %.40q", got)
		}
		b.config.Poller.Post(conn.Resume)
		if len(receive(t, b.frames)) != MaxFrameBytes || string(receive(t, b.frames)) != "urgent" || a.SendingBulk(b.Addr()) {
			t.Fatal("the first connection must go on as it was")
		}
		pass(t, b, a, "back")
	})
}
