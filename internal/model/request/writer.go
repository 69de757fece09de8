package request

// Writer is the stream of a client that answers questions about its notes. The core calls it, so it must not block.
type Writer interface {
	// Ask sends the payload of a Questions frame, which it must copy. It may drop it.
	Ask(questions []byte)
}

// RollStream is the stream of a sender whose roll can be called. The core calls it, so it must not block.
type RollStream interface {
	// CallRoll asks for all the events that the sender has.
	CallRoll(number uint64)
	// Spoke reports whether anything has come since the last call.
	Spoke() bool
	// Welcome says that one more of the names which it has given is safe. Until all are, it acknowledges nothing.
	Welcome()
}
