package rovegrpc_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
)

func paysInSecondMessage(c *conversation, stream grpc.ServerStream) error {
	err := stream.SendMsg(wrapperspb.String("welcome"))
	c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
	return errors.Join(err, stream.SendMsg(wrapperspb.String("paid")))
}

func (c *conversation) receive(stream grpc.ClientStream, messages int) {
	for range messages {
		_ = stream.RecvMsg(&wrapperspb.StringValue{}) // the third is the end
	}
}

func TestAStreamReachesTheFlowThatReadsIt(t *testing.T) {
	for name, test := range map[string]struct {
		past string
		work func(c *conversation, read func(grpc.ClientStream)) context.Context
	}{
		"after Join": {"paid", func(c *conversation, read func(grpc.ClientStream)) context.Context {
			parent := client.Fork(c.ctx)
			stream := c.open()
			client.Join(parent, c.ctx)
			read(stream)
			return parent
		}},
		"in a branch": {"missing", func(c *conversation, read func(grpc.ClientStream)) context.Context {
			stream, branch := c.open(), client.Fork(c.ctx)
			read(stream)
			return branch
		}},
		"in a branch that hands the message on": {"missing", func(c *conversation, read func(grpc.ClientStream)) context.Context {
			stream, branch := c.open(), client.Fork(c.ctx)
			read(stream)
			return c.caller.Import(branch)
		}},
		"in a branch that is joined": {"paid", func(c *conversation, read func(grpc.ClientStream)) context.Context {
			stream, branch := c.open(), client.Fork(c.ctx)
			read(stream)
			return client.Join(c.ctx, branch)
		}},
		"and the branch for that message": {"paid", func(c *conversation, read func(grpc.ClientStream)) context.Context {
			read(c.open())
			return client.Fork(c.ctx)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, messages := range []int{2, 3} {
				c := converse(t, paysInSecondMessage)
				ctx := test.work(c, func(stream grpc.ClientStream) { c.receive(stream, messages) })
				c.caller.Emit(ctx, "parcel", "P1", "released")
				if past := c.pastOfRelease(); past != test.past {
					t.Errorf("after %d reads, the release follows %q", messages, past)
				}
			}
		})
	}
}

func TestAStreamSendsTheFlowThatJoinedIt(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		err := stream.RecvMsg(&wrapperspb.StringValue{})
		c.callee.Emit(stream.Context(), "parcel", "P1", "released")
		return err
	})
	parent := client.Fork(c.ctx)
	stream := c.open()
	c.caller.Emit(client.Join(parent, c.ctx), "parcel", "P1", "paid")
	must(0, stream.SendMsg(wrapperspb.String("paid")))
	c.receive(stream, 1)
	c.wantReleaseAfter("paid")
}

// pastOfAWatcher has one call's handler pay, and then send on another's stream.
func pastOfAWatcher(t *testing.T, joins bool) string {
	watchers := make(chan grpc.ServerStream, 1)
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		var request wrapperspb.StringValue
		if err := stream.RecvMsg(&request); err != nil || request.Value == "watch" {
			watchers <- stream
			<-stream.Context().Done()
			return err
		}
		watcher := <-watchers
		if c.callee.Emit(stream.Context(), "parcel", "P1", "paid"); joins {
			client.Join(watcher.Context(), stream.Context())
		}
		return errors.Join(watcher.SendMsg(&request), stream.SendMsg(&request))
	})
	stream := c.open()
	must(0, stream.SendMsg(wrapperspb.String("watch")))
	must(0, c.conn.Invoke(client.Fork(t.Context()), "/Parcels/Pay", wrapperspb.String("pay"), &wrapperspb.StringValue{}))
	must(0, stream.RecvMsg(&wrapperspb.StringValue{}))
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	return c.pastOfRelease()
}

func TestAHandlerThatSendsOnAnothersStreamKeepsItsEdge(t *testing.T) {
	if past := pastOfAWatcher(t, true); past != "paid" {
		t.Errorf("after Join, the release follows %q", past)
	}
	if past := pastOfAWatcher(t, false); past != "missing" {
		t.Errorf("with no Join, the release follows %q, and is not unsure", past)
	}
}

func TestAHandlersBranchMayReadItsStream(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		branch := client.Fork(stream.Context())
		err := stream.RecvMsg(&wrapperspb.StringValue{})
		c.callee.Emit(branch, "parcel", "P1", "released")
		return err
	})
	stream := c.open()
	c.caller.Emit(c.ctx, "parcel", "P1", "paid")
	must(0, stream.SendMsg(wrapperspb.String("paid")))
	c.receive(stream, 1)
	c.wantReleaseAfter("missing")
}

func TestAHandlersOwnErrorMarksNobody(t *testing.T) {
	for _, code := range []codes.Code{codes.ResourceExhausted, codes.Internal} {
		c := converse(t, func(_ *conversation, stream grpc.ServerStream) error {
			must(0, stream.SetHeader(metadata.Pairs("request-id", "1")))
			return status.Error(code, "not now")
		})
		unary := c.conn.Invoke(c.ctx, "/Parcels/Pay", wrapperspb.String(""), &wrapperspb.StringValue{})
		upload := must(c.conn.NewStream(c.ctx, &grpc.StreamDesc{ClientStreams: true}, "/Parcels/Pay")).RecvMsg(&wrapperspb.StringValue{})
		c.caller.Emit(c.ctx, "parcel", "P1", "released")
		if past := c.pastOfRelease(); past != "" || status.Code(unary) != code || status.Code(upload) != code {
			t.Errorf("after %v and %v, the release follows %q", unary, upload, past)
		}
	}
}

// aside runs work on a goroutine of its own, and waits for it.
func aside(work func()) {
	var group sync.WaitGroup
	group.Go(work)
	group.Wait()
}

func TestAnOlderWorkerFollowsAMessageThatItIsHanded(t *testing.T) {
	c := converse(t, paysInSecondMessage)
	stream := c.open()
	c.receive(stream, 1)
	branch, inbox := client.Fork(c.ctx), make(chan string)
	var worker sync.WaitGroup
	worker.Go(func() {
		if <-inbox == "paid" {
			c.caller.Emit(branch, "parcel", "P1", "released")
		}
	})
	var message wrapperspb.StringValue
	err := stream.RecvMsg(&message)
	inbox <- message.GetValue()
	worker.Wait()
	if err != nil || message.GetValue() != "paid" {
		t.Fatalf("got %q and %v", message.GetValue(), err)
	}
	c.wantReleaseAfter("missing")
}

func paysFor(keys ...string) func(*conversation, grpc.ServerStream) error {
	return func(c *conversation, stream grpc.ServerStream) error {
		for _, key := range keys {
			c.callee.Emit(stream.Context(), "parcel", key, "paid")
			if err := stream.SendMsg(wrapperspb.String(key)); err != nil {
				return err
			}
		}
		return nil
	}
}

func TestAPoolThatBeganAfterAGreetingMarksItsCallees(t *testing.T) {
	c := converse(t, paysFor("hello", "P0", "P1"))
	stream := c.open()
	c.receive(stream, 1)
	worker := client.Fork(c.ctx)
	c.receive(stream, 2)
	aside(func() {
		past := c.caller.Past(client.Fork(worker))
		for key, want := range map[string]bool{"hello": false, "P0": true, "P1": true, "other": false} {
			if got := past.Latest("parcel", key); slices.Contains(got, causal.Lost) != want {
				t.Errorf("%s follows %v", key, got)
			}
		}
	})
}

func TestAWorkerThatIsHandedOneMessageMarksItsCallees(t *testing.T) {
	for _, earlierBranch := range []bool{false, true} {
		c := converse(t, paysFor("hello", "P1"))
		stream := c.open()
		if earlierBranch {
			client.Fork(c.ctx)
		}
		c.receive(stream, 1)
		worker := client.Fork(c.ctx)
		c.receive(stream, 1)
		aside(func() {
			c.caller.Emit(c.caller.Import(t.Context(), c.caller.Export(worker)), "parcel", "P1", "released")
		})
		c.wantReleaseAfter("missing")
	}
}

// A read with a timeout takes a new goroutine each time.
func TestAWorkerIsNotMarkedForItsOwnMessage(t *testing.T) {
	c := converse(t, paysFor("P0", "P1", "P2"))
	stream := c.open()
	var workers []context.Context
	for range 3 {
		aside(func() { c.receive(stream, 1) })
		workers = append(workers, client.Fork(c.ctx))
		if len(workers) == 2 {
			c.caller.Emit(workers[1], "parcel", "P1", "picked")
		}
	}
	c.caller.Emit(c.caller.Import(t.Context(), c.caller.Export(workers[1])), "parcel", "P1", "loaded")
	c.caller.Emit(workers[1], "parcel", "P1", "released")
	if past := c.pastOfRelease(); strings.Contains(past, "missing") || !strings.Contains(past, "paid") {
		t.Errorf("the release follows %q", past)
	}
}

func TestABranchThatMayHaveBeenHandedAMessageIsMarked(t *testing.T) {
	c := converse(t, paysInSecondMessage)
	stream, branch := c.open(), client.Fork(c.ctx)
	c.receive(stream, 2)
	aside(func() { c.caller.Emit(branch, "parcel", "P1", "released") })
	c.wantReleaseAfter("missing")
}

func TestAHeaderThatIsSentByItsContextCarriesOrder(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		ctx, cancel := context.WithCancel(stream.Context())
		defer cancel()
		if err := errors.Join(grpc.SetHeader(ctx, metadata.Pairs("request-id", "1")), grpc.SetSendCompressor(ctx, "identity")); err != nil {
			t.Error(err)
		}
		c.callee.Emit(ctx, "parcel", "P1", "paid")
		return errors.Join(grpc.SendHeader(ctx, nil), stream.RecvMsg(&wrapperspb.StringValue{}))
	})
	must(c.open().Header())
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	c.wantReleaseAfter("paid")
}

func TestAHeaderThatPassesTheInterceptorByMakesItsReaderUnsureForNow(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		return errors.Join(sendBareHeader(stream), stream.RecvMsg(&wrapperspb.StringValue{}))
	})
	stream := c.open()
	must(stream.Header())
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	c.wantReleaseAfter("missing")
	must(0, stream.CloseSend())
	c.receive(stream, 1)
	c.caller.Emit(c.ctx, "parcel", "P2", "released")
	must(0, c.caller.Flush(c.ctx))
	if past := c.node.Past("P2", "released"); past != nil {
		t.Errorf("after the stream's end, another key's release follows %q", past)
	}
}

// A worker for each message emits when later messages about its key have come, and their parent joins them.
func TestAWorkerThatImportsFollowsJustItsMessage(t *testing.T) {
	c := converse(t, paysFor("P0", "P1", "P1", "P2"))
	stream := c.open()
	var workers []context.Context
	for range 4 {
		c.receive(stream, 1)
		workers = append(workers, c.caller.Import(c.ctx))
	}
	c.caller.Emit(workers[1], "parcel", "P1", "released")
	c.wantReleaseAfter("paid")
}

func TestForkedWorkersLeaveTheirParentSure(t *testing.T) {
	c := converse(t, paysFor("P0", "P1", "P2"))
	stream := c.open()
	c.receive(stream, 1)
	worker := client.Fork(c.ctx)
	c.receive(stream, 3)
	c.caller.Emit(client.Join(c.ctx, c.caller.Emit(worker, "parcel", "P0", "loaded")), "parcel", "P1", "released")
	c.wantReleaseAfter("paid")
}

// Nothing shows whether the branch or its parent sends the message.
func TestAMessageIsUnsureForTheEventsOfABranchUntilThatIsJoined(t *testing.T) {
	for joins, want := range map[bool]string{false: "missing", true: "paid"} {
		c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
			err := stream.RecvMsg(&wrapperspb.StringValue{})
			c.callee.Emit(stream.Context(), "parcel", "P1", "released")
			return err
		})
		stream := c.open()
		if branch := c.caller.Emit(client.Fork(c.ctx), "parcel", "P1", "paid"); joins {
			client.Join(c.ctx, branch)
		}
		must(0, stream.SendMsg(wrapperspb.String("paid")))
		c.receive(stream, 1)
		c.wantReleaseAfter(want)
	}
}

func TestAHandlerThatCannotFollowAMessageIsUnsure(t *testing.T) {
	for name, size := range map[string]int{"an interceptor has imported its flow": 1, "the message is too large": 5 << 20} {
		t.Run(name, func(t *testing.T) {
			released := make(chan struct{})
			c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
				defer close(released)
				ctx := stream.Context()
				if size == 1 {
					ctx = c.callee.Import(ctx)
				}
				err := stream.RecvMsg(&wrapperspb.StringValue{})
				c.callee.Emit(ctx, "parcel", "P1", "released")
				return err
			})
			stream := c.open()
			c.caller.Emit(c.ctx, "parcel", "P1", "paid")
			_ = stream.SendMsg(wrapperspb.String(strings.Repeat("x", size))) // the server may have refused it by its end
			<-released
			c.wantReleaseAfter("missing")
		})
	}
}

func TestACallerThatCannotReadALaterMessageIsUnsure(t *testing.T) {
	c := converse(t, func(c *conversation, stream grpc.ServerStream) error {
		must(0, stream.SendMsg(wrapperspb.String("welcome")))
		c.callee.Emit(stream.Context(), "parcel", "P1", "paid")
		return stream.SendMsg(wrapperspb.String(strings.Repeat("x", 5<<20)))
	})
	c.receive(c.open(), 2)
	c.caller.Emit(c.ctx, "parcel", "P1", "released")
	c.wantReleaseAfter("missing")
}
