package replay

import (
	"encoding/json"
	"time"
)

// zipkinSpan is a span of Zipkin's second API.
type zipkinSpan struct {
	TraceID, ID, ParentID, Name, Kind string

	Timestamp, Duration count
	Shared              bool
	LocalEndpoint       struct{ ServiceName, IPv4, IPv6 string }
	Tags                values
	Annotations         []struct {
		Timestamp count
		Value     string
	}
	// BinaryAnnotations marks the first API.
	BinaryAnnotations json.RawMessage
}

func (z zipkinSpan) span() *span {
	at := z.LocalEndpoint
	s := &span{
		id: newSpanID(z.TraceID, z.ID), parent: newSpanID(z.TraceID, z.ParentID),
		name: z.Name, kind: parseKind(z.Kind), shared: z.Shared, failed: z.Tags["error"] != nil || isError(z.Tags.text("otel.status_code")),
		service: at.ServiceName, process: at.ServiceName + at.IPv4 + at.IPv6 + z.Tags.instance(),
		start: z.Timestamp.time(time.Microsecond), attrs: z.Tags,
	}
	if z.Shared && s.kind == "" {
		s.kind = kindServer
	}
	if z.Timestamp != 0 && z.Duration != 0 {
		s.end = (z.Timestamp + z.Duration).time(time.Microsecond)
	}
	for _, a := range z.Annotations {
		s.marks = append(s.marks, mark{name: a.Value, at: a.Timestamp.time(time.Microsecond)})
	}
	return s
}
