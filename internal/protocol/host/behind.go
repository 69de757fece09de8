package host

import (
	"cmp"
	"time"

	"rove.example/rove/internal/base/limits"
)

// behind follows the events that come older than any lease. Their senders are working through a backlog, which may have
// what other events wait for, but nothing from before its front. See journal/bugs/old-events-delayed-other-timeouts.md.
type behind [limits.RefusedLease/time.Second + 1]front

// front is the earliest emit among those that came in one second.
type front struct{ emitted, seenAt time.Duration }

func (b *behind) note(emitted, now time.Duration) {
	f := &b[int(now/time.Second)%len(b)]
	if f.seenAt/time.Second == now/time.Second {
		emitted = min(emitted, cmp.Or(f.emitted, emitted))
	}
	*f = front{emitted, now}
}

// since is the earliest emit among those of the last lease, or 0 if none has come.
func (b *behind) since(now time.Duration) (oldest time.Duration) {
	for _, f := range b {
		if f.emitted != 0 && now-f.seenAt <= limits.RefusedLease {
			oldest = min(cmp.Or(oldest, f.emitted), f.emitted)
		}
	}
	return oldest
}
