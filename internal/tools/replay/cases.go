package replay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
)

// caseSource writes every event of a process log, so each case is totally ordered.
const caseSource = "log"

// Order says what orders a case's events. With neither field, the file's order does, and the times must agree with it.
type Order struct {
	// File takes the file's order wherever Sort does not decide, whatever the times say.
	File bool
	// Sort orders the events by time. Equal times are an error in a file that needs it, unless File is set too.
	Sort bool
}

// cases numbers the events of each case.
type cases struct {
	// zoneAdvice is set if the format has a better way than writeOffsets.
	zoneAdvice string

	to       *Sink
	order    Order
	times    *timeReader
	timeName string // the attribute that gets the time
	byName   map[string]*caseState
	days     days
	steps    int
	// held has the steps that wait for the times' format or precision to be settled, or to be sorted.
	held []step
	// shuffled says that sorting moved an event within its case, so the file's order means nothing.
	shuffled        bool
	backwards, ties tally
	// unclear counts the steps whose times have two readings, and whyUnclear is about the first.
	unclear    tally
	whyUnclear error
}

// tally counts the events of some kind, and keeps the line of the first.
type tally struct{ count, line int }

func (t *tally) add(line int) {
	if t.count == 0 {
		t.line = line
	}
	t.count++
}

type caseState struct {
	events uint64
	latest time.Time
	line   int // of the event with that time
	// until ends the last day or minute that a sorted event's time stood for.
	until time.Time
}

// step is one event of a process log.
type step struct {
	line                int
	key, activity, time string
	zoneColumn          string // names one that may hold the zone of its time
	attrs               attrs
	at                  time.Time    // set once the time is read
	unclear             *unclearTime // says that at is only the earlier of two readings
	// rank is where sorting puts it within the day or minute that its time stands for, and until the end of that. Both are zero otherwise.
	rank, until time.Time
}

// end returns the end of the day or minute that the step's time stands for, or else that time.
func (s step) end() time.Time {
	if s.at.Second() != 0 || s.at.Nanosecond() != 0 {
		return s.at
	}
	switch f, ok := splitTime(s.time); {
	case ok && f.hour == "":
		return s.at.AddDate(0, 0, 1)
	case ok && f.second == "":
		return s.at.Add(time.Minute)
	}
	return s.at
}

func newCases(to *Sink, order Order, times Times, timeName string) (*cases, error) {
	reader, err := times.reader()
	return &cases{to: to, order: order, times: reader, timeName: timeName, byName: map[string]*caseState{}, days: days{anyZone: columnKey(timeName) == "date"}}, err
}

// add takes the file's next step. Its attributes may be overwritten after the call.
func (c *cases) add(s step) error {
	if err := c.readTime(&s); err != nil {
		return err
	}
	if err := c.times.checkZone(s.line, s.zoneColumn, cmp.Or(c.zoneAdvice, writeOffsets)); err != nil {
		return err
	}
	c.days.see(s.at)
	if c.steps++; c.times.doubt != nil || c.order.Sort || !c.days.timed && !c.days.last.IsZero() && c.steps <= timeSample {
		s.attrs = slices.Clone(s.attrs)
		c.held = append(c.held, s)
		return nil
	}
	if err := c.release(); err != nil {
		return err
	}
	return c.emit(s)
}

func (c *cases) readTime(s *step) (err error) {
	s.at, err = c.times.read(s.line, s.time)
	if unclear, ok := errors.AsType[unclearTime](err); ok {
		s.unclear, err = &unclear, nil
	}
	return err
}

// release hands on the held steps, now that the format of their times is known.
func (c *cases) release() error {
	for i := range c.held {
		if err := c.readTime(&c.held[i]); err != nil {
			return err
		}
	}
	if c.order.Sort {
		if err := c.sort(); err != nil {
			return err
		}
	}
	for _, s := range c.held {
		if err := c.emit(s); err != nil {
			return err
		}
	}
	c.held = nil
	return nil
}

// sort keeps a step that has only a day or a minute below those of its case that lie within that.
func (c *cases) sort() error {
	type period struct {
		key        string
		start, end int64
	}
	latest, within, zoneOfDays := map[string]time.Time{}, map[period]time.Time{}, time.UTC
	for i := range c.held {
		s := &c.held[i]
		if s.at.IsZero() {
			return fmt.Errorf("line %d has no time, so --sort can't place it", s.line)
		}
		if s.rank, s.until = s.at, s.end(); s.until.After(s.at) {
			within[period{s.key, s.at.Unix(), s.until.Unix()}] = s.at
		}
		if s.until.Sub(s.at) > time.Minute {
			zoneOfDays = s.at.Location()
		}
	}
	for i := range c.held {
		s := &c.held[i]
		if rank, ok := within[period{s.key, s.at.Unix(), s.until.Unix()}]; ok {
			s.rank = rank
		}
		year, month, date := s.at.In(zoneOfDays).Date()
		day, minute := time.Date(year, month, date, 0, 0, 0, 0, zoneOfDays), s.rank.Truncate(time.Minute)
		for _, p := range [...]period{{s.key, day.Unix(), day.AddDate(0, 0, 1).Unix()}, {s.key, minute.Unix(), minute.Add(time.Minute).Unix()}} {
			if rank, ok := within[p]; ok && s.rank.After(rank) {
				within[p] = s.rank
			}
		}
		c.shuffled = c.shuffled || s.rank.Before(latest[s.key])
		latest[s.key] = s.rank
	}
	slices.SortStableFunc(c.held, func(a, b step) int { return a.rank.Compare(b.rank) })
	return nil
}

func (c *cases) emit(s step) error {
	state := c.byName[s.key]
	if state == nil {
		state = new(caseState)
		c.byName[strings.Clone(s.key)] = state
	}
	state.events++
	c.times.count(s.line, s.at)
	if s.unclear != nil {
		if s.unclear.latest.Before(state.latest) && !c.order.File {
			return backwards(s.line, state.line)
		}
		c.unclear.add(s.line)
		c.whyUnclear = cmp.Or(c.whyUnclear, s.unclear.error)
		return c.to.emit(s.line, &event.Event{Key: s.key, ID: event.ID{Source: caseSource, Seq: state.events}, Dropped: true}, time.Time{})
	}
	if !s.at.IsZero() {
		if err := c.checkOrder(state, s); err != nil {
			return err
		}
		if c.timeName != "time" { // which every event gets
			s.attrs = s.attrs.text(c.timeName, timeText(s.at))
		}
	}
	e := event.Event{Key: s.key, Type: s.activity, ID: event.ID{Source: caseSource, Seq: state.events}, Attrs: s.attrs.close()}
	if c.days.isDay(s) {
		e.Time = event.AppendString(nil, timeText(s.at)+event.WholeDay)
	}
	return c.to.emit(s.line, &e, s.at)
}

// checkOrder compares a step's time with the one before it in its case, and takes its place. A day or a minute equals any time within it.
func (c *cases) checkOrder(state *caseState, s step) error {
	at := cmp.Or(s.rank, s.at)
	if at.Before(state.latest) && state.latest.Before(s.end()) {
		at = state.latest
	}
	switch {
	case at.Before(state.latest) && !c.order.File:
		return backwards(s.line, state.line)
	case at.Before(state.latest):
		c.backwards.add(s.line)
	case (at.Equal(state.latest) || at.Before(state.until)) && c.shuffled && !c.order.File:
		return fmt.Errorf("lines %d and %d have the same case and time, and the file is not in order, so nothing says which came first: "+
			"add --file-order if the upper one did", state.line, s.line)
	case at.Equal(state.latest):
		c.ties.add(s.line)
	}
	state.latest, state.until, state.line = at, s.until, s.line
	return nil
}

func backwards(line, before int) error {
	return fmt.Errorf("line %d has an earlier time than line %d, in the same case: "+
		"pass --sort if the times are right, or --file-order if the order of the file is", line, before)
}

// finish ends the log, and says where the file's order was used with no support from the times.
func (c *cases) finish() error {
	if c.times.doubt != nil {
		return c.times.doubt
	}
	if err := c.release(); err != nil {
		return err
	}
	if len(c.byName) == 0 {
		return errors.New("the log has no events")
	}
	c.times.finish(c.to)
	c.days.finish(c.to)
	if c.unclear.count > 0 {
		c.to.Note("%d events have an unclear time, so their cases are inconclusive from there on; first on %v", c.unclear.count, c.whyUnclear)
	}
	if c.backwards.count > 0 {
		c.to.Note("time goes backwards within a case at %d events, first on line %d; the order of the file was used", c.backwards.count, c.backwards.line)
	}
	if c.ties.count > 0 {
		c.to.Note("%d events have the same time as the one before in their case, first on line %d; the order of the file was used", c.ties.count, c.ties.line)
	}
	return nil
}
