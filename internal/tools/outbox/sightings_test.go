package outbox

import (
	"testing"
	"time"
)

// Each row was written a minute before its query was sent, and the result has taken another minute.
func TestARowCountsFromItsWriteUnlessItsOwnPrimaryLackedItLater(t *testing.T) {
	t.Parallel()
	asked := time.Now().Add(-time.Minute)
	written, looked := asked.Add(-time.Minute), asked.Add(-time.Second)
	for _, c := range []struct {
		before, now string
		want        time.Time
	}{{"old", "old", looked}, {"old", "new", written}, {"", "new", written}, {"", "", written}} {
		var s sightings
		s.date(nil, look{looked, c.before}, true)
		rows := []row{{look: look{asked, c.now}, tie: tie{SinceWritten: 60}}}
		if s.date(rows, rows[0].look, true); !rows[0].committed.from.Equal(c.want) {
			t.Errorf("after a look at %q, a row of %q is dated %v too late", c.before, c.now, rows[0].committed.from.Sub(c.want))
		}
	}
}
