package rovegrpc_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"slices"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"rove.example/rove/client"
)

// emptyMessage is gRPC's frame for a message with no fields.
var emptyMessage = make([]byte, 5)

func plainHTTP2() *http.Protocols {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	return protocols
}

// overHTTP has the caller reach a handler that speaks gRPC under the HTTP middleware, as connect-go's do.
func (c *conversation) overHTTP(handle func(ctx context.Context, send func())) {
	c.underMiddleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/grpc")
		handle(r.Context(), func() {
			must(w.Write(emptyMessage))
			if r.URL.Path != "/Parcels/Whole" {
				must(0, http.NewResponseController(w).Flush())
			}
		})
		w.Header().Set(http.TrailerPrefix+"Grpc-Status", "0")
	}))
}

func TestAReplyFromUnderTheMiddlewareCarriesOrder(t *testing.T) {
	for _, method := range []string{"/Parcels/Whole", "/Parcels/Flushed"} {
		c := converse(t, nil)
		c.overHTTP(func(ctx context.Context, send func()) { c.callee.Emit(ctx, "parcel", "P1", "paid"); send() })
		must(0, c.conn.Invoke(c.ctx, method, wrapperspb.String(""), &wrapperspb.StringValue{}))
		c.caller.Emit(c.ctx, "parcel", "P1", "released")
		if past := c.pastOfRelease(); past != "paid" {
			t.Errorf("after %s, the release follows %q", method, past)
		}
	}
}

func TestAStreamFromUnderTheMiddlewareMakesItsLaterKeysUnsure(t *testing.T) {
	for name, test := range map[string]struct {
		past string
		work func(c *conversation, stream grpc.ClientStream, cancel func()) context.Context
	}{
		"in part": {"missing", func(c *conversation, stream grpc.ClientStream, _ func()) context.Context {
			c.receive(stream, 2)
			return c.ctx
		}},
		"to its end": {"missing", func(c *conversation, stream grpc.ClientStream, _ func()) context.Context {
			c.receive(stream, 3)
			return c.ctx
		}},
		"until it is cancelled": {"missing", func(c *conversation, stream grpc.ClientStream, cancel func()) context.Context {
			c.receive(stream, 2)
			cancel()
			c.receive(stream, 1)
			return c.ctx
		}},
		"for a message's worker": {"missing", func(c *conversation, stream grpc.ClientStream, _ func()) context.Context {
			c.receive(stream, 2)
			worker := client.Fork(c.ctx)
			aside(func() { c.receive(stream, 1) })
			return worker
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := converse(t, nil)
			c.overHTTP(func(ctx context.Context, send func()) {
				send()
				c.callee.Emit(ctx, "parcel", "P1", "paid")
				send()
				if name == "until it is cancelled" {
					<-ctx.Done()
				}
			})
			ctx, cancel := context.WithCancel(c.ctx)
			defer cancel()
			stream := must(c.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, "/Parcels/Watch"))
			must(0, stream.SendMsg(wrapperspb.String("")))
			c.caller.Emit(test.work(c, stream, cancel), "parcel", "P1", "released")
			c.wantReleaseAfter(test.past)
		})
	}
}

func TestACallerOverHTTPIsInDoubtUntilAStreamsEnd(t *testing.T) {
	for _, past := range []string{"missing", "paid"} {
		c := converse(t, paysInSecondMessage)
		request := must(http.NewRequestWithContext(c.ctx, http.MethodPost, "http://"+c.conn.Target()+"/Parcels/Talk", bytes.NewReader(emptyMessage)))
		request.Header.Set("Content-Type", "application/grpc")
		response, err := c.caller.Transport(&http.Transport{Protocols: plainHTTP2()}).RoundTrip(request)
		must(0, err)
		head := slices.Clone(emptyMessage)
		must(io.ReadFull(response.Body, head))
		must(io.CopyN(io.Discard, response.Body, int64(binary.BigEndian.Uint32(head[1:]))))
		if past == "paid" {
			must(io.Copy(io.Discard, response.Body))
		}
		c.caller.Emit(c.ctx, "parcel", "P1", "released")
		response.Body.Close()
		if got := c.pastOfRelease(); got != past {
			t.Errorf("the release follows %q, want %q", got, past)
		}
	}
}
