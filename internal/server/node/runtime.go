package node

import (
	"os"
	"runtime"
	"runtime/debug"
)

// processors is one for the core, one for the WAL, one for the clients' streams under strain, and two for
// HTTP and the garbage collector. More of them spend their time looking for work. With fewer,
// also on one CPU, a goroutine waits for another's system call.
const processors = 5

// spareCores is how many cores a machine needs for the streams to gain from a thread of their own.
const spareCores = 4

// gcPercent lets the heap grow by this much between collections. Most of it is
// caches that change in place, so little garbage is made, and collections stay rare.
const gcPercent = 15

// TuneRuntime sets the Go runtime up for a process that runs one node. The environment's GOMAXPROCS and GOGC win.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(processors)
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	askForHugePages()
}
