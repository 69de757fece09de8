package codec

// AppendList appends the items behind their count. Each must take at least a byte.
func AppendList[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = Uint(b, len(items))
	for _, item := range items {
		b = appendItem(b, item)
	}
	return b
}

// ReadList undoes AppendList. An empty or malformed list is nil.
func ReadList[T any](r *Reader, readItem func(*Reader) T) []T {
	n := r.Count()
	if n == 0 {
		return nil
	}
	items := make([]T, 0, min(n, 1024))
	in := *r // what readItem is given moves to the heap, and most callers never come here
	for range n {
		items = append(items, readItem(&in))
		if *r = in; r.Err() != nil {
			return nil
		}
	}
	return items
}
