package replay

import (
	"encoding/base64"
	"encoding/hex"
	"strconv"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	trace "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"
)

// unmarshalProto reads an export's binary form as if it were its JSON. TracesData has the same bytes, and needs no gRPC.
func (e *otlpExport) unmarshalProto(body []byte) error {
	var data trace.TracesData
	if err := proto.Unmarshal(body, &data); err != nil {
		return err
	}
	for _, r := range data.GetResourceSpans() {
		var spans []otlpSpan
		for _, scope := range r.GetScopeSpans() {
			for _, s := range scope.GetSpans() {
				spans = append(spans, spanOfProto(s))
			}
		}
		e.ResourceSpans = append(e.ResourceSpans, otlpResourceSpans{
			Resource:   otlpDescribed{Attributes: attributesOfProto(r.GetResource().GetAttributes())},
			ScopeSpans: []struct{ Spans []otlpSpan }{{spans}},
		})
	}
	return nil
}

// spanOfProto has what a LiveSpan needs.
func spanOfProto(s *trace.Span) otlpSpan {
	id := hex.EncodeToString
	o := otlpSpan{
		otlpDescribed: otlpDescribed{Attributes: attributesOfProto(s.GetAttributes())},

		TraceID: id(s.GetTraceId()), SpanID: id(s.GetSpanId()), ParentSpanID: id(s.GetParentSpanId()), Name: s.GetName(),
		Kind: []byte(s.GetKind().String()), StartTimeUnixNano: count(s.GetStartTimeUnixNano()), EndTimeUnixNano: count(s.GetEndTimeUnixNano()),
	}
	o.Status.Code = []byte(s.GetStatus().GetCode().String())
	for _, link := range s.GetLinks() {
		o.Links = append(o.Links, struct{ TraceID, SpanID string }{id(link.GetTraceId()), id(link.GetSpanId())})
	}
	return o
}

func attributesOfProto(list []*common.KeyValue) otlpAttributes {
	attributes := make(otlpAttributes, len(list))
	for i, a := range list {
		attributes[i].Key, attributes[i].Value = a.GetKey(), valueOfProto(a.GetValue())
	}
	return attributes
}

func valueOfProto(value *common.AnyValue) (v otlpValue) {
	switch kind := value.GetValue().(type) {
	case *common.AnyValue_StringValue:
		v.StringValue = textValue(kind.StringValue)
	case *common.AnyValue_BytesValue:
		v.BytesValue = textValue(base64.StdEncoding.EncodeToString(kind.BytesValue))
	case *common.AnyValue_BoolValue:
		v.BoolValue = strconv.AppendBool(nil, kind.BoolValue)
	case *common.AnyValue_IntValue:
		v.IntValue = strconv.AppendInt(nil, kind.IntValue, 10)
	case *common.AnyValue_DoubleValue:
		v.DoubleValue = textValue(strconv.FormatFloat(kind.DoubleValue, 'g', -1, 64))
	case *common.AnyValue_ArrayValue:
		v.ArrayValue = &struct{ Values []otlpValue }{}
		for _, item := range kind.ArrayValue.GetValues() {
			v.ArrayValue.Values = append(v.ArrayValue.Values, valueOfProto(item))
		}
	case *common.AnyValue_KvlistValue:
		v.KvlistValue = &struct{ Values otlpAttributes }{attributesOfProto(kind.KvlistValue.GetValues())}
	}
	return v
}
