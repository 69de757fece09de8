package monitor

import (
	"time"

	"rove.example/rove/internal/base/codec"
)

// A monitor that has lost events takes the repeat of a lost trigger for a new one. With a whole new "within", a late answer would pass.

// lostDeadlines says that triggers may be such repeats until a time, and that none of the lost ones had a deadline before due.
type lostDeadlines struct{ due, until time.Duration }

// MayHaveLostTriggers has the triggers that come before until take no answer after due.
func (m *Monitor) MayHaveLostTriggers(due, until time.Duration) {
	if !m.format4 && until > m.lost.until {
		m.commit(m.appendLostTriggers(lostDeadlines{due, until}))
	}
}

func (m *Monitor) appendLostTriggers(l lostDeadlines) []byte {
	return codec.Uint(codec.Uint(m.begin(tagLostTriggers), l.due), l.until)
}

// latestDeadline bounds those of the current event. A client library, whose sources have generations, repeats nothing that was acknowledged.
func (m *Monitor) latestDeadline() time.Duration {
	if c := &m.current; c.origin < m.lost.until && processOf(c.id.Source) == "" {
		return m.lost.due
	}
	return Forever
}
