package client

import "sync"

// spinMutex spins for a few microseconds before it sleeps. A plain Mutex does not spin
// while other goroutines are runnable, and then waits behind them all.
type spinMutex struct{ sync.Mutex }

// Lock implements [sync.Locker].
func (m *spinMutex) Lock() {
	for range 5000 {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
