// Package thread serves goroutines that wait in the kernel, and not in Go's scheduler.
//
// The runtime takes the processor from a goroutine that has not been scheduled for 10 ms. That wakes
// a thread to look for work, and if the goroutine was in a system call, the runtime's monitor then
// wakes fifty times in a row. No public call avoids this. The ones used here are among those that
// Go has promised to keep (go.dev/issue/67401).
package thread

import _ "unsafe" // for go:linkname

// Yield is runtime.Gosched, except that it wakes no other thread. It costs less than a system call.
//
//go:linkname Yield runtime.goyield
func Yield()
