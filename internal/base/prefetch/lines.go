//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines fetches the cache lines of so many bytes from p.
//
//go:noescape
func lines(p unsafe.Pointer, bytes uintptr)
