package replay

import (
	"cmp"
	"encoding/json"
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
	Resource otlpDescribed
	// Before version 1 of the protocol, a scope was called an instrumentation library.
	ScopeSpans, InstrumentationLibrarySpans []struct{ Spans []otlpSpan }
}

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
	StringValue, BytesValue, BoolValue, IntValue, DoubleValue json.RawMessage

	ArrayValue  *struct{ Values []otlpValue }
	KvlistValue *struct{ Values otlpAttributes }
}

func (e *otlpExport) spans() (spans []*span) {
	for _, group := range slices.Concat(e.ResourceSpans, e.Batches) {
		resource := group.Resource.Attributes.values()
		for _, scope := range slices.Concat(group.ScopeSpans, group.InstrumentationLibrarySpans) {
			for _, o := range scope.Spans {
				s := o.span()
				s.setProcess(resource.text("service.name"), resource)
				s.attrs, s.lostParts = joinValues(resource, s.attrs), s.lostParts || group.Resource.DroppedAttributesCount > 0
				spans = append(spans, s)
			}
		}
	}
	return spans
}

func (o otlpSpan) span() *span {
	s := &span{
		id: newSpanID(o.TraceID, o.SpanID), parent: newSpanID(o.TraceID, o.ParentSpanID),
		name: o.Name, kind: parseKind(string(o.Kind)), lostParts: o.DroppedAttributesCount+o.DroppedEventsCount+o.DroppedLinksCount > 0,
		start: o.StartTimeUnixNano.time(time.Nanosecond), end: o.EndTimeUnixNano.time(time.Nanosecond), attrs: o.Attributes.values(),
	}
	s.statusMessage = string(o.Status.Message)
	s.failed, _ = parseStatus(string(o.Status.Code), s.kind)
	for _, link := range o.Links {
		s.links = append(s.links, newSpanID(cmp.Or(link.TraceID, o.TraceID), link.SpanID))
	}
	for _, e := range o.Events {
		s.marks = append(s.marks, mark{e.Name, e.TimeUnixNano.time(time.Nanosecond), e.Attributes.values()})
		s.lostParts = s.lostParts || e.DroppedAttributesCount > 0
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
		return unquoteNumber(slices.Concat(v.IntValue, v.DoubleValue))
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
