package ring

import "time"

var startedAt, started = monotonic(), time.Now()

// Now is the time that records have. All processes of one boot and time namespace share it.
func Now() time.Duration { return startedAt + time.Since(started) }
