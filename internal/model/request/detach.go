package request

// Detacher is a Sink whose batch holds memory until its last event is answered.
type Detacher interface {
	// Detach takes an event out of b, and returns a batch of its own for a copy of it.
	// The core then touches only the copy, and calls only Deferrable, Reassure, Done and Flush of the new Sink.
	Detach(b Batch, index int) Batch
}
