package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

// arrival is an event, and where and when the cluster took it in.
type arrival struct {
	event.Event
	node string
	at   time.Time
	// The event's own Earlier has that of the stamp.
	stamp schema.Stamp
}

// decode reads an event and its stamp as a trace log has them. See clientproto.ReadEvent.
func (a *arrival) decode(r *codec.Reader, arena []event.ID) []event.ID {
	arena = clientproto.ReadEvent(r, &a.Event, arena)
	if a.stamp = schema.ReadStamp(r); a.stamp.Now != 0 {
		a.Earlier = millis(a.stamp.Earlier)
	}
	return arena
}

// dateByFold moves the arrival from its record's time to that of its fold. Across an outage, the two clocks would no longer agree.
func (a *arrival) dateByFold() {
	s := &a.stamp
	if s.Now-s.Folded <= s.Resumed {
		s.Held, s.Folded = s.Held+s.Folded, 0
	} else {
		a.at, s.Now, s.Cut = a.at.Add(-millis(s.Folded)), s.Now-s.Folded, s.Cut+s.Folded
	}
}

// emitted is the millisecond from which it counts as an answer: in cluster time, if it has a stamp.
func (a *arrival) emitted() int64 {
	return cmp.Or(a.stamp.Now, a.at.UnixMilli()) - a.Age.Milliseconds() + a.stamp.Cut
}

// appendLine appends an event as a sender would post it, with a few more fields. One that has no time gets that of its emit.
func appendLine(b []byte, a *arrival) []byte {
	b = event.AppendJSON(b, &a.Event)
	if b = b[:len(b)-1]; len(a.Time) == 0 && !a.Replayed {
		b = append(verdict.AppendTime(append(b, `,"time":"`...), a.at.Add(min(millis(a.stamp.Cut), 0)-a.Age).UnixMilli()), '"')
	}
	b = verdict.AppendTime(append(b, `,"arrived":"`...), a.at.UnixMilli())
	b = event.AppendString(append(b, `","node":`...), a.node)
	for i, count := range a.counts() {
		if count != 0 {
			b = strconv.AppendInt(append(append(append(b, `,"`...), countNames[i]...), `":`...), count, 10)
		}
	}
	if a.stamp.Marked && a.stamp.Number != 0 {
		b = append(b, `,"marked":true`...)
	}
	if a.stamp.Unanswered {
		b = append(b, `,"unanswered":true`...)
	}
	return append(b, "}\n"...)
}

// countNames are the fields that have whole numbers.
var countNames = [...]string{"age_ms", "earlier_ms", "cut_ms", "cluster_ms", "resumed_ms", "held_ms", "unheard_ms", "number"}

func (a *arrival) counts() [len(countNames)]int64 {
	return [...]int64{a.Age.Milliseconds(), a.Earlier.Milliseconds(), a.stamp.Cut, a.stamp.Now, a.stamp.Resumed, a.stamp.Held, a.stamp.Unheard, a.stamp.Number}
}

// lineParser undoes appendLine.
type lineParser struct {
	parser             event.Parser
	arrived, node      string
	counts             [len(countNames)]int64
	badCount           string
	marked, unanswered bool
}

func newLineParser() *lineParser {
	p := &lineParser{}
	p.parser.Extra = func(field string, value []byte) {
		switch text, i := codec.View(value), slices.Index(countNames[:], field); {
		case i >= 0:
			var err error
			if p.counts[i], err = strconv.ParseInt(text, 10, 41); err != nil || p.counts[i] < 0 && field != "cut_ms" {
				p.badCount = countNames[i]
			}
		case field == "arrived":
			p.arrived = text
		case field == "marked":
			p.marked = text == "true"
		case field == "unanswered":
			p.unanswered = text == "true"
		case field == "node":
			p.node = strings.Trim(text, `"`)
		}
	}
	return p
}

// parse leaves an arrival that is valid until the next call.
func (p *lineParser) parse(line []byte, a *arrival) error {
	p.parser.Reset()
	p.arrived, p.node, p.badCount, p.marked, p.unanswered = "", "", "", false, false
	clear(p.counts[:])
	if err := p.parser.Parse(line, &a.Event); err != nil {
		return err
	}
	if a.at = (&event.Event{Time: codec.Unview(p.arrived)}).Instant(); a.at.Year() < 2000 || a.at.Year() > 2200 {
		return errors.New(`"arrived" must be a time such as 2027-01-08T10:30:00.000Z`)
	}
	if p.badCount != "" {
		return fmt.Errorf("%q must be a whole number", p.badCount)
	}
	c := &p.counts
	a.node, a.Age, a.Earlier = p.node, millis(c[0]), millis(c[1])
	a.stamp = schema.Stamp{
		Cut: c[2], ClockReading: schema.ClockReading{Now: c[3], Resumed: c[4]}, Held: c[5], Unheard: c[6], Number: c[7], Marked: p.marked, Unanswered: p.unanswered,
	}
	return nil
}

// isMark reports whether a verdict may rest on something that the cluster knew beside the events.
func isMark(v *verdict.Verdict) bool {
	return v.Settled || v.Reason == verdict.Unsure || v.Reason == verdict.MissingEvent || v.Reason == verdict.Expired || v.Entity == event.ProcessEntity ||
		v.Rule == verdict.Monitor && v.Message == monitor.SuspectedMessage
}
