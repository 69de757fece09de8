package rovegrpc

import "google.golang.org/grpc"

// HasEnded lets a test wait for the end of a stream that its program has not noticed.
func HasEnded(stream grpc.ClientStream) bool {
	ended, _ := attemptEnded(stream)
	return ended
}
