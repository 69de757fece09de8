package replay

import (
	"strings"
	"time"

	"rove.example/rove/internal/event"
)

// caseSource writes every event of a process log, so each case is totally ordered.
const caseSource = "log"

// cases numbers the events of each case in the order of the file.
type cases struct {
	to     *Sink
	byName map[string]*caseState
	stamp  []byte
	// backwards counts events whose time is before that of the one above.
	backwards, firstBackwards int
}

type caseState struct {
	events uint64
	latest time.Time
}

// step is one event of a process log.
type step struct {
	line           int
	activity, time string
	attrs          attrs
}

func newCases(to *Sink) *cases { return &cases{to: to, byName: map[string]*caseState{}} }

func (c *cases) add(name string, s step) error {
	state := c.byName[name]
	if state == nil {
		state = new(caseState)
		c.byName[strings.Clone(name)] = state
	}
	state.events++
	e := event.Event{Key: name, Type: s.activity, ID: event.ID{Source: caseSource, Seq: state.events}, Attrs: s.attrs.close()}
	if s.time != "" {
		c.stamp = event.AppendString(c.stamp[:0], s.time)
		e.Time = c.stamp
	}
	if at, ok := isoTime(s.time); ok {
		if at.Before(state.latest) {
			if c.backwards++; c.backwards == 1 {
				c.firstBackwards = s.line
			}
		}
		state.latest = at
	}
	return c.to.emit(s.line, &e)
}

// finish warns about a log that is not sorted by time, since only the file's order counts.
func (c *cases) finish() {
	if c.backwards > 0 {
		c.to.Note("time goes backwards within a case at %d events, first on line %d; the order of the file was used",
			c.backwards, c.firstBackwards)
	}
}

func isoTime(text string) (time.Time, bool) {
	if len(text) < len(time.DateOnly) || text[4] != '-' {
		return time.Time{}, false
	}
	text = strings.Replace(text, " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", time.DateOnly} {
		if at, err := time.Parse(layout, text); err == nil {
			return at, true
		}
	}
	return time.Time{}, false
}
