package node

import (
	"os"
	"runtime"
)

// processors is one for the core, one for the journal, and two for HTTP and the
// garbage collector. More of them spend their time looking for work. With fewer,
// also on one CPU, a goroutine waits for another's system call.
const processors = 4

// TuneRuntime sets the Go runtime up for a process that runs one node. The environment's GOMAXPROCS wins.
func TuneRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(processors)
	}
}
