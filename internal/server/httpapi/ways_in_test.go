package httpapi

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// inBothWays runs a script on a connection that net/http serves, and on one in the express lane.
func inBothWays(t *testing.T, script func(c *caller, s *Server)) {
	t.Parallel()
	for name, express := range map[string]bool{"net/http": false, "express": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var server *Server
			c := startExpress(t, func(s *httptest.Server) {
				server = s.Config.Handler.(*expressLane).server
				s.StartTLS()
			}, time.Minute)
			if express {
				c.join()
			}
			script(c, server)
		})
	}
}

func TestAPostedEventThatResumesIsUnsureByEitherWayIn(t *testing.T) {
	inBothWays(t, func(c *caller, _ *Server) {
		const resumed = `{"entity":"parcel","key":"P","type":"paid","source":"depot#2","seq":1,"resumes":true}` + "\n"
		for header, want := range map[string]bool{"": true, "Rove-Resumes: ordered\r\n": false} {
			c.write(rawPost(resumed, header))
			c.contains(c.answer(), `{"acked":1}`)
			c.locked(func() {
				if got := c.submitted[len(c.submitted)-1]; strings.Contains(got, `"unsure":true`) != want {
					c.Errorf("with the header %q, the core gets %s", header, got)
				}
			})
		}
	})
}

func TestASlowBodyAgesByEitherWayIn(t *testing.T) {
	inBothWays(t, func(c *caller, _ *Server) {
		const slow = 2 * time.Second
		head, body, _ := strings.Cut(rawPost(line("P", "paid"), "Rove-Age: 1\r\n"), "\r\n\r\n")
		c.write(head + "\r\n\r\n")
		time.Sleep(slow)
		c.write(body)
		c.contains(c.answer(), `{"acked":1}`)
		c.locked(func() {
			if age := c.statedAge + c.earlier; age < time.Second+slow/4 {
				c.Errorf("the event has the age %v", age)
			}
		})
	})
}

// pauseLately has the server believe that it has been paused for 7 s.
func pauseLately(s *Server) {
	now := time.Now()
	s.stalls.life.Store(&life{sign: now, stalls: []stall{{now.Add(-7 * time.Second), now.Add(time.Minute)}}})
}

// The kernel dates only a connection's last data.
func TestPipelinedPostsThatMayHaveWaitedThroughAPauseAreSentAgainByEitherWayIn(t *testing.T) {
	inBothWays(t, func(c *caller, s *Server) {
		pauseLately(s)
		c.write(strings.Repeat(rawPost(line("P", "paid"), "Rove-Age: 0.01\r\n"), 2))
		for range 2 {
			c.contains(c.answer(), "can't tell how long the body has waited")
		}
	})
}

func TestAPostThatIsAloneInTheLaneIsNotDatedBeforeAPause(t *testing.T) {
	t.Parallel()
	c := startExpress(t, (*httptest.Server).Start, time.Minute)
	c.join()
	pauseLately(c.http.Config.Handler.(*expressLane).server)
	c.write(rawPost(line("P", "paid"), "Rove-Age: 0.01\r\n"))
	c.contains(c.answer(), `{"acked":1}`)
	c.locked(func() {
		if c.earlier > 0 {
			c.Errorf("it counts as %v older than it is", c.earlier)
		}
	})
}

func TestABadAgeIsRefusedInThePostThatWouldJoinTheLane(t *testing.T) {
	t.Parallel()
	c := startExpress(t, (*httptest.Server).Start, time.Minute)
	for range expressAfter {
		c.write(rawPost(line("P", "paid"), "Rove-Age: soon\r\n"))
		c.contains(c.answer(), "must be a number of seconds")
	}
}
