package kestrel

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"rove.example/rove/internal/model/event"
)

// leanBytes is the mean size of a JSON line with no filler.
const leanBytes = 153

var fillerFields = []string{
	`"weight_g":1840`, `"carrier":"kestrel"`, `"customer":"C4410927"`, `"value_cents":12950`, `"currency":"GBP"`,
	`"service":"tracked-two-day"`, `"from":"Dock 7, Felixstowe, GB"`, `"to":"14 Rua do Alecrim, 1200-018 Lisboa, PT"`,
	`"goods":"bicycle spares and a repair guide"`, `"tariff":"8714.99"`, `"signature":true`,
	`"device":"gate-reader-0412"`, `"firmware":"7.3.11"`, `"lanes":"FXT-RTM-BIO-LIS"`,
}

// filler returns the fields, each after a comma, that bring an event to the given size.
func filler(eventBytes int) []byte {
	const noteOverhead = len(`,"note":""`)
	room := eventBytes - leanBytes
	var b []byte
	for i := 0; ; i++ {
		field := fillerFields[i%len(fillerFields)]
		if i >= len(fillerFields) {
			field = fmt.Sprintf(`"x%d_%s`, i/len(fillerFields), field[1:])
		}
		if len(b)+1+len(field)+noteOverhead > room {
			break
		}
		b = append(append(b, ','), field...)
	}
	if pad := room - len(b) - noteOverhead; pad >= 0 {
		b = fmt.Appendf(b, `,"note":"%s"`, strings.Repeat("keep dry. ", pad/10+1)[:pad])
	}
	return b
}

// AppendAttrs appends the attributes of step i as a JSON object.
func (w *Workload) AppendAttrs(b []byte, p *Parcel, i int) []byte {
	s := &p.Steps[i]
	b = strconv.AppendInt(append(appendCompared(b, p, s), `"ts_us":`...), 1+(s.At-w.Start()).Microseconds(), 10)
	var span [8]byte
	binary.LittleEndian.PutUint64(span[:], mix(uint64(p.Number)<<16+uint64(i)))
	b = append(hex.AppendEncode(append(b, `,"span":"`...), span[:]), '"')
	return append(append(b, w.filler...), '}')
}

// appendCompared opens the attributes with those that a rule reads, each before a comma.
func appendCompared(b []byte, p *Parcel, s *Step) []byte {
	switch {
	case s.Type == Cleared:
		return append(strconv.AppendInt(append(b, `{"duty":`...), int64(p.duty), 10), ',')
	case s.Type == Paid:
		return append(strconv.AppendInt(append(b, `{"amount":`...), int64(p.amount), 10), ',')
	case s.Type == Released && p.imported:
		return append(b, `{"route":"import",`...)
	case s.Type == Released:
		return append(b, `{"route":"domestic",`...)
	}
	return append(b, '{')
}

// ID returns a step's identity within its key.
func (w *Workload) ID(s *Step) event.ID {
	return event.ID{Source: w.Source(int(s.Process), int(s.Incarnation)), Seq: uint64(s.Seq)}
}

// Event makes e the event for step i, and reuses the memory of e.After and e.Attrs. It does not seal e.
func (w *Workload) Event(p *Parcel, i int, e *event.Event) {
	w.envelope(p, i, e)
	e.Attrs = w.AppendAttrs(e.Attrs, p, i)
}

func (w *Workload) envelope(p *Parcel, i int, e *event.Event) {
	s := &p.Steps[i]
	*e = event.Event{Entity: Entity, Key: p.Key, Type: s.Type.String(), ID: w.ID(s), After: e.After[:0], Attrs: e.Attrs[:0]}
	for _, a := range s.After {
		if a != NoStep {
			e.After = append(e.After, w.ID(&p.Steps[a]))
		}
	}
	if len(e.After) == 2 && e.After[0].Source > e.After[1].Source {
		e.After[0], e.After[1] = e.After[1], e.After[0]
	}
}
