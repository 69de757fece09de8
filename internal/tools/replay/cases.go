package replay

import (
	"fmt"
	"strings"

	"rove.example/rove/internal/model/event"
)

// caseSource writes every event of a process log, so each case is totally ordered.
const caseSource = "log"

// cases numbers the events of each case in the order of the file.
type cases struct {
	to     *Sink
	byName map[string]*caseState
	stamp  []byte
	times  momentReader
	// orderIsSure means that the order of the file stands, whatever its times say.
	orderIsSure bool
	// backwards counts events whose time is before that of the one above.
	backwards, firstBackwards int
}

type caseState struct {
	events uint64
	latest moment
	line   int // of the event with that time
}

// step is one event of a process log.
type step struct {
	line           int
	activity, time string
	attrs          attrs
}

func newCases(to *Sink, orderIsSure bool) *cases {
	return &cases{to: to, byName: map[string]*caseState{}, orderIsSure: orderIsSure}
}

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
	if at := c.times.read(s.time); at.known() {
		if at.before(state.latest) {
			if !c.orderIsSure {
				return fmt.Errorf("line %d has an earlier time than line %d, in the same case, and a case's order is that of its rows: "+
					"sort the file with the oldest row first, or pass --file-order if the rows are right", s.line, state.line)
			}
			if c.backwards++; c.backwards == 1 {
				c.firstBackwards = s.line
			}
		}
		state.latest, state.line = at, s.line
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
