package replay

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
)

// spanID names a span. In Zipkin a client's span and its server's may have the same one.
type spanID struct{ trace, span string }

const hexDigits = "0123456789abcdefABCDEF"

// newSpanID spells hexadecimal ids in lower case, with no 0x. A span's id of zeros is none.
func newSpanID(trace, span string) spanID {
	lower := func(id string) string {
		if digits := strings.TrimPrefix(id, "0x"); strings.Trim(digits, hexDigits) == "" {
			return strings.ToLower(digits)
		}
		return id
	}
	id := spanID{lower(trace), lower(span)}
	if strings.Trim(id.span, "0") == "" {
		id.span = ""
	}
	return id
}

// valueOf is the same for all spellings of an id: with or without its leading zeros, or in protobuf's base64.
func valueOf(id string) string {
	if strings.HasSuffix(id, "=") {
		if raw, err := base64.StdEncoding.DecodeString(id); err == nil {
			id = hex.EncodeToString(raw)
		}
	}
	if id != "" && strings.Trim(id, hexDigits) == "" {
		return cmp.Or(strings.TrimLeft(id, "0"), "0")
	}
	return id
}

// unifyIDs gives each id the longest spelling that the file has for it.
func unifyIDs(spans []*span) {
	var traces, ids []*string
	for _, s := range spans {
		traces, ids = append(traces, &s.id.trace, &s.parent.trace), append(ids, &s.id.span, &s.parent.span)
		for i := range s.links {
			traces, ids = append(traces, &s.links[i].trace), append(ids, &s.links[i].span)
		}
	}
	for _, all := range [][]*string{traces, ids} {
		longest := map[string]string{}
		for _, id := range all {
			if value := valueOf(*id); cmp.Or(len(*id)-len(longest[value]), cmp.Compare(*id, longest[value])) > 0 {
				longest[value] = *id
			}
		}
		for _, id := range all {
			*id = longest[valueOf(*id)]
		}
	}
}

// instanceAttributes are OpenTelemetry's that tell the processes of one service apart.
var instanceAttributes = []string{
	"service.instance.id", "faas.instance", "process.pid", "container.id", "k8s.pod.uid", "k8s.pod.name", "host.id", "host.name",
}

// placeAttributes are those among them that a Collector may overwrite with its own.
var placeAttributes = []string{"k8s.pod.uid", "k8s.pod.name", "host.id", "host.name"}

// instance has the attributes that tell a process from the others of its service.
type instance map[string]string

// instance picks OpenTelemetry's, and some more.
func (v values) instance(more ...string) instance {
	picked := instance{}
	for _, attribute := range slices.Concat(instanceAttributes, more) {
		picked.set(attribute, v.text(attribute))
	}
	return picked
}

func (i instance) set(attribute, value string) {
	if value != "" {
		i[attribute] = value
	}
}

func (i instance) name() (name string) {
	for _, attribute := range slices.Sorted(maps.Keys(i)) {
		name += " " + attribute + "=" + i[attribute]
	}
	return name
}

// compare reports whether some attribute that both have is the same, and whether some is not.
func (i instance) compare(other instance, ignored ...string) (agree, differ bool) {
	for attribute, value := range i {
		if theirs, has := other[attribute]; has && !slices.Contains(ignored, attribute) {
			agree, differ = agree || value == theirs, differ || value != theirs
		}
	}
	return agree, differ
}

// mayBe reports whether two have one id, and at most other places. Either a Collector has overwritten those, or replicas share the id.
func (i instance) mayBe(other instance) bool {
	const id = "service.instance.id"
	_, differ := i.compare(other, placeAttributes...)
	return i[id] != "" && i[id] == other[id] && !differ
}

// setInstance names the span's process.
func (s *span) setInstance(service string, i instance) {
	s.service, s.instance, s.process = service, i, service+i.name()
}

// setProcess names the span's process by its resource. Collectors add to a resource, so only the attributes
// that name an instance count, if it has any. Jaeger's own clients have other names for those.
func (s *span) setProcess(service string, resource values) {
	s.setInstance(service, resource.instance("hostname", "ip", "client-uuid"))
	s.hasResource = true
	if len(s.instance) == 0 {
		s.process += string(resource.json())
	}
}

// compareProcess reports whether two spans count as of one process, and otherwise whether they still may be.
func (s *span) compareProcess(other *span) (same, open bool) {
	if s.process == other.process {
		return true, false
	}
	agree, differ := s.instance.compare(other.instance)
	if differ || s.service != other.service || s.process == "" || other.process == "" {
		return false, s.service == other.service && s.instance.mayBe(other.instance)
	}
	same = agree || !s.hasResource && !other.hasResource
	return same, !same
}

func (s *span) inProcessOf(other *span) bool {
	same, _ := s.compareProcess(other)
	return same
}

// repeats reports whether s is another span with the same id once more, or a part of it that was reported separately.
func (s *span) repeats(other *span) bool {
	differ := func(a, b string) bool { return a != "" && b != "" && a != b }
	callAndAnswer := (s.kind == kindServer) != (other.kind == kindServer) && s.kind != "" && other.kind != ""
	switch {
	case callAndAnswer, differ(s.name, other.name), differ(s.parent.span, other.parent.span):
		return false
	case s.start.IsZero() || other.start.IsZero():
		return s.inProcessOf(other)
	}
	return s.start.Equal(other.start) && (s.process == other.process || s.service == other.service && s.end.Equal(other.end))
}

// merge takes in a span that repeats s.
func (s *span) merge(other *span) {
	s.name, s.kind = cmp.Or(s.name, other.name), cmp.Or(s.kind, other.kind)
	if cmp.Or(len(other.instance)-len(s.instance), cmp.Compare(s.process, other.process)) > 0 {
		s.process, s.instance = other.process, other.instance
	}
	s.unset = s.unset || other.unset
	s.failed, s.shared, s.lostParts = s.failed || other.failed, s.shared || other.shared, s.lostParts || other.lostParts
	s.start, s.end, s.statusColumn = cmp.Or(s.start, other.start), cmp.Or(s.end, other.end), cmp.Or(s.statusColumn, other.statusColumn)
	if s.parent.span == "" {
		s.parent = other.parent
	}
	s.attrs, s.links = joinValues(other.attrs, s.attrs), append(s.links, other.links...)
	own := s.marks // two of the other's may differ only in their attributes
	for _, m := range other.marks {
		if !slices.ContainsFunc(own, func(known mark) bool { return known.name == m.name && known.at.Equal(m.at) }) {
			s.marks = append(s.marks, m)
		}
	}
}
