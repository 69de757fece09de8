package replay

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"rove.example/rove/internal/model/event"
)

// Spans says what to assume where spans record nothing.
type Spans struct {
	// Partial takes a span whose parent is missing for a root. Otherwise its key is inconclusive.
	// It also accepts spans that name no process.
	Partial bool
	// Calls says whether a parent waited ("sync") or not ("async") for a child of no kind that ran in another process.
	Calls string
}

// endSuffix follows a span's name in the type of its end. Its start has the name alone.
const endSuffix = ".end"

// missingSpan stands for the spans that a trace lacks. It is sent as a dropped event, which all others follow.
var missingSpan = event.ID{Source: "missing span", Seq: 1}

// spanKind is a kind of OpenTelemetry's, in lower case, or "" if none is recorded.
type spanKind string

const (
	kindInternal spanKind = "internal"
	kindServer   spanKind = "server"
	kindClient   spanKind = "client"
	kindProducer spanKind = "producer"
	kindConsumer spanKind = "consumer"
)

// parseKind reads a name such as CLIENT or SPAN_KIND_CLIENT, or OTLP's number.
func parseKind(text string) spanKind {
	name := strings.TrimPrefix(columnKey(strings.TrimSuffix(text, ".0")), "spankind")
	for i, kind := range []spanKind{kindInternal, kindServer, kindClient, kindProducer, kindConsumer} {
		if name == string(kind) || name == strconv.Itoa(i+1) {
			return kind
		}
	}
	return ""
}

// isFailure reads a status such as ERROR or STATUS_CODE_ERROR, OTLP's number for it, or a flag.
func isFailure(status string) bool {
	status = columnKey(strings.TrimSuffix(status, ".0"))
	return strings.HasSuffix(status, "error") || status == "2" || status == "true"
}

// spanID names a span. In Zipkin a client's span and its server's may have the same one.
type spanID struct{ trace, span string }

// newSpanID spells hexadecimal ids in lower case. A span's id of zeros is none.
func newSpanID(trace, span string) spanID {
	lower := func(id string) string {
		if strings.Trim(id, "0123456789ABCDEF") == "" {
			return strings.ToLower(id)
		}
		return id
	}
	if strings.Trim(span, "0") == "" {
		span = ""
	}
	return spanID{lower(trace), lower(span)}
}

// span is a span in any format.
type span struct {
	line       int
	id, parent spanID
	links      []spanID
	name       string
	kind       spanKind
	failed     bool
	service    string
	// process is the same for spans that are timed by one clock, and "" if that is not known.
	process    string
	start, end time.Time // zero if not recorded
	attrs      values
	marks      []mark
}

// mark is something that happened during a span: an event in OTLP, a log in Jaeger, an annotation in Zipkin.
type mark struct {
	name  string
	at    time.Time
	attrs values
}

// values are attributes as JSON.
type values map[string]json.RawMessage

func textValue(text string) json.RawMessage { return event.AppendString(nil, text) }

// text returns a string or a number as text, and "" for anything else.
func (v values) text(name string) string {
	var text string
	if json.Unmarshal(v[name], &text) != nil && isJSONNumber(string(v[name])) {
		return string(v[name])
	}
	return text
}

func (v values) json() []byte {
	var a attrs
	for _, name := range slices.Sorted(maps.Keys(v)) {
		a = a.raw(name, string(v[name]))
	}
	return a.close()
}

// joinValues prefers the later ones.
func joinValues(all ...values) values {
	joined := values{}
	for _, v := range all {
		maps.Copy(joined, v)
	}
	return joined
}

// merge takes in a repeat of the span, or another part of it that was reported separately.
func (s *span) merge(other *span) error {
	differ := func(a, b string) bool { return a != "" && b != "" && a != b }
	if differ(s.name, other.name) || differ(s.parent.span, other.parent.span) ||
		!s.start.IsZero() && !other.start.IsZero() && !s.start.Equal(other.start) {
		return fmt.Errorf("line %d: trace %s has two different spans with the id %s, the first from line %d", other.line, s.id.trace, s.id.span, s.line)
	}
	s.name, s.kind, s.failed = cmp.Or(s.name, other.name), cmp.Or(s.kind, other.kind), s.failed || other.failed
	s.start, s.end = cmp.Or(s.start, other.start), cmp.Or(s.end, other.end)
	if s.parent.span == "" {
		s.parent = other.parent
	}
	s.attrs, s.links = joinValues(other.attrs, s.attrs), append(s.links, other.links...)
	for _, m := range other.marks {
		if !slices.ContainsFunc(s.marks, func(known mark) bool { return known.name == m.name && known.at.Equal(m.at) }) {
			s.marks = append(s.marks, m)
		}
	}
	return nil
}

// checkSettled refuses spans that leave open an order which may have held, since its lack could give a false violation.
func (o Spans) checkSettled(g *spanGraph, timed bool) error {
	switch {
	case g.unknownCalls > 0 && o.Calls == "":
		return fmt.Errorf("%d spans have a parent in another process, and no kinds that show whether it waited for them: "+
			"pass --calls sync if it did, as with RPCs, or else --calls async", g.unknownCalls)
	case timed && !o.Partial && g.hasUnplacedSiblings():
		return errors.New("some spans name no service or host, so nothing shows which times come from one clock: " +
			"name their service, or pass --partial to leave their children unordered")
	}
	return nil
}

// emit gives each key the order that the spans record. The key is the value of an attribute, or else the trace's id.
func (o Spans) emit(g *spanGraph, keyAttr string, to *Sink) error {
	points, err := g.stamp()
	if err != nil {
		return err
	}
	keyOf := func(p *point) string {
		if keyAttr == "" {
			return p.span.id.trace
		}
		return cmp.Or(p.attrs.text(keyAttr), p.span.attrs.text(keyAttr))
	}
	byKey, broken, traces := keyTimelines{}, map[string]bool{}, map[string]string{}
	var keyless, spread tally
	for _, p := range points {
		key := keyOf(p)
		if key == "" {
			keyless.add(p.line)
			continue
		}
		byKey.add(key, &p.stamped)
		if first, ok := traces[key]; ok && first != p.span.id.trace {
			spread.add(p.line)
		}
		traces[key] = p.span.id.trace
		if g.missing[p.span.id.trace] != "" && !o.Partial && !broken[key] {
			broken[key] = true
			if err := to.emit(p.line, &event.Event{Key: key, ID: missingSpan, Dropped: true}, time.Time{}); err != nil {
				return err
			}
		}
	}
	switch {
	case len(points) == 0:
		return errors.New("the file has no spans")
	case keyless.count == len(points):
		return fmt.Errorf("--case: no span has the attribute %q", keyAttr)
	}
	byKey.sort()
	for _, p := range points {
		e := event.Event{Key: keyOf(p), Type: p.name}
		if e.Key == "" {
			continue
		}
		e.Attrs = p.attrsJSON()
		e.ID, e.After = byKey[e.Key].place(&p.stamped)
		if broken[e.Key] && e.Seq == 1 {
			e.After = append(e.After, missingSpan)
		}
		if err := to.emit(p.line, &e, p.at); err != nil {
			return err
		}
	}
	if keyless.count > 0 {
		to.Note("%d of %d events have no %q; they were left out, and the order through them was kept", keyless.count, len(points), keyAttr)
	}
	if spread.count > 0 {
		to.Note("some keys are in several traces, first on line %d; only links order one trace before another", spread.line)
	}
	o.note(g, len(broken), keyAttr, to)
	return nil
}

// note says where the spans record less order than users may expect.
func (o Spans) note(g *spanGraph, brokenKeys int, keyAttr string, to *Sink) {
	if brokenKeys > 0 {
		trace := slices.Min(slices.Collect(maps.Keys(g.missing)))
		to.Note("%d keys are inconclusive because spans are missing, such as %s of trace %s; --partial judges what there is",
			brokenKeys, g.missing[trace], trace)
	}
	if g.crossTrace > 0 && keyAttr == "" {
		to.Note("%d links lead to other traces, which are other keys; --case names an attribute to take the key from", g.crossTrace)
	}
	if g.hasUnplacedSiblings() {
		to.Note("some spans name no service or host, so they are not ordered among their siblings")
	}
}

func (p *point) attrsJSON() []byte {
	s := p.span
	all := joinValues(s.attrs, p.attrs, values{"span.id": textValue(s.id.span), "span.kind": textValue(string(s.kind))})
	all["span.error"] = strconv.AppendBool(nil, s.failed)
	if s.service != "" {
		all["service.name"] = textValue(s.service)
	}
	return all.json()
}
