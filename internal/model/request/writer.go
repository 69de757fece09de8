package request

// Writer is the stream of a client that answers questions about its notes. The core calls it, so it must not block.
type Writer interface {
	// Ask sends the payload of a Questions frame, which it must copy. It may drop it.
	Ask(questions []byte)
}
