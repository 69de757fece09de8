package sim

import (
	"os"
	"runtime/debug"
	"testing"
)

// memoryLimit makes the collector work before the heap outgrows a small machine. Random runs let it rest, while large worlds run beside them.
const memoryLimit = 16 << 30

func TestMain(m *testing.M) {
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), memoryLimit))
	os.Exit(m.Run())
}
