package archive

import (
	"cmp"
	"errors"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

const timeLayout = "2006-01-02T15:04:05.000Z07:00"

// arrival is an event, and where and when the cluster took it in.
type arrival struct {
	event.Event
	node string
	at   time.Time
}

// appendLine appends an event as a sender would post it, with a few more fields. One that has no time gets that of its emit.
func appendLine(b []byte, a *arrival) []byte {
	b = event.AppendJSON(b, &a.Event)
	if b = b[:len(b)-1]; len(a.Time) == 0 && !a.Replayed {
		b = append(verdict.AppendTime(append(b, `,"time":"`...), a.at.Add(-a.Age).UnixMilli()), '"')
	}
	b = verdict.AppendTime(append(b, `,"arrived":"`...), a.at.UnixMilli())
	b = event.AppendString(append(b, `","node":`...), a.node)
	if age := a.Age.Milliseconds(); age > 0 {
		b = strconv.AppendInt(append(b, `,"age_ms":`...), age, 10)
	}
	if earlier := a.Earlier.Milliseconds(); earlier > 0 {
		b = strconv.AppendInt(append(b, `,"earlier_ms":`...), earlier, 10)
	}
	return append(b, "}\n"...)
}

// lineParser undoes appendLine.
type lineParser struct {
	parser                      event.Parser
	arrived, node, age, earlier string
}

func newLineParser() *lineParser {
	p := &lineParser{}
	p.parser.Extra = func(field string, value []byte) {
		switch text := codec.View(value); field {
		case "arrived":
			p.arrived = text
		case "node":
			p.node = strings.Trim(text, `"`)
		case "age_ms":
			p.age = text
		case "earlier_ms":
			p.earlier = text
		}
	}
	return p
}

// parse leaves an arrival that is valid until the next call.
func (p *lineParser) parse(line []byte, a *arrival) error {
	p.parser.Reset()
	p.arrived, p.node, p.age, p.earlier = "", "", "0", "0"
	if err := p.parser.Parse(line, &a.Event); err != nil {
		return err
	}
	if a.at = (&event.Event{Time: codec.Unview(p.arrived)}).Instant(); a.at.Year() < 2000 || a.at.Year() > 2200 {
		return errors.New(`"arrived" must be a time such as 2027-01-08T10:30:00.000Z`)
	}
	age, ageErr := strconv.ParseUint(p.age, 10, 39)
	earlier, earlierErr := strconv.ParseUint(p.earlier, 10, 39)
	if cmp.Or(ageErr, earlierErr) != nil {
		return errors.New(`"age_ms" and "earlier_ms" must be whole numbers of milliseconds`)
	}
	a.node, a.Age, a.Earlier = p.node, time.Duration(age)*time.Millisecond, time.Duration(earlier)*time.Millisecond
	return nil
}

// isMark reports whether a verdict may rest on something that the cluster knew beside the events.
func isMark(v *verdict.Verdict) bool {
	return v.Settled || v.Reason == verdict.Unsure || v.Reason == verdict.MissingEvent || v.Entity == event.ProcessEntity ||
		v.Rule == verdict.Monitor && v.Message == monitor.SuspectedMessage
}
