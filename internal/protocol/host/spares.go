package host

const maxSpares = 2048

// spares keeps values to be used again. The last one kept is the first taken, since it is the likeliest to be in the processor's cache.
type spares[T any] []*T

func (s *spares[T]) take() (v *T) {
	last := len(*s) - 1
	if last < 0 {
		return new(T)
	}
	v, *s = (*s)[last], (*s)[:last]
	return v
}

// keep reports whether there was room.
func (s *spares[T]) keep(v *T) bool {
	if len(*s) >= maxSpares {
		return false
	}
	*s = append(*s, v)
	return true
}
