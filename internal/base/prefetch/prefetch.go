// Package prefetch asks the processor to bring memory into its cache, and does not wait for it.
// A node's data is mostly cold, and many fetches at once take about as long as one.
//
// A prefetch is only a hint: it never faults, and is no read as far as races go.
// On processors other than amd64 and arm64 it does nothing.
package prefetch

import "unsafe"

// most bounds one call. Past it, the processor notices a read in order by itself.
const most = 384

// Value fetches what p points to.
func Value[T any](p *T) { lines(unsafe.Pointer(p), min(unsafe.Sizeof(*p), most)) }

// Next fetches the place that an append to s would fill.
func Next[T any](s []T) { Slice(s[len(s):min(len(s)+1, cap(s))]) }

// Slice fetches the start of s, which is all of a short one.
func Slice[T any](s []T) {
	if len(s) > 0 {
		lines(unsafe.Pointer(&s[0]), min(uintptr(len(s))*unsafe.Sizeof(s[0]), most))
	}
}
