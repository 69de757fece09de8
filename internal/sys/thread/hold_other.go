//go:build !linux

package thread

import (
	"sync/atomic"
	"time"
)

// Hold returns at once on this system.
func Hold(*atomic.Uint32, time.Duration) {}

// Release does nothing on this system.
func Release(*atomic.Uint32) {}
