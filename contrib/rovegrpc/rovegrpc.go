// Package rovegrpc carries rove's causal context through gRPC calls, in both directions.
//
//	server := grpc.NewServer(rovegrpc.ServerOptions(rove)...)
//	conn, err := grpc.NewClient(target, append(rovegrpc.DialOptions(rove), credentials)...)
//
// The caller's past goes in the request's metadata, and the handler's comes back in the metadata of its status. What either side
// adds while a stream is open goes with its next message, in a protobuf field that the other side's interceptor takes out.
package rovegrpc

import (
	"google.golang.org/grpc"

	"rove.example/rove/client"
)

const (
	// MetadataKey is the metadata entry that carries a token.
	MetadataKey = "rove-context"
	// libraryKey says that the caller is a rove client, which may get plain tokens.
	libraryKey = "rove-stream"
	// messagesKey says that its sender puts tokens in a stream's messages, and takes them out.
	messagesKey = "rove-messages"
	// referenceKey has the reference that stands for all its sender's messages.
	referenceKey = "rove-stream-id"
	// noteKey says that a reference in the header's token does so, as it does over HTTP.
	noteKey = "rove-note"
)

// ServerOptions installs both server interceptors. That for streams must be outermost, since it has to see the header leave.
// So it is the server's one [grpc.StreamInterceptor], and any others need [grpc.ChainStreamInterceptor].
func ServerOptions(rove *client.Client) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(UnaryServer(rove)),
		grpc.StreamInterceptor(StreamServer(rove)),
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
