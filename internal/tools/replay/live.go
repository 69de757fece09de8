package replay

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// LiveSpan is a span of a trace whose other spans may come later, or never.
type LiveSpan struct{ *span }

// ReadOTLP reads the body of an export over HTTP.
func ReadOTLP(body []byte, isProto bool) (spans []LiveSpan, err error) {
	var export otlpExport
	if isProto {
		err = export.unmarshalProto(body)
	} else {
		err = export.unmarshalJSON(body)
	}
	if err != nil {
		return nil, err
	}
	for _, s := range export.spans() {
		spans = append(spans, LiveSpan{s})
	}
	return spans, nil
}

// Unreadable says why a span of an export in JSON could be read only in part, or returns nil.
func (s LiveSpan) Unreadable() error { return s.unreadable }

// Content is what to keep of a span that can't be mapped.
func (s LiveSpan) Content() map[string]json.RawMessage {
	content := map[string]json.RawMessage{"span": s.Fields(), "attrs": s.Attrs()}
	if s.written != nil {
		content["written"] = s.written
	}
	return content
}

// Service is the resource's service.name.
func (s LiveSpan) Service() string { return s.service }

// Attrs returns the span's and its resource's attributes as a JSON object.
func (s LiveSpan) Attrs() []byte {
	if len(s.attrs) == 0 {
		return []byte("{}")
	}
	return s.attrs.json()
}

// Fields returns the rest of the span as a JSON object.
func (s LiveSpan) Fields() []byte {
	return fmt.Appendf(nil, `{"name":%s,"service":%s,"kind":"%s","error":%t,"trace_id":%s,"id":%s,"start":"%s","end":"%s"}`,
		textValue(s.name), textValue(s.service), s.kind, s.failed, textValue(s.id.trace), textValue(s.id.span),
		s.start.UTC().Format(time.RFC3339Nano), s.end.UTC().Format(time.RFC3339Nano))
}

// Moment is the start or the end of a span.
type Moment struct {
	Trace string `json:"trace"`
	Span  string `json:"span"`
	End   bool   `json:"-"`
}

// TimeOf returns that of the span's start or end, by its own clock.
func (s LiveSpan) TimeOf(m Moment) time.Time {
	if m.End {
		return s.end
	}
	return s.start
}

// Valid reports whether the ids are spelled as in OTLP.
func (m Moment) Valid() bool {
	return len(m.Trace) == 32 && len(m.Span) == 16 && strings.Trim(m.Trace, hexDigits) == "" && strings.Trim(m.Span, hexDigits) == ""
}

// Skeleton is what a span says about order. It has no name and no attribute.
type Skeleton struct {
	Moment        // its start
	Parent string `json:"parent,omitempty"`
	// Links are the starts of the spans that it links to. A link may be added at any time before the end, unless LinkedAtStart is set.
	Links         []Moment `json:"links,omitempty"`
	LinkedAtStart bool     `json:"linked_at_start,omitempty"`
	Kind          string   `json:"kind,omitempty"`
	// Failed is also set for a call that shows no answer.
	Failed bool `json:"failed,omitempty"`
	// Sync is the operator's word that a call to this server has no other, and ends only after it.
	Sync bool `json:"sync,omitempty"`
	// Process is a hash of what names the span's process, or 0.
	Process uint64 `json:"process,omitempty"`
	// From and To are Unix times in nanoseconds.
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

// Skeleton returns the span's skeleton.
func (s LiveSpan) Skeleton() Skeleton {
	k := Skeleton{
		Moment: Moment{Trace: s.id.trace, Span: s.id.span}, Parent: s.parent.span, Kind: string(s.kind),
		Failed: s.failed || s.kind == kindClient && !s.showsAnswer(), From: s.start.UnixNano(), To: s.end.UnixNano(),
		LinkedAtStart: s.linkedAtStart(),
	}
	if len(s.instance) > 0 && !s.start.IsZero() && !s.end.Before(s.start) {
		k.Process = xxhash.Sum64String(s.process)
	}
	for _, link := range s.links {
		if linked := (Moment{Trace: link.trace, Span: link.span}); linked.Valid() {
			k.Links = append(k.Links, linked)
		}
	}
	return k
}

func (k *Skeleton) span() *span {
	s := &span{
		id: spanID{k.Trace, k.Span}, parent: spanID{k.Trace, k.Parent}, kind: spanKind(k.Kind), failed: k.Failed,
		start: time.Unix(0, k.From), end: time.Unix(0, k.To), mayAnswerEarly: !k.Sync, slack: time.Nanosecond,
	}
	if isWhole(s.start, cutStart) || isWhole(s.end, cutStart) {
		s.slack = cutStart
	}
	if k.Process != 0 {
		s.setInstance(strconv.FormatUint(k.Process, 16), nil)
	}
	return s
}

// LiveOrder returns what each moment of a trace directly follows. It has only the edges that no absent span could refute.
func LiveOrder(skeletons []*Skeleton) map[Moment][]Moment {
	before, spans := map[Moment][]Moment{}, make([]*span, len(skeletons))
	for i, k := range skeletons {
		spans[i] = k.span()
		linking := Moment{k.Trace, k.Span, !k.LinkedAtStart}
		before[linking] = append(before[linking], k.Links...)
	}
	g, err := newSpanGraph(spans, Spans{Partial: true, Calls: "async", strict: true}, "")
	if err != nil {
		return nil
	}
	moment := func(p *point) Moment {
		return Moment{p.span.id.trace, p.span.id.span, strings.HasSuffix(p.name, endSuffix)}
	}
	for _, p := range g.points {
		for _, earlier := range p.before {
			before[moment(p)] = append(before[moment(p)], moment(earlier))
		}
	}
	return before
}
