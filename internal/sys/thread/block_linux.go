package thread

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// Block makes a system call that is likely to take long, and gives the processor up first.
// The stack must not grow in between, and an argument may point only into the heap.
//
//go:nosplit
//go:norace
func Block(call, a1, a2, a3, a4 uintptr) (uintptr, syscall.Errno) {
	enterBlockingCall()
	result, _, errno := syscall.RawSyscall6(call, a1, a2, a3, a4, 0, 0)
	exitCall()
	return result, errno
}
