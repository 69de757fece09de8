package node

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"rove.example/rove/internal/base/memory"
)

// hugeHeapPercent of the budget is about the heap that a busy node keeps. What a burst takes
// beyond it stays in small pages, which the runtime can give back one by one.
const hugeHeapPercent, mostHugeHeap = 32, 1 << 30

// askForHugePages marks the addresses that the heap will grow into, since a node reads
// its caches at random, and would otherwise spend much of its time in page-table walks.
// The block is never touched, so it takes no memory, and the mark outlives it.
func askForHugePages(budget memory.Budget) {
	block := make([]byte, min(budget.Bytes()/100*hugeHeapPercent, mostHugeHeap))
	_ = unix.Madvise(block, unix.MADV_HUGEPAGE) // a kernel without them refuses, which does no harm
	runtime.GC()
}

// residentProgram returns how much of the program's file is in this process's memory.
func residentProgram() int {
	var all, resident, ofFiles int
	text, _ := os.ReadFile("/proc/self/statm")
	if _, err := fmt.Sscan(string(text), &all, &resident, &ofFiles); err != nil {
		return usualProgram
	}
	return ofFiles * os.Getpagesize()
}
