//go:build !linux

package thread

import (
	"cmp"
	"errors"
	"math"
	"sync/atomic"
	"time"
)

// Sleeper lets one goroutine wait for a word to change.
type Sleeper struct{ woken chan struct{} }

// NewSleeper returns one.
func NewSleeper() *Sleeper { return &Sleeper{make(chan struct{}, 1)} }

// While waits for Wake, and may return early. It reports false once a limit has passed, unless that is 0.
func (s *Sleeper) While(_ *atomic.Int32, _ int32, limit time.Duration) (inTime bool) {
	select {
	case <-s.woken:
		return true
	case <-time.After(cmp.Or(limit, math.MaxInt64)):
		return false
	}
}

// Wake follows a change of the word.
func (s *Sleeper) Wake(*atomic.Int32) {
	select {
	case s.woken <- struct{}{}:
	default:
	}
}

// WriteAt writes nothing on this system.
func WriteAt(uintptr, []byte, int64) bool { return false }

// SyncData follows only a WriteAt that has written.
func SyncData(uintptr) error { return errors.ErrUnsupported }
