package httpapi

import (
	"net/http"
	"strconv"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/ingest"
)

// posting is all that bears on a body's events beside its text. It is the same for net/http and for the express lane.
type posting struct {
	age             time.Duration // that it states
	ordered, secure bool
	// began is when its head had arrived, if it has an age or comes over TLS. The body's last byte may have to wait until this node reads.
	began time.Time
	// alone says that it was the only post on a kept connection, so that the kernel has dated it, and no stall has held it up unseen.
	alone bool
}

// postingOf reads a request's head. arrived says when that came.
func postingOf(r *http.Request, arrived func() time.Time) (t posting, err error) {
	t.ordered, t.secure = r.Header.Get(schema.ResumesHeader) == schema.Ordered, r.TLS != nil
	if t.age, err = statedAge(r); t.age > 0 || t.secure {
		t.began = arrived()
	}
	return t, err
}

// ageAt is the body's age when its last byte arrived, or 0 if it states none.
func (t *posting) ageAt(arrived time.Time) time.Duration {
	if t.age == 0 {
		return 0
	}
	return t.age + max(arrived.Sub(t.began), 0)
}

// qualify is due once a body is parsed. It adds the doubt about its events' times and pasts, or asks for another try.
func (s *Server) qualify(t *posting, from *connection, p *ingest.Body, arrived time.Time) error {
	if !t.ordered {
		doubtResumed(p.Events)
	}
	if t.began.IsZero() {
		return nil
	}
	return s.allowForWait(t, from, p, arrived)
}

// allowForWait makes a body's triggers count from the earliest time at which it may have been waiting for this node.
// If that is long before it seems to have come, it asks for another try, unless that would make a body with no age much younger.
func (s *Server) allowForWait(t *posting, from *connection, p *ingest.Body, arrived time.Time) error {
	var uncertainty time.Duration
	if !t.alone {
		uncertainty = s.stalls.before(t.began)
	}
	if t.secure { // a close is data there, and the post may have come at any time since this node last wrote
		uncertainty = max(uncertainty, from.silenceBeforeClose())
	}
	if uncertainty > maxUncertainty && (p.Age > 0 || s.stalls.justEnded(t.began)) && len(p.Events) > 0 {
		s.backend.NoteWaiting(p.Events, time.Since(arrived))
		return errUndated
	}
	for i := range p.Events {
		p.Events[i].Earlier = uncertainty
	}
	return nil
}

// doubtResumed makes the events unsure that follow earlier generations, some of which may be yet to come.
func doubtResumed(events []event.Event) {
	for i := range events {
		events[i].Unsure = events[i].Unsure || events[i].Resumes
	}
}

// statedAge is how long ago the youngest event of a body was emitted, or 0.
func statedAge(r *http.Request) (time.Duration, error) {
	text := r.Header.Get(schema.AgeHeader)
	if text == "" {
		return 0, nil
	}
	seconds, err := strconv.ParseFloat(text, 64)
	if err != nil || !(seconds >= 0 && seconds <= event.MaxAge.Seconds()) {
		return 0, refusal(schema.BadRequest, "%s must be a number of seconds from 0 to ten years, such as 1.25, not %.40q", schema.AgeHeader, text)
	}
	return max(time.Duration(seconds*float64(time.Second)), 1), nil
}
