package rovegrpc_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

type jsonCodec struct{}

func (jsonCodec) Name() string                    { return "json" }
func (jsonCodec) Marshal(m any) ([]byte, error)   { return protojson.Marshal(m.(proto.Message)) }
func (jsonCodec) Unmarshal(b []byte, m any) error { return protojson.Unmarshal(b, m.(proto.Message)) }

func init() { encoding.RegisterCodec(jsonCodec{}) }

// payments pays for the parcel that each request names.
type payments struct {
	pb.UnimplementedTestServiceServer
	rove   *client.Client
	tokens chan string // of unary requests
}

func (p payments) UnaryCall(ctx context.Context, r *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	if len(metadata.ValueFromIncomingContext(ctx, "grpc-previous-rpc-attempts")) > 0 {
		return &pb.SimpleResponse{}, nil
	}
	key := string(r.Payload.Body)
	p.rove.Emit(ctx, "parcel", key, "paid")
	if key == "panic" {
		panic("a bug")
	}
	return nil, status.Error(codes.Unavailable, "try again")
}

func (p payments) EmptyCall(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	p.tokens <- strings.Join(metadata.ValueFromIncomingContext(ctx, rovegrpc.MetadataKey), ",")
	return &pb.Empty{}, nil
}

// StreamingInputCall pays once the upload has ended.
func (p payments) StreamingInputCall(stream pb.TestService_StreamingInputCallServer) error {
	first, err := stream.Recv()
	for err == nil {
		_, err = stream.Recv()
	}
	p.rove.Emit(stream.Context(), "parcel", string(first.GetPayload().GetBody()), "paid")
	return stream.SendAndClose(&pb.StreamingInputCallResponse{})
}

func (p payments) FullDuplexCall(stream pb.TestService_FullDuplexCallServer) error {
	err := stream.SendHeader(nil)
	for err == nil {
		var r *pb.StreamingOutputCallRequest
		if r, err = stream.Recv(); err != nil {
			break
		}
		if len(r.ProtoReflect().GetUnknown()) > 0 {
			return status.Error(codes.Internal, "the handler saw a token")
		}
		p.rove.Emit(stream.Context(), "parcel", string(r.Payload.Body), "paid")
		err = stream.Send(&pb.StreamingOutputCallResponse{Payload: r.Payload})
	}
	return err
}

// oldMessage is a request or a response of FullDuplexCall, as generators wrote it before google.golang.org/protobuf.
type oldMessage struct {
	Request          *pb.Payload `protobuf:"bytes,3,opt,name=request"`
	XXX_unrecognized []byte      //nolint:revive // the generator's name
}

func (m *oldMessage) Reset()       { *m = oldMessage{} }
func (*oldMessage) String() string { return "" }
func (*oldMessage) ProtoMessage()  {}

// bareMessage is an oldMessage that keeps no unknown fields.
type bareMessage struct {
	Request *pb.Payload `protobuf:"bytes,3,opt,name=request"`
}

func (m *bareMessage) Reset()       { *m = bareMessage{} }
func (*bareMessage) String() string { return "" }
func (*bareMessage) ProtoMessage()  {}

func answerPanics(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (_ any, err error) {
	defer func() {
		if recover() != nil {
			err = status.Error(codes.Internal, "a panic")
		}
	}()
	return handler(ctx, request)
}

const retries = `{"methodConfig":[{"name":[{}],"retryPolicy":
	{"maxAttempts":2,"initialBackoff":"0.001s","maxBackoff":"0.001s","backoffMultiplier":1,"retryableStatusCodes":["UNAVAILABLE"]}}]}`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestCrossings(t *testing.T) {
	fleet := localtest.NewFleet(t, rules, "--pending-timeout=2s")
	caller, callee := fleet.Client(), payments{rove: fleet.Client(), tokens: make(chan string, 1)}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	server := grpc.NewServer(append(rovegrpc.ServerOptions(callee.rove), grpc.UnaryInterceptor(answerPanics))...)
	pb.RegisterTestServiceServer(server, callee)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	// dial reaches the test's server, whatever the name.
	dial := func(name string) pb.TestServiceClient {
		conn := must(grpc.NewClient("passthrough:///"+name, append(rovegrpc.DialOptions(caller),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(retries),
			grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }))...))
		t.Cleanup(func() { conn.Close() })
		return pb.NewTestServiceClient(conn)
	}
	stub := dial("payments:443")
	// converse clears, has paid and releases each parcel on one stream, which it then cancels.
	converse := func(t *testing.T, stub pb.TestServiceClient, keys []string, options ...grpc.CallOption) {
		ctx, cancel := context.WithCancel(client.Fork(t.Context()))
		defer cancel()
		stream := must(stub.FullDuplexCall(ctx, options...))
		for _, key := range keys {
			caller.Emit(ctx, "parcel", key, "cleared")
			request := &pb.StreamingOutputCallRequest{Payload: &pb.Payload{Body: []byte(key)}}
			reply := must(must(stream, stream.Send(request)).Recv())
			if !proto.Equal(reply, &pb.StreamingOutputCallResponse{Payload: request.Payload}) || len(request.ProtoReflect().GetUnknown()) > 0 {
				t.Errorf("the messages were changed: %v, %v", request, reply)
			}
			caller.Emit(ctx, "parcel", key, "released")
		}
	}

	t.Run("every message of a stream, after an early header", func(t *testing.T) {
		var keys []string
		for i := range 400 { // more than a header holds
			keys = append(keys, fmt.Sprint("KP", 1_000_000_000+i))
		}
		converse(t, stub, keys)
		converse(t, dial("payments.example.com:443"), []string{"sealed"})
		for _, key := range []string{keys[0], keys[1], keys[399], "sealed"} {
			fleet.Want(key, verdict.Satisfied, "there", "back")
		}
	})

	for key, c := range map[string]struct {
		request, reply any
	}{
		"old":  {&oldMessage{Request: &pb.Payload{Body: []byte("old")}}, &oldMessage{}},
		"bare": {&bareMessage{Request: &pb.Payload{Body: []byte("bare")}}, &bareMessage{}},
	} {
		t.Run(key+" generated code", func(t *testing.T) {
			ctx := client.Fork(t.Context())
			stream := must(stub.FullDuplexCall(ctx))
			caller.Emit(ctx, "parcel", key, "cleared")
			if err := errors.Join(stream.SendMsg(c.request), stream.RecvMsg(c.reply)); err != nil {
				t.Fatal(err)
			}
			caller.Emit(ctx, "parcel", key, "released")
			fleet.Want(key, verdict.Satisfied, "there", "back")
		})
	}

	t.Run("a codec that cannot carry tokens", func(t *testing.T) {
		converse(t, stub, []string{"json"}, grpc.CallContentSubtype("json"))
		fleet.Want("json", verdict.Inconclusive, "there", "back")
	})

	t.Run("a half-close", func(t *testing.T) {
		for key, want := range map[string]verdict.Outcome{"closed": verdict.Satisfied, "uncleared": verdict.Violated} {
			ctx := client.Fork(t.Context())
			stream := must(stub.StreamingInputCall(ctx))
			must(0, stream.Send(&pb.StreamingInputCallRequest{Payload: &pb.Payload{Body: []byte(key)}}))
			if want == verdict.Satisfied {
				caller.Emit(ctx, "parcel", key, "cleared")
			}
			must(stream.CloseAndRecv())
			caller.Emit(ctx, "parcel", key, "released")
			fleet.Want(key, want, "there", "back")
		}
	})

	for key, want := range map[string]codes.Code{"retry": codes.OK, "panic": codes.Internal} {
		t.Run(key, func(t *testing.T) {
			ctx := caller.Emit(t.Context(), "parcel", key, "cleared")
			if _, err := stub.UnaryCall(ctx, &pb.SimpleRequest{Payload: &pb.Payload{Body: []byte(key)}}); status.Code(err) != want {
				t.Fatal(err)
			}
			caller.Emit(ctx, "parcel", key, "released")
			fleet.Want(key, verdict.Satisfied, "there", "back")
		})
	}

	t.Run("a public host gets a sealed token", func(t *testing.T) {
		ctx := caller.Emit(t.Context(), "parcel", "private", "cleared")
		ctx = metadata.AppendToOutgoingContext(ctx, rovegrpc.MetadataKey, caller.Header(ctx)) // as a gateway copies it
		for name, plain := range map[string]bool{"payments:443": true, "api.example.com:443": false} {
			must(dial(name).EmptyCall(ctx, &pb.Empty{}))
			text := <-callee.tokens
			if data := must(base64.RawURLEncoding.DecodeString(text[3:])); strings.Contains(string(data), "private") != plain {
				t.Errorf("%s got %q", name, text)
			}
		}
	})
}
