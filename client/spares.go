package client

// spares holds some memory that Emit may use again, since an allocation could make it assist the garbage collector.
// A [sync.Pool] would not do: collections empty it, and its first use in each allocates.
type spares[T any] chan *T

// take returns nil if there is none.
func (s spares[T]) take() *T {
	select {
	case spare := <-s:
		return spare
	default:
		return nil
	}
}

// give leaves to the collector what has no room.
func (s spares[T]) give(spare *T) {
	select {
	case s <- spare:
	default:
	}
}
