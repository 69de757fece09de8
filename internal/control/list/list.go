// Package list encodes slices with the primitives of package codec.
package list

import "rove.example/rove/internal/codec"

// Append appends the items behind their count. Each must take at least a byte.
func Append[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = codec.Uint(b, len(items))
	for _, item := range items {
		b = appendItem(b, item)
	}
	return b
}

// Read undoes Append. An empty or malformed list is nil.
func Read[T any](r *codec.Reader, readItem func(*codec.Reader) T) []T {
	n := r.Count()
	if n == 0 {
		return nil
	}
	items := make([]T, 0, min(n, 1024))
	for range n {
		if items = append(items, readItem(r)); r.Err() != nil {
			return nil
		}
	}
	return items
}
