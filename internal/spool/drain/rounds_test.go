package drain_test

import (
	"context"
	"fmt"
	"io"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/sys/poll"
	"rove.example/rove/internal/verify/streamtest"
)

// bridge passes what comes down a pipe on to a stream.
type bridge struct{ io.WriteCloser }

func (b bridge) Data(unused []byte) (int, error) { return b.Write(unused) }

func (b bridge) Closed(error) { b.Close() }

// piped is a node as a drainer in a real one has it.
func piped(t *testing.T, node *streamtest.Node) []drain.Node {
	poller, err := poll.Start(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return []drain.Node{{Name: "piped", Dial: func(ctx context.Context) (*clientproto.Conn, error) {
		stream, err := node.Itself()[0].Dial(ctx)
		if err != nil {
			return nil, err
		}
		pipe := poll.NewPipe()
		near, _ := poller.Adopt(pipe) // only a socket can fail
		near.Serve(bridge{stream}, nil)
		go func() {
			defer near.Close(nil)
			for {
				kind, payload, err := clientproto.ReadFrame(stream.Reader, nil)
				if err != nil {
					return
				}
				near.Write(nil, clientproto.AppendFrame(nil, kind, payload))
			}
		}()
		return &clientproto.Conn{Conn: pipe, Greeting: stream.Greeting, Clocks: true, Ages: true}, nil
	}}}
}

// visited is a life that counts who looks at its ring.
type visited struct {
	life
	inRounds, alone *atomic.Int64
	blocked         atomic.Pointer[chan struct{}]
}

func (v *visited) Look() drain.Clock {
	if until := v.blocked.Load(); until != nil {
		<-*until
	}
	if strings.Contains(string(debug.Stack()), "(*Rounds).visit") {
		v.inRounds.Add(1)
	} else {
		v.alone.Add(1)
	}
	return drain.Clock{Now: ring.Now(), Known: true}
}

func TestCalmRingsAreVisitedInRoundsAndOneThatBlocksStopsNoOther(t *testing.T) {
	t.Parallel()
	var (
		rounds          drain.Rounds
		inRounds, alone atomic.Int64
		all             []*visited
	)
	rounds.SetBeat(limits.Beat, time.Now())
	nodes := piped(t, streamtest.Start(t, 1))
	for i := range 10 {
		v := &visited{inRounds: &inRounds, alone: &alone}
		v.process = &process{identity: ring.Identity{Process: fmt.Sprint("shop.", i), Buffer: 32 << 20, Window: 1024, GiveUp: time.Hour}}
		v.ring, _ = ring.NewWriter(v.identity, "", 0)
		v.Drainer = drain.New(v, drain.Config{Identity: v.identity, Nodes: nodes, Rounds: &rounds})
		all = append(all, v)
		go v.Run(t.Context())
	}
	emit := func(rings []*visited, count uint64) {
		for range count {
			for _, v := range rings {
				e := event.Event{Entity: "parcel", Key: fmt.Sprint(v.ring.Tail()), Type: "scanned", ID: event.ID{Source: v.identity.Process + "#0", Seq: 1}}
				v.ring.Append(ring.NoLimit, clientproto.Events, clientproto.AppendEvent(nil, &e), nil)
				v.Arm()
			}
			time.Sleep(limits.Beat / 2)
		}
		for _, v := range rings {
			eventually(t, "the ring is settled", func() bool { return v.settled() == v.ring.Tail() })
		}
	}
	emit(all, 2)
	alone.Store(0)
	if emit(all, 20); alone.Load() > 0 || inRounds.Load() == 0 {
		t.Errorf("drainers woke for %d looks, and the rounds took %d", alone.Load(), inRounds.Load())
	}

	until := make(chan struct{})
	defer close(until)
	all[0].blocked.Store(&until)
	all[0].Arm()
	emit(all[1:], 10)
}
