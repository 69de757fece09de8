// Package rovegrpc carries rove's causal context through gRPC calls, in both directions.
//
//	server := grpc.NewServer(rovegrpc.ServerOptions(rove)...)
//	conn, err := grpc.NewClient(target, append(rovegrpc.DialOptions(rove), credentials)...)
//
// The caller's past goes in the request's metadata. The handler's comes back in the trailer, also
// with an error. What either side adds while a stream is open
// goes with its next message, in a protobuf field that the other side's interceptor takes out.
package rovegrpc

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/halfclose"
)

const (
	// MetadataKey is the metadata entry that carries a token.
	MetadataKey = "rove-context"
	// callKey says that the caller is a rove client, which may get plain tokens. In a reply it is "open" in
	// the header if later tokens wait for the trailer, and "end" in that trailer. The HTTP wrappers have it so.
	callKey = "rove-stream"
	// doubtKey says that even an open header may tell of events that only the trailer names.
	doubtKey = "rove-doubt"
	// messagesKey says that its sender puts tokens in a stream's messages, and takes them out.
	messagesKey = "rove-messages"
)

func init() {
	halfclose.FindUnpacker = func(name string) halfclose.Unpacker {
		if compressor := encoding.GetCompressor(name); compressor != nil {
			return compressor.Decompress
		}
		return nil
	}
}

// ServerOptions installs both server interceptors, and a handler for the token that goes ahead of a half-close.
func ServerOptions(rove *client.Client) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(UnaryServer(rove)),
		grpc.ChainStreamInterceptor(StreamServer(rove)),
		grpc.StatsHandler(&closings{}),
	}
}

// DialOptions installs both client interceptors, and a handler for the attempts that gRPC retries unseen by them.
func DialOptions(rove *client.Client) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(UnaryClient(rove)),
		grpc.WithChainStreamInterceptor(StreamClient(rove)),
		grpc.WithStatsHandler(attempts{}),
	}
}
