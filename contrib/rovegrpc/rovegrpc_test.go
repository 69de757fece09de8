package rovegrpc_test

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

const rules = `
entity: parcel
rules:
  - {name: there, when: paid, require: cleared}
  - {name: back, when: released, require: cleared -> paid}
  - {name: trailer, when: delivered, require: billed}
  - {name: too-soon, when: released, forbid: billed}
`

type service struct {
	pb.UnimplementedTestServiceServer
	rove *client.Client
}

func (s service) EmptyCall(ctx context.Context, _ *pb.Empty) (*pb.Empty, error) {
	s.rove.Emit(ctx, "parcel", "P1", "paid")
	return &pb.Empty{}, nil
}

func (s service) UnaryCall(ctx context.Context, _ *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	s.rove.Emit(ctx, "parcel", "P1", "paid")
	return nil, status.Error(codes.Aborted, "no receipt")
}

func (s service) StreamingInputCall(stream pb.TestService_StreamingInputCallServer) error {
	defer s.rove.Emit(stream.Context(), "parcel", "P1", "paid")
	return stream.SendAndClose(&pb.StreamingInputCallResponse{})
}

func (s service) StreamingOutputCall(_ *pb.StreamingOutputCallRequest, stream pb.TestService_StreamingOutputCallServer) error {
	s.rove.Emit(stream.Context(), "parcel", "P1", "paid")
	defer s.rove.Emit(stream.Context(), "parcel", "P1", "billed")
	return stream.Send(&pb.StreamingOutputCallResponse{})
}

// connect returns a stub, and the context of a caller that has cleared the parcel.
func connect(t *testing.T) (context.Context, *localtest.Fleet, *client.Client, pb.TestServiceClient) {
	t.Helper()
	fleet := localtest.NewFleet(t, rules)
	caller, callee := fleet.Client(), fleet.Client()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(rovegrpc.ServerOptions(callee)...)
	pb.RegisterTestServiceServer(server, service{rove: callee})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	conn, err := grpc.NewClient(listener.Addr().String(), append(rovegrpc.DialOptions(caller), grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return caller.Emit(t.Context(), "parcel", "P1", "cleared"), fleet, caller, pb.NewTestServiceClient(conn)
}

func TestCallsWithOneReply(t *testing.T) {
	for name, call := range map[string]func(context.Context, pb.TestServiceClient) error{
		"unary": func(ctx context.Context, stub pb.TestServiceClient) error {
			_, err := stub.EmptyCall(ctx, &pb.Empty{})
			return err
		},
		"failing": func(ctx context.Context, stub pb.TestServiceClient) error {
			if _, err := stub.UnaryCall(ctx, &pb.SimpleRequest{}); status.Code(err) != codes.Aborted {
				return errors.Join(errors.New("the call was not aborted"), err)
			}
			return nil
		},
		"client stream": func(ctx context.Context, stub pb.TestServiceClient) error {
			stream, err := stub.StreamingInputCall(ctx)
			if err == nil {
				_, err = stream.CloseAndRecv()
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, fleet, caller, stub := connect(t)
			if err := call(ctx, stub); err != nil {
				t.Fatal(err)
			}
			caller.Emit(ctx, "parcel", "P1", "released")
			fleet.Want("P1", verdict.Satisfied, "there", "back")
		})
	}
}

func TestAServerReadsAPlainCallersBaggage(t *testing.T) {
	fleet := localtest.NewFleet(t, rules)
	first, callee := fleet.Client(), fleet.Client()
	request := metadata.Pairs("baggage", "tenant=7,rove="+first.Export(first.Emit(t.Context(), "parcel", "P1", "cleared")))
	handle := func(ctx context.Context, _ any) (any, error) { return service{rove: callee}.EmptyCall(ctx, nil) }
	if _, err := rovegrpc.UnaryServer(callee)(metadata.NewIncomingContext(t.Context(), request), nil, nil, handle); err != nil {
		t.Fatal(err)
	}
	fleet.Want("P1", verdict.Satisfied, "there")
}

func TestServerStream(t *testing.T) {
	ctx, fleet, caller, stub := connect(t)
	stream, err := stub.StreamingOutputCall(ctx, &pb.StreamingOutputCallRequest{})
	if err == nil {
		_, err = stream.Recv()
	}
	if err != nil {
		t.Fatal(err)
	}
	caller.Emit(ctx, "parcel", "P1", "released")
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Fatal(err)
	}
	caller.Emit(ctx, "parcel", "P1", "delivered")
	fleet.Want("P1", verdict.Satisfied, "back", "trailer", "too-soon")
}
