package sim

import (
	"flag"
	"os"
	"runtime/debug"
	"testing"

	"rove.example/rove/internal/verify/short"
)

// memoryLimit makes the collector work before the heap outgrows a small machine. Random runs let it rest, while large worlds run beside them.
const memoryLimit = 16 << 30

func TestMain(m *testing.M) {
	flag.Uint64Var(&stream, "stream", 0, "give every seed another random stream, on which no script may depend")
	flag.IntVar(&lanesOfAll, "lanes", 0, "give the processes of every script up to so many lanes")
	flag.BoolVar(&filesForAll, "files", false, "give the machines of every random run the production store")
	short.Default("seeds", "60")
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), memoryLimit))
	os.Exit(m.Run())
}
