package node

import (
	"fmt"
	"os"
	"runtime"
	"strings"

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

// shedProgram unmaps the pages of the program's code and constants. Most were needed only at its start, and the others come back from the kernel's cache.
func shedProgram() {
	path, err := os.Executable()
	maps, _ := os.ReadFile("/proc/self/smaps")
	var start, end uintptr
	for line := range strings.Lines(string(maps)) {
		switch fields := strings.Fields(line); {
		case err == nil && strings.HasSuffix(line, " "+path+"\n") && strings.HasPrefix(fields[1], "r-"):
			_, _ = fmt.Sscanf(line, "%x-%x", &start, &end)
		case len(fields) > 1 && fields[0] == "Anonymous:":
			if fields[1] == "0" && start < end { // a loader or a debugger has changed none of them
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED)
			}
			start, end = 0, 0
		}
	}
}
