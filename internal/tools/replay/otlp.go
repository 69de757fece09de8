package replay

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
)

// otlpExport is an ExportTraceServiceRequest. Tempo calls its list batches.
type otlpExport struct {
	ResourceSpans []otlpResourceSpans `json:"resourceSpans"`
	Batches       []otlpResourceSpans `json:"batches"`
}

type otlpResourceSpans struct {
	Resource apart[otlpDescribed]
	// Before version 1 of the protocol, a scope was called an instrumentation library.
	ScopeSpans, InstrumentationLibrarySpans []otlpScope
}

type otlpScope struct{ Spans []apart[otlpSpan] }

// otlpDescribed is whatever has attributes.
type otlpDescribed struct {
	Attributes             otlpAttributes
	DroppedAttributesCount count
}

type otlpSpan struct {
	otlpDescribed
	TraceID, SpanID, ParentSpanID, Name   string
	Kind                                  json.RawMessage
	StartTimeUnixNano, EndTimeUnixNano    count
	DroppedEventsCount, DroppedLinksCount count
	Status                                struct{ Code, Message json.RawMessage }
	Links                                 []struct{ TraceID, SpanID string }
	Events                                []struct {
		Name         string
		TimeUnixNano count
		otlpDescribed
	}
}

type otlpAttributes []struct {
	Key   string
	Value otlpValue
}

type otlpValue struct {
	StringValue, BytesValue, BoolValue, IntValue, DoubleValue member

	ArrayValue  *struct{ Values []otlpValue }
	KvlistValue *struct{ Values otlpAttributes }
}

// each yields the spans, each after its resource.
func (e *otlpExport) each(yield func(*apart[otlpDescribed], *apart[otlpSpan]) bool) {
	for _, group := range slices.Concat(e.ResourceSpans, e.Batches) {
		for _, scope := range slices.Concat(group.ScopeSpans, group.InstrumentationLibrarySpans) {
			for i := range scope.Spans {
				if !yield(&group.Resource, &scope.Spans[i]) {
					return
				}
			}
		}
	}
}

func (e *otlpExport) spans() (spans []*span) {
	var described *apart[otlpDescribed]
	var resource values
	for r, o := range e.each {
		if r != described {
			described, resource, r.err = r, r.value.Attributes.values(), cmp.Or(r.err, r.value.Attributes.check())
		}
		s := o.value.span()
		s.setProcess(resource.text("service.name"), resource)
		s.attrs, s.lostParts = joinValues(resource, s.attrs), s.lostParts || r.value.DroppedAttributesCount > 0
		if s.unreadable = cmp.Or(r.err, o.err, s.unreadable); s.unreadable != nil {
			s.written = o.text
		}
		spans = append(spans, s)
	}
	return spans
}

func (o otlpSpan) span() *span {
	s := &span{
		id: newSpanID(o.TraceID, o.SpanID), parent: newSpanID(o.TraceID, o.ParentSpanID),
		name: o.Name, kind: parseKind(string(o.Kind)), lostParts: o.DroppedAttributesCount+o.DroppedEventsCount+o.DroppedLinksCount > 0,
		start: o.StartTimeUnixNano.time(time.Nanosecond), end: o.EndTimeUnixNano.time(time.Nanosecond), attrs: o.Attributes.values(),
	}
	s.statusMessage, s.unset, s.unreadable = string(o.Status.Message), !isOK(string(o.Status.Code)), o.Attributes.check()
	s.failed, _ = parseStatus(string(o.Status.Code), s.kind)
	for _, link := range o.Links {
		s.links = append(s.links, newSpanID(cmp.Or(link.TraceID, o.TraceID), link.SpanID))
	}
	for _, e := range o.Events {
		s.marks = append(s.marks, mark{e.Name, e.TimeUnixNano.time(time.Nanosecond), e.Attributes.values()})
		s.lostParts, s.unreadable = s.lostParts || e.DroppedAttributesCount > 0, cmp.Or(s.unreadable, e.Attributes.check())
	}
	return s
}

func (list otlpAttributes) values() values {
	all := values{}
	for _, a := range list {
		all[a.Key] = a.Value.json()
	}
	return all
}

func (list otlpAttributes) check() error {
	for _, a := range list {
		if a.Value.isSeveral() {
			return fmt.Errorf("the attribute %.80q has values of several types", a.Key)
		}
	}
	return nil
}

// isSeveral reports whether the value, or one within it, sets more than one of its fields.
func (v otlpValue) isSeveral() bool {
	set := 0
	for _, has := range [...]bool{v.StringValue != nil, v.BytesValue != nil, v.BoolValue != nil, v.IntValue != nil, v.DoubleValue != nil, v.ArrayValue != nil, v.KvlistValue != nil} {
		if has {
			set++
		}
	}
	return set > 1 || v.ArrayValue != nil && slices.ContainsFunc(v.ArrayValue.Values, otlpValue.isSeveral) || v.KvlistValue != nil && v.KvlistValue.Values.check() != nil
}

func (v otlpValue) json() json.RawMessage {
	switch {
	case v.ArrayValue != nil:
		var items []string
		for _, item := range v.ArrayValue.Values {
			items = append(items, string(item.json()))
		}
		return json.RawMessage("[" + strings.Join(items, ",") + "]")
	case v.KvlistValue != nil:
		return json.RawMessage(cmp.Or(string(v.KvlistValue.Values.values().json()), "{}"))
	case v.IntValue != nil || v.DoubleValue != nil:
		return unquoteNumber(json.RawMessage(cmp.Or(string(v.IntValue), string(v.DoubleValue))))
	}
	return json.RawMessage(cmp.Or(string(v.StringValue), string(v.BoolValue), string(v.BytesValue), "null"))
}

// unquoteNumber undoes the quotes that keep 64 bits exact. NaN and the like stay text.
func unquoteNumber(value json.RawMessage) json.RawMessage {
	if number := strings.Trim(string(value), `"`); isJSONNumber(number) {
		return json.RawMessage(number)
	}
	return value
}
