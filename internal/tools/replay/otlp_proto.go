package replay

import (
	"encoding/base64"
	"encoding/hex"
	"strconv"

	common "go.opentelemetry.io/proto/otlp/common/v1"
	trace "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// unmarshalProto reads an export's binary form as if it were its JSON. TracesData has the same bytes, and needs no gRPC.
func (e *otlpExport) unmarshalProto(body []byte) error {
	var data trace.TracesData
	if proto.Unmarshal(body, &data) != nil { // perhaps only for text that is not UTF-8, which Collectors pass on
		if err := proto.Unmarshal(escapeTexts(body, data.ProtoReflect().Descriptor(), 0), &data); err != nil {
			return err
		}
	}
	for _, r := range data.GetResourceSpans() {
		var spans []apart[otlpSpan]
		for _, scope := range r.GetScopeSpans() {
			for _, s := range scope.GetSpans() {
				spans = append(spans, apart[otlpSpan]{value: spanOfProto(s)})
			}
		}
		e.ResourceSpans = append(e.ResourceSpans, otlpResourceSpans{
			Resource:   apart[otlpDescribed]{value: otlpDescribed{Attributes: attributesOfProto(r.GetResource().GetAttributes())}},
			ScopeSpans: []otlpScope{{spans}},
		})
	}
	return nil
}

// escapeTexts applies escapeBadBytes to each string of a message. What it can't read stays as it is.
func escapeTexts(message []byte, of protoreflect.MessageDescriptor, depth int) (escaped []byte) {
	const maxDepth = 100 // each level is copied
	for len(message) > 0 && depth < maxDepth {
		number, wire, size := protowire.ConsumeField(message)
		if size < 0 {
			break
		}
		if field := of.Fields().ByNumber(number); field == nil || wire != protowire.BytesType {
			escaped = append(escaped, message[:size]...)
		} else {
			_, _, tag := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tag:])
			if field.Kind() == protoreflect.StringKind {
				value = escapeBadBytes(value)
			} else if field.Message() != nil {
				value = escapeTexts(value, field.Message(), depth+1)
			}
			escaped = protowire.AppendBytes(append(escaped, message[:tag]...), value)
		}
		message = message[size:]
	}
	return append(escaped, message...)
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
		v.StringValue = member(textValue(kind.StringValue))
	case *common.AnyValue_BytesValue:
		v.BytesValue = member(textValue(base64.StdEncoding.EncodeToString(kind.BytesValue)))
	case *common.AnyValue_BoolValue:
		v.BoolValue = strconv.AppendBool(nil, kind.BoolValue)
	case *common.AnyValue_IntValue:
		v.IntValue = strconv.AppendInt(nil, kind.IntValue, 10)
	case *common.AnyValue_DoubleValue:
		v.DoubleValue = member(textValue(strconv.FormatFloat(kind.DoubleValue, 'g', -1, 64)))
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
