package agent_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/streamtest"
)

// dialled is a pump's end of a line.
type dialled struct{ net.Conn }

// dial opens a line whose request a node with little memory has answered at some time.
func dial(t *testing.T, node *streamtest.Node, answered time.Time) dialled {
	near, far, err := streamtest.Pair()
	must(0, err)
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		agent.Within(ctx, slog.New(slog.DiscardHandler), agent.Budget{Memory: 256 << 10}).ServeLine(ctx, &clientproto.Conn{Conn: near, Reader: bufio.NewReader(near), Asked: answered}, node.Itself())
	})
	t.Cleanup(func() {
		cancel()
		far.Close()
		serving.Wait()
	})
	must(0, far.SetDeadline(time.Now().Add(time.Minute)))
	return dialled{far}
}

func (d dialled) send(kind clientproto.Kind, payload []byte) error {
	_, err := d.Write(clientproto.AppendFrame(nil, kind, payload))
	return err
}

func (d dialled) await(kinds ...clientproto.Kind) (clientproto.Kind, []byte) {
	for {
		kind, payload, err := clientproto.ReadLineFrame(d, nil)
		if must(0, err); slices.Contains(kinds, kind) {
			return kind, payload
		}
	}
}

func stamped(at time.Duration, number uint64) []byte {
	return codec.Uint(codec.Uint(nil, at.Microseconds()), number)
}

func TestTheTimeOnASlowLineWidensAnEventsAge(t *testing.T) {
	t.Parallel()
	const way = 1200 * time.Millisecond
	node, answered := streamtest.Start(t, 1), time.Now()
	file, sent := smallFile(t), ring.Now()
	time.Sleep(way)
	d := dial(t, node, answered)
	must(0, d.send(clientproto.Open, file[:ring.HeaderBytes]))
	must(0, d.send(clientproto.Poll, stamped(sent, 0)))
	must(0, d.send(clientproto.RingBytes, append(stamped(sent, 0), file[ring.HeaderBytes+8:]...)))
	eventually(t, "the events have come", func() bool { return len(node.Events()) >= 20 })
	if e := node.Events()[0]; e.Age+e.Earlier < way {
		t.Errorf("an event of %v ago is %v old, or %v more", way, e.Age, e.Earlier)
	}
}

func TestRollsNarrowTheSpanOfALineThatOpenedSlowly(t *testing.T) {
	t.Parallel()
	node, file := streamtest.Start(t, 1), smallFile(t)
	d := dial(t, node, time.Now().Add(-time.Hour))
	must(0, d.send(clientproto.Open, file[:ring.HeaderBytes]))
	must(0, d.send(clientproto.Poll, stamped(ring.Now(), 0)))
	_, number := d.await(clientproto.RingRoll)
	must(0, d.send(clientproto.RingTail, codec.Uint(number, 0)))
	must(0, d.send(clientproto.RingBytes, append(stamped(ring.Now(), 0), file[ring.HeaderBytes+8:]...)))
	eventually(t, "the events have come", func() bool { return len(node.Events()) >= 20 })
	if e := node.Events()[0]; e.Earlier > time.Minute {
		t.Errorf("an event may be %v older than it seems", e.Earlier)
	}
}

// largeRing has events of all sizes, and returns their number.
func largeRing(dir string) (*ring.Writer, int) {
	w := write(dir, "shop", 8<<20, 10_000)
	for i := range 5 {
		e := event.Event{Entity: "parcel", Key: fmt.Sprint("large", i), Type: "paid", ID: event.ID{Source: "s", Seq: 1}, Attrs: fmt.Appendf(nil, `{"note":%q}`, strings.Repeat("x", 50_000*(i+1)))}
		w.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &e), nil)
	}
	return w, 10_005
}

func keysAt(node *streamtest.Node) map[string]bool {
	keys := map[string]bool{}
	for _, e := range node.Events() {
		keys[e.Key] = true
	}
	return keys
}

func TestAPumpGetsLittleRoomButEnoughForAnyRecord(t *testing.T) {
	t.Parallel()
	node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
	w, events := largeRing(dir)
	defer w.Close(0)
	d := dial(t, node, time.Now())
	must(0, d.send(clientproto.Open, must(os.ReadFile(dir + "/shop.ring"))[:ring.HeaderBytes]))
	for sent, p := uint64(0), (ring.Progress{}); p.Settled < w.Tail(); {
		must(0, d.send(clientproto.Poll, stamped(ring.Now(), 0)))
		_, payload := d.await(clientproto.Progress)
		if p, _ = ring.ParseProgress(payload); p.Room-p.Read > 3*event.MaxBytes || p.Room < sent {
			t.Fatalf("with %d bytes sent, the progress is %+v", sent, p)
		}
		for sent < min(p.Room, w.Tail()) {
			b := make([]byte, p.Room-sent)
			b = b[:w.Read(b, sent)]
			must(0, d.send(clientproto.RingBytes, append(stamped(ring.Now(), sent), b...)))
			sent += uint64(len(b))
		}
		time.Sleep(time.Millisecond)
	}
	if got := len(keysAt(node)); got != events {
		t.Errorf("the node has %d of %d events", got, events)
	}
}

// Each adopter is killed after a few blocks, and the next goes on from the progress that it has stored.
func TestAnAdoptionGoesOnFromItsProgress(t *testing.T) {
	for _, missing := range []uint64{0, 3} {
		t.Run(fmt.Sprint("without block ", missing), func(t *testing.T) {
			t.Parallel()
			node, dir := streamtest.Start(t, 1), streamtest.Spool(t)
			w, events := largeRing(dir)
			w.Close(0)
			file := must(os.ReadFile(dir + "/shop.ring"))
			for kind := clientproto.Progress; kind != clientproto.Delivered; {
				d, free := dial(t, node, time.Now()), must(ring.ParseHeader(file)).Progress.Free
				must(0, d.send(clientproto.Poll, codec.Bytes(stamped(ring.Now(), 1), ring.Boot())))
				must(0, d.send(clientproto.FileBytes, file[:ring.HeaderBytes]))
				slots := slices.DeleteFunc(slices.Collect(slices.Chunk(file[ring.HeaderBytes:], ring.SlotBytes)), func(slot []byte) bool {
					_, _, needed := ring.ParseSlot(slot, free)
					return !needed || binary.LittleEndian.Uint64(slot) == missing
				})
				some := append(slots, nil)[:min(len(slots)+1, 7)]
				for _, slot := range some {
					must(0, d.send(clientproto.FileBytes, slot))
				}
				if some[len(some)-1] == nil {
					kind, _ = d.await(clientproto.Delivered)
				} else {
					_, payload := d.await(clientproto.Progress)
					if copy(file[192:], payload); must(ring.ParseHeader(file)).Progress.Free <= free {
						t.Fatalf("the progress has not passed %d", free)
					}
				}
				d.Close()
			}
			if got, senders := len(keysAt(node)), node.Senders(); missing == 0 && (got != events || !senders["shop"]) ||
				missing > 0 && (got < events-2000 || senders["shop"] || !senders["shop/1"]) {
				t.Errorf("the node has %d of %d events, and the senders are %v", got, events, senders)
			}
		})
	}
}

func TestAPumpIsAskedToSearchThoughNoLineChanges(t *testing.T) {
	t.Parallel()
	d := dial(t, streamtest.Start(t, 1), time.Now())
	must(0, d.send(clientproto.Open, append(smallFile(t)[:ring.HeaderBytes], "0 1 2"...)))
	for range 2 {
		d.await(clientproto.Look)
		must(0, d.send(clientproto.Look, nil))
	}
}
