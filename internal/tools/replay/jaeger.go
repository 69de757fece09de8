package replay

import (
	"cmp"
	"encoding/json"
	"time"
)

// jaegerTrace is a trace as Jaeger's page downloads it.
type jaegerTrace struct {
	Spans     []jaegerSpan             `json:"spans"`
	Processes map[string]jaegerProcess `json:"processes"`
}

type jaegerSpan struct {
	TraceID, SpanID, ParentSpanID, OperationName, ProcessID string

	References          []struct{ RefType, TraceID, SpanID string }
	StartTime, Duration count
	Tags                jaegerTags
	Process             *jaegerProcess
	Logs                []struct {
		Timestamp count
		Fields    jaegerTags
	}
}

type jaegerProcess struct {
	ServiceName string
	Tags        jaegerTags
}

type jaegerTags []struct {
	Key, Type string
	Value     json.RawMessage
}

func (tags jaegerTags) values() values {
	all := values{}
	for _, tag := range tags {
		switch {
		case tag.Value == nil:
		case tag.Type == "int64" || tag.Type == "float64":
			all[tag.Key] = unquoteNumber(tag.Value)
		default:
			all[tag.Key] = tag.Value
		}
	}
	return all
}

func (t jaegerTrace) spans() (spans []*span) {
	for _, j := range t.Spans {
		process := t.Processes[j.ProcessID]
		if j.Process != nil {
			process = *j.Process
		}
		spans = append(spans, j.span(process))
	}
	return spans
}

func (j jaegerSpan) span(process jaegerProcess) *span {
	tags, resource := j.Tags.values(), process.Tags.values()
	s := &span{
		id: newSpanID(j.TraceID, j.SpanID), parent: newSpanID(j.TraceID, j.ParentSpanID),
		name: j.OperationName, kind: parseKind(tags.text("span.kind")),
		start: j.StartTime.time(time.Microsecond), attrs: joinValues(resource, tags),
	}
	s.setProcess(process.ServiceName, resource)
	s.unset = s.attrs.leaveStatusUnset()
	s.failed = isError(string(tags["error"])) || isError(tags.text("otel.status_code"))
	if j.StartTime != 0 {
		s.end = (j.StartTime + j.Duration).time(time.Microsecond)
	}
	for _, reference := range j.References {
		id := newSpanID(cmp.Or(reference.TraceID, j.TraceID), reference.SpanID)
		if reference.RefType != "FOLLOWS_FROM" && id.trace == s.id.trace && (s.parent.span == "" || s.parent == id) {
			s.parent = id
		} else {
			s.links = append(s.links, id)
		}
	}
	for _, log := range j.Logs {
		fields := log.Fields.values()
		s.marks = append(s.marks, mark{cmp.Or(fields.text("event"), fields.text("message"), "log"), log.Timestamp.time(time.Microsecond), fields})
	}
	return s
}
