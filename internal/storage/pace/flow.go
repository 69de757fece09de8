package pace

import (
	"math"
	"sync"
	"time"
)

// flowMemory is about how long a Flow remembers. It evens out the checkpoints, which bring their rows all at once.
const flowMemory = 4 * time.Second

// Flow measures how quickly events cause some work. It is safe for any number of goroutines.
type Flow struct {
	mu      sync.Mutex
	recent  float64
	addedAt time.Time
}

// Add counts so much that has just come.
func (f *Flow) Add(amount int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.recent, f.addedAt = f.lately()+float64(amount), time.Now()
}

// TimeFor returns how long so much takes to come, or Never.
func (f *Flow) TimeFor(amount float64) time.Duration {
	f.mu.Lock()
	defer f.mu.Unlock()
	if t := amount / f.lately() * float64(flowMemory); t < float64(time.Hour) {
		return time.Duration(t)
	}
	return Never
}

func (f *Flow) lately() float64 {
	return f.recent * math.Exp(-float64(time.Since(f.addedAt))/float64(flowMemory))
}
