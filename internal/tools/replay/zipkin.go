package replay

import (
	"encoding/json"
	"time"
)

// zipkinSpan is a span of Zipkin's second API.
type zipkinSpan struct {
	TraceID, ID, ParentID, Name, Kind string

	Timestamp count
	// Duration is absent for a span that has not ended. JavaScript's exporter writes 0 for one that ended within its clock's tick.
	Duration      *count
	Shared        bool
	LocalEndpoint struct{ ServiceName, IPv4, IPv6 string }
	Tags          values
	Annotations   []struct {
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
		start: z.Timestamp.time(time.Microsecond), attrs: z.Tags, unset: z.Tags.leaveStatusUnset(),
	}
	host := z.Tags.instance()
	host.set("ipv4", at.IPv4)
	host.set("ipv6", at.IPv6)
	s.setInstance(at.ServiceName, host)
	if z.Shared && s.kind == "" {
		s.kind = kindServer
	}
	if z.Timestamp != 0 && z.Duration != nil {
		s.end = (z.Timestamp + *z.Duration).time(time.Microsecond)
	}
	for _, a := range z.Annotations {
		name, attrs, lostParts := readAnnotation(a.Value)
		s.marks = append(s.marks, mark{name, a.Timestamp.time(time.Microsecond), attrs})
		s.lostParts = s.lostParts || lostParts
	}
	return s
}
