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

// A node that allocates quickly gets room for the garbage of usualGap, and for that of shortestGap whatever its budget.
// Each collection also empties the pools of buffers, so frequent ones make most of the garbage themselves.
const usualGap, shortestGap = time.Second, 200 * time.Millisecond

// That room is at most quickGarbage, or less for a small host, or scannedTimes what a collection has to scan. So a backlog, which is more to scan,
// makes collections rarer, and never makes an event dearer. See journal/one-budget-for-the-background.md.
const quickGarbage, scannedTimes = 36 << 20, 2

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
	allocated int // bytes, since the start
	shedAt    time.Time
}

// paceCollector allows as much garbage as the budget has room for, and runs again after each collection.
// The limit also has the runtime give free pages back. It yields to what is live, or a node with large keys would collect without end.
func paceCollector(last collection) {
	next := collection{at: time.Now(), budget: last.budget, shedAt: last.shedAt}
	h, gap := measureHeap(), next.at.Sub(last.at)
	next.allocated = h.allocated
	h.allocated, h.spared = h.allocated-last.allocated, max(0, memory.Least.Bytes()-last.budget.Bytes())*3/4
	garbage := max(last.budget.Garbage(), h.garbageOf(usualGap, gap))
	debug.SetGCPercent(min(max(100*garbage/(h.live+1), leastGCPercent), mostGCPercent))
	room := last.budget.Bytes() - overshoot - residentProgram()
	if h.besides+h.live+last.budget.Garbage() > room && next.at.Sub(last.shedAt) > shedEvery {
		shedProgram()
		next.shedAt = next.at
	}
	debug.SetMemoryLimit(int64(max(room, h.besides+h.live+h.leastRoom(gap))))
	runtime.AddCleanup(new(*int), paceCollector, next)
}

// heap is in bytes.
type heap struct {
	live, scanned int
	besides       int // what the runtime needs besides any objects
	allocated     int
	spared        int // of quickGarbage. What stays of a burst, such as compiled rules, pins all the pages that the burst has spread over
}

// garbageOf returns that of some time, if all was allocated in the gap between two collections.
func (h heap) garbageOf(length, gap time.Duration) int {
	return int(min(float64(h.allocated)*float64(length)/float64(max(gap, 1)), float64(max(quickGarbage-h.spared, scannedTimes*h.scanned))))
}

// leastRoom is how far the limit must be above what is live.
func (h heap) leastRoom(gap time.Duration) int {
	return max(h.live*leastGCPercent/100, h.garbageOf(shortestGap, gap)) + h.live*inHandPercent/100
}

// measureHeap counts all that was allocated since the start.
func measureHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	at := func(i int) int { return int(samples[i].Value.Uint64()) }
	return heap{live: at(0), scanned: at(1), allocated: at(2), besides: at(3) - at(4) - at(5) - at(6)}
}
