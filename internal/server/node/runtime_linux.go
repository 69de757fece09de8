package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// hugeHeapBytes is about the heap that a busy node keeps. What a burst takes
// beyond it stays in small pages, which the runtime can give back one by one.
const hugeHeapBytes = 40 << 20

// askForHugePages marks the addresses that the heap will grow into, since a node reads
// its caches at random, and would otherwise spend much of its time in page-table walks.
// The block is never touched, so it takes no memory, and the mark outlives it.
func askForHugePages() {
	block := make([]byte, hugeHeapBytes)
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // a kernel without them refuses, which does no harm
	runtime.GC()
}
