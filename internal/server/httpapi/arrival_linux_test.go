package httpapi

import (
	"errors"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

// The second post waits in its socket for the first, as any post does while its node is paused or starved.
func TestTimeInTheSocketCountsTowardsAnAnswer(t *testing.T) {
	t.Parallel()
	const line = `{"entity":"parcel","key":"P1","type":"stall","source":"depot","seq":1}`
	for name, express := range map[string]bool{"net/http": false, "express": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startExpress(t, (*httptest.Server).Start, time.Minute)
			first, wait := rawPost(line), answerTimeout
			if express { // a timeout would end its connection, so the first post is released before that
				c.join()
				wait = answerTimeout * 2 / 3
				time.AfterFunc(wait, func() { c.release() })
			}
			c.write(first + rawPost(line))
			c.answer()
			began := time.Now()
			if answer := c.answer(); !strings.Contains(answer, "503") {
				t.Fatalf("the second post got %s", answer)
			}
			if took := time.Since(began); took >= answerTimeout {
				t.Errorf("a post that had waited %v got %v more", wait, took)
			}
			c.release()
		})
	}
}

// After a pause, thousands of such posts stand before the new ones, and a starved node works through them for seconds.
func TestAPostWhoseTimeIsOverCostsTheCoreNothing(t *testing.T) {
	t.Parallel()
	const line = `{"entity":"parcel","key":"P1","type":"stall","source":"depot","seq":1}`
	c := startExpress(t, (*httptest.Server).Start, time.Minute)
	c.write(rawPost(line) + rawPost(line))
	for range 2 {
		if answer := c.answer(); !strings.Contains(answer, "503") {
			t.Fatalf("a post got %s", answer)
		}
	}
	var wasted error
	if c.release() > 1 {
		wasted = errors.New("the post that had waited out its time was taken in")
	}
	known.Bug(t, wasted)
}
