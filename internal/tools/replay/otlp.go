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
	Resource struct{ Attributes otlpAttributes }
	// Before version 1 of the protocol, a scope was called an instrumentation library.
	ScopeSpans, InstrumentationLibrarySpans []struct{ Spans []otlpSpan }
}

type otlpSpan struct {
	TraceID, SpanID, ParentSpanID, Name string
	Kind                                json.RawMessage
	StartTimeUnixNano, EndTimeUnixNano  count
	Attributes                          otlpAttributes
	Status                              struct{ Code json.RawMessage }
	Links                               []struct{ TraceID, SpanID string }
	Events                              []struct {
		Name         string
		TimeUnixNano count
		Attributes   otlpAttributes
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
		process := "resource " + string(resource.json())
		for _, scope := range slices.Concat(group.ScopeSpans, group.InstrumentationLibrarySpans) {
			for _, o := range scope.Spans {
				s := o.span()
				s.service, s.process, s.attrs = resource.text("service.name"), process, joinValues(resource, s.attrs)
				spans = append(spans, s)
			}
		}
	}
	return spans
}

func (o otlpSpan) span() *span {
	s := &span{
		id: newSpanID(o.TraceID, o.SpanID), parent: newSpanID(o.TraceID, o.ParentSpanID),
		name: o.Name, kind: parseKind(string(o.Kind)), failed: isFailure(string(o.Status.Code)),
		start: o.StartTimeUnixNano.time(time.Nanosecond), end: o.EndTimeUnixNano.time(time.Nanosecond), attrs: o.Attributes.values(),
	}
	for _, link := range o.Links {
		s.links = append(s.links, newSpanID(cmp.Or(link.TraceID, o.TraceID), link.SpanID))
	}
	for _, e := range o.Events {
		s.marks = append(s.marks, mark{e.Name, e.TimeUnixNano.time(time.Nanosecond), e.Attributes.values()})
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
