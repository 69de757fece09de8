package clientproto

import (
	"testing"
	"time"
)

func TestAClockStatesItsRoundTripsOnlyWhileTheyAreNotable(t *testing.T) {
	t.Parallel()
	c := &Conn{Asked: time.Now()}
	c.trips.handshake = time.Second
	for _, step := range []struct{ answer, handshake, quickest time.Duration }{
		{2 * time.Second, time.Second, time.Second}, {NotableTrip, time.Second, NotableTrip}, {0, 0, 0}, {time.Second, 0, 0},
	} {
		c.NoteAnswer(step.answer)
		got, err := ReadClock(c.AppendClock(nil, c.Asked.Add(time.Minute))[HeaderBytes:])
		if want := (Reading{time.Minute, step.handshake, step.quickest}); err != nil || got != want {
			t.Errorf("after an answer within %v, the clock says %+v, not %+v (%v)", step.answer, got, want, err)
		}
	}
}
