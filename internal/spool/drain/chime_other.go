//go:build !linux

package drain

import "time"

// chime needs Linux.
type chime struct{}

func newChime(func()) *chime { return nil }

func (*chime) set(time.Duration) bool { return false }

func (*chime) close() {}
