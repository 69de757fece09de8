// Package wording writes the messages of verdicts, and their findings, which say what is to blame.
//
// Invariant: a message names types, sources and parts of rules, and never an attribute's value. What it says of a trigger's
// past depends on that past alone, and not on the order of arrival.
package wording

import (
	"cmp"
	"strconv"
	"strings"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/search"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// Events names the facts, and the event being judged, which has the number after the last.
type Events interface {
	ID(f int) event.ID
	Label(f int) string
}

// Draft is the message and the finding of the verdict that is being written.
type Draft struct {
	text    []byte // with the messages that were taken since Discard
	start   int    // of this one
	finding verdict.Finding

	events   Events
	g        *order.Graph
	search   *search.Search
	iterator order.Iterator
}

// Bind must come before all that names events.
func (d *Draft) Bind(events Events, g *order.Graph, s *search.Search) {
	d.events, d.g, d.search = events, g, s
}

// Discard ends the life of all texts that were taken.
func (d *Draft) Discard() { d.text, d.start, d.finding = d.text[:0], 0, verdict.Finding{} }

// SetRecord notes what the rule records of its trigger.
func (d *Draft) SetRecord(record string) { d.finding.Record = record }

// BlameService notes the one at the start of the link that the verdict is about.
func (d *Draft) BlameService(service string) { d.finding.From = service }

// TakeMessage is take for a whole message, which it may cut short.
func (d *Draft) TakeMessage() string { return clipTo(d.Take(), maxMessage) }

// Say adds to the message being written.
func (d *Draft) Say(parts ...string) {
	for _, s := range parts {
		d.text = append(d.text, s...)
	}
}

// Take ends the message being written, and returns it.
func (d *Draft) Take() string {
	s := codec.View(d.text[d.start:])
	d.start = len(d.text)
	return s
}

// Clip shortens a name or a part of a rule that a message repeats.
func Clip(s string) string { return clipTo(s, MaxQuoted) }

func clipTo(s string, end int) string {
	if len(s) <= end {
		return s
	}
	for end > 0 && !utf8.RuneStart(s[end]) {
		end--
	}
	return s[:end] + "..."
}

// AppendName is Name for a buffer.
func AppendName(b []byte, id event.ID) []byte {
	return strconv.AppendUint(append(append(b, Clip(id.Source)...), ':'), id.Seq, 10)
}

// Name returns an event's.
func Name(id event.ID) string { return string(AppendName(nil, id)) }

const (
	// MaxQuoted is how many bytes of a name or of a rule's text a message repeats.
	MaxQuoted = 120
	// maxMessage cuts the message of a match of dozens of events with long names.
	maxMessage = 4 << 10
)

// findingMark begins a message in the state that has its finding before it. It is not UTF-8, so no message begins with it.
const findingMark = "\xff"

// Blame notes the cause of the verdict being written.
func (d *Draft) Blame(cause verdict.Cause, step string) {
	d.finding.Cause, d.finding.Step = cause, Clip(step)
}

// PutAside is take for a verdict that is given later. The text has the finding too.
func (d *Draft) PutAside() string {
	message, packed := d.TakeMessage(), d.finding.Pack()
	if d.finding = (verdict.Finding{}); packed == "" {
		return message
	}
	return string(codec.Bytes([]byte(findingMark), packed)) + message
}

// Resume undoes PutAside.
func (d *Draft) Resume(text string) {
	if rest, found := strings.CutPrefix(text, findingMark); found {
		r := codec.NewReader(codec.Unview(rest))
		d.finding, text = verdict.PackedFinding(r.View()).Unpack(), codec.View(r.Rest())
	}
	d.Say(text)
}

// TakeFinding ends the finding of a verdict whose message has been taken.
func (d *Draft) TakeFinding(trigger event.ID, outcome verdict.Outcome) (packed verdict.PackedFinding) {
	if f := &d.finding; outcome != verdict.Satisfied {
		if f.To = cmp.Or(f.To, verdict.ServiceOf(trigger.Source)); f.To == "" {
			f.From, f.To = "", f.From
		}
		if *f != (verdict.Finding{}) {
			d.text = f.Append(d.text)
			packed = verdict.PackedFinding(d.Take())
		}
	}
	d.finding = verdict.Finding{}
	return packed
}
