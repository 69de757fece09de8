// Command peer is a service that calls and is called in each way, for testing one release of the client beside another.
// Its argument is a node's URL. It prints its HTTP and gRPC addresses, and ends with its input.
package main

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	pb "google.golang.org/grpc/interop/grpc_testing"

	"rove.example/rove/client"
	"rove.example/rove/contrib/rovegrpc"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type peer struct {
	pb.UnimplementedTestServiceServer
	rove *client.Client
}

func (p peer) emit(ctx context.Context, key, event string) { p.rove.Emit(ctx, "parcel", key, event) }

func (p peer) pay(w http.ResponseWriter, r *http.Request) {
	way, key := r.FormValue("way"), r.FormValue("key")
	if way == "stream" {
		w.(http.Flusher).Flush()
	}
	must(io.Copy(io.Discard, r.Body))
	p.emit(r.Context(), key, "paid")
	must(w.Write(make([]byte, map[string]int{"small": 100, "download": 100_000, "stream": 1}[way])))
}

func (p peer) UnaryCall(ctx context.Context, r *pb.SimpleRequest) (*pb.SimpleResponse, error) {
	p.emit(ctx, string(r.Payload.Body), "paid")
	return &pb.SimpleResponse{}, nil
}

func (p peer) FullDuplexCall(stream pb.TestService_FullDuplexCallServer) error {
	p.emit(stream.Context(), string(must(stream.Recv()).Payload.Body), "paid")
	return stream.Send(&pb.StreamingOutputCallResponse{})
}

func (p peer) StreamingOutputCall(r *pb.StreamingOutputCallRequest, stream pb.TestService_StreamingOutputCallServer) error {
	var message grpc.PreparedMsg
	must(0, stream.SendHeader(nil))
	p.emit(stream.Context(), string(r.Payload.Body), "paid")
	must(0, message.Encode(stream, &pb.StreamingOutputCallResponse{Payload: r.Payload}))
	return stream.SendMsg(&message)
}

// making is a body of one byte, which does some work when it is read.
type making func()

func (m making) Read(p []byte) (int, error) {
	m()
	return copy(p, "b"), io.EOF
}

func (p peer) StreamingInputCall(stream pb.TestService_StreamingInputCallServer) error {
	key := string(must(stream.Recv()).Payload.Body)
	_, _ = stream.Recv() // the end
	p.emit(stream.Context(), key, "paid")
	return stream.SendAndClose(&pb.StreamingInputCallResponse{})
}

// call clears a parcel, has another peer pay for it, and releases it.
func (p peer) call(_ http.ResponseWriter, r *http.Request) {
	ctx, key := client.Fork(r.Context()), r.FormValue("key")
	conn := must(grpc.NewClient(r.FormValue("grpc"), append(rovegrpc.DialOptions(p.rove), grpc.WithTransportCredentials(insecure.NewCredentials()))...))
	defer conn.Close()
	stub, payload := pb.NewTestServiceClient(conn), &pb.Payload{Body: []byte(key)}
	switch r.FormValue("way") {
	case "unary":
		p.emit(ctx, key, "cleared")
		must(stub.UnaryCall(ctx, &pb.SimpleRequest{Payload: payload}))
	case "messages":
		stream := must(stub.FullDuplexCall(ctx))
		p.emit(ctx, key, "cleared")
		must(must(stream, stream.Send(&pb.StreamingOutputCallRequest{Payload: payload})).Recv())
	case "prepared":
		stream, message := must(stub.FullDuplexCall(ctx)), new(grpc.PreparedMsg)
		p.emit(ctx, key, "cleared")
		must(0, message.Encode(stream, &pb.StreamingOutputCallRequest{Payload: payload}))
		must(must(stream, stream.SendMsg(message)).Recv())
	case "prepared reply":
		p.emit(ctx, key, "cleared")
		must(must(stub.StreamingOutputCall(ctx, &pb.StreamingOutputCallRequest{Payload: payload})).Recv())
	case "upload":
		body := making(func() { p.emit(ctx, key, "cleared") })
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+r.FormValue("http")+"/pay?"+r.URL.RawQuery, body))
		must(p.rove.Transport(nil).RoundTrip(request)).Body.Close()
	case "half-close":
		stream := must(stub.StreamingInputCall(ctx))
		must(0, stream.Send(&pb.StreamingInputCallRequest{Payload: payload}))
		p.emit(ctx, key, "cleared")
		must(stream.CloseAndRecv())
	default:
		p.emit(ctx, key, "cleared")
		request := must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+r.FormValue("http")+"/pay?"+r.URL.RawQuery, nil))
		body := must(p.rove.Transport(nil).RoundTrip(request)).Body
		must(io.Copy(io.Discard, body))
		body.Close()
	}
	p.emit(ctx, key, "released")
}

func main() {
	p := peer{rove: must(client.New(client.Options{Nodes: os.Args[1:], OnError: func(error) {}}))}
	web, rpc := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	http.Handle("/pay", p.rove.Middleware(http.HandlerFunc(p.pay)))
	http.HandleFunc("/call", p.call)
	server := grpc.NewServer(rovegrpc.ServerOptions(p.rove)...)
	pb.RegisterTestServiceServer(server, p)
	go http.Serve(web, nil)
	go server.Serve(rpc)
	fmt.Println(web.Addr(), rpc.Addr())
	_, _ = io.Copy(io.Discard, os.Stdin)
}
