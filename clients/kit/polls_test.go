package kit

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/streamtest"
)

// The test is the drainer. It frees nothing, and only counts on.
func TestAPumpPollsNoDrainerWhoseProgressMovesAndLeavesOneThatStops(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		if command[0] == os.Args[0] {
			t.Skip("Go has no pump")
		}
		node, spool := streamtest.Start(t, 1), streamtest.Spool(t)
		node.SetDown(true)
		emitMany(t, startAgent(t, command, "ROVE_URL="+node.URL, "ROVE_SPOOL="+spool), 1)
		rings, _ := filepath.Glob(spool + "/*" + ring.RingSuffix)
		file, err := os.OpenFile(rings[0], os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		line, err := net.Dial("unix", strings.TrimSuffix(rings[0], ring.RingSuffix)+ring.SocketSuffix)
		if err != nil {
			t.Fatal(err)
		}
		defer line.Close()
		var polls atomic.Int32
		var stopped atomic.Bool
		go func() {
			_, err := line.Write(clientproto.AppendHello(nil, clientproto.Greeting{}))
			for kind := clientproto.Kind(0); err == nil; kind, _, err = clientproto.ReadLineFrame(line, nil) {
				if progress := (&ring.Progress{Room: 1 << 20}).Encode(); kind == clientproto.Poll && !stopped.Load() {
					polls.Add(1)
					_, _ = line.Write(clientproto.AppendFrame(nil, clientproto.Progress, progress[:])) // the next read fails too
				}
			}
		}()
		stored := ring.Progress{Room: 1 << 20}
		await(t, "a second with no poll", func() bool {
			before := polls.Load()
			for range 40 {
				stored.Acked++
				ring.StoreProgress(file, &stored)
				time.Sleep(25 * time.Millisecond)
			}
			return before > 0 && polls.Load() == before
		})
		stopped.Store(true)
		node.SetDown(false)
		await(t, "the event at the node", func() bool { return distinctEvents(node) == 1 })
	})
}
