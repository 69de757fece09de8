package poll

import (
	"sync/atomic"
	"time"
)

// A poller is quiet after a quietWindow with fewer than quietInputs, until one has so many.
const quietWindow, quietInputs = time.Second, 200

// quiet has a dedicated poller with little to do wait in Go's own poller, and so give its processor up. While any
// processor is held, the runtime's monitor wakes a hundred times a second, and so must the loop. See journal/wake-ups.md.
type quiet struct {
	porch   *porch // nil if the system has none
	parks   atomic.Bool
	arrived int
	endsAt  time.Duration
}

func (q *quiet) note(inputs int, now time.Duration) {
	parks := q.parks.Load()
	switch q.arrived += inputs; {
	case q.porch == nil:
		return
	case now >= q.endsAt:
		parks, q.arrived, q.endsAt = q.arrived < quietInputs, 0, now+quietWindow
	case q.arrived >= quietInputs:
		parks = false
	}
	if parks != q.parks.Load() {
		q.parks.Store(parks)
		q.porch.use(parks)
	}
}
