// Package spin has a lock for very short holds.
package spin

import "sync"

// Mutex spins for a few microseconds before it sleeps. A [sync.Mutex] does not spin
// while other goroutines are runnable, and then waits behind them all.
type Mutex struct{ sync.Mutex }

// Lock implements [sync.Locker].
func (m *Mutex) Lock() {
	for range 5000 {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
