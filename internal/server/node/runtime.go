package node

import (
	"os"
	"runtime"

	"rove.example/rove/internal/base/memory"
)

// processors is one for the core, one for the WAL, one for the clients' streams under strain, and two for
// HTTP and the garbage collector. More of them spend their time looking for work. With fewer,
// also on one CPU, a goroutine waits for another's system call.
const processors = 5

// spareCores is how many cores a machine needs for the streams to gain from a thread of their own.
const spareCores = 4

// Each lane costs a little where one core would do, so a node has over usualLanes only with coresForALane for each.
// The loop, which serves them all, can keep about mostDefaultLanes busy.
const usualLanes, coresForALane, mostDefaultLanes = 4, 5, 8

// cores is how many the process may use, by its affinity, its cgroup's quota and the environment's GOMAXPROCS.
var cores = runtime.GOMAXPROCS(0)

// defaultLanes leaves half of the cores to the loop, the streams, the disk and the collector.
func defaultLanes() int {
	if spreadAtRandom {
		return 3
	}
	return max(1, min(cores/2, usualLanes), min(cores/coresForALane, mostDefaultLanes))
}

// readers is how many threads may read and validate the clients' streams.
func readers(lanes int) int { return (lanes + 3) / 4 }

// addProcessors gives each lane and each reader one. It waits until they first spread, since idle ones cost a little.
func addProcessors(lanes int) {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == processors {
		runtime.GOMAXPROCS(processors + lanes + readers(lanes) - 1)
	}
}

// TuneRuntime sets the Go runtime up for a process that runs one node. The environment's GOMAXPROCS, GOGC and GOMEMLIMIT win.
func TuneRuntime(budget memory.Budget) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(processors)
	}
	if budget >= memory.Least { // a smaller heap gains little by them, and could not give its gaps back
		askForHugePages(budget)
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		paceCollector(collection{budget: budget})
	}
}
