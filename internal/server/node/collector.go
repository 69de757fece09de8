package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"rove.example/rove/internal/base/memory"
)

// The heap may grow by its budget for garbage between collections, but within these percentages of what is live.
const leastGCPercent, mostGCPercent = 15, 400

// Once collections are less than floodBegins apart, a node allows floodGarbage, until they are floodEnds apart.
// Each collection also empties the pools of buffers, so frequent ones make most of the garbage themselves.
const floodBegins, floodEnds, floodGarbage = 500 * time.Millisecond, 3 * time.Second, 36 << 20

// Whatever the budget, there is room for the garbage of shortestGap, up to floodGarbage. A node that has fallen behind has more
// that is live, and so less room. More collections would then keep it behind. See journal/collections-after-a-crash.md.
const shortestGap = 200 * time.Millisecond

// inHandPercent of what is live is about how far below its limit the runtime aims.
const inHandPercent = 4

// overshoot is what the heap may grow beyond the runtime's limit while a collection runs.
const overshoot = 2 << 20

// usualProgram is how much of the program's file is taken to be in memory, if the system does not say.
const usualProgram = 32 << 20

// shedEvery is how often a node that is short of memory lets go of the program's pages.
const shedEvery = time.Minute

// collection is when the last one ended.
type collection struct {
	at        time.Time
	budget    memory.Budget
	flooded   bool
	allocated int // bytes, since the start
	shedAt    time.Time
}

// paceCollector allows as much garbage as the budget has room for, and runs again after each collection.
// The limit also has the runtime give free pages back. It yields to what is live, or a node with large keys would collect without end.
func paceCollector(last collection) {
	next := collection{at: time.Now(), budget: last.budget, shedAt: last.shedAt}
	garbage, gap := last.budget.Garbage(), next.at.Sub(last.at)
	if gap < floodBegins || last.flooded && gap < floodEnds {
		garbage, next.flooded = max(garbage, floodGarbage), true
	}
	live, besides, allocated := measureHeap()
	next.allocated = allocated
	debug.SetGCPercent(min(max(100*garbage/(live+1), leastGCPercent), mostGCPercent))
	room := last.budget.Bytes() - overshoot - residentProgram()
	if besides+live+last.budget.Garbage() > room && next.at.Sub(last.shedAt) > shedEvery {
		shedProgram()
		next.shedAt = next.at
	}
	debug.SetMemoryLimit(int64(max(room, besides+live+leastRoom(live, allocated-last.allocated, gap))))
	runtime.AddCleanup(new(*int), paceCollector, next)
}

// leastRoom is how far the limit must be above what is live, if so many bytes were allocated in the gap between two collections.
func leastRoom(live, allocated int, gap time.Duration) int {
	paced := min(float64(allocated)*float64(shortestGap)/float64(max(gap, 1)), floodGarbage)
	return max(live*leastGCPercent/100, int(paced)) + live*inHandPercent/100
}

// measureHeap returns the bytes that are live, those that the runtime needs besides any objects, and all that were ever allocated.
func measureHeap() (live, besides, allocated int) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/allocs:bytes"},
	}
	metrics.Read(samples)
	at := func(i int) int { return int(samples[i].Value.Uint64()) }
	return at(0), at(1) - at(2) - at(3) - at(4), at(5)
}
