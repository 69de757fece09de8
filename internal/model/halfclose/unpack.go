package halfclose

import "io"

// Unpacker decompresses one message. If what it returns is a closer, that must be closed.
type Unpacker func(io.Reader) (io.Reader, error)

// FindUnpacker lets the HTTP middleware, which has no dependencies, use the compressors that the program has registered
// with gRPC. Package rovegrpc sets it as the program starts. It returns nil for an unknown name.
var FindUnpacker = func(string) Unpacker { return nil }
