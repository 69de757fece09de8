package replay

import (
	"encoding/json"
	"regexp"
	"strings"
)

// A Zipkin annotation is only text, so OpenTelemetry's exporters pack an event's name and attributes into it, each in its own way.
var (
	javaEvent      = regexp.MustCompile(`(?s)^"(.*?)": ?(\{.*\})$`)
	goEvent        = regexp.MustCompile(`(?s)^(.*?): (\{".*\})$`)
	collectorEvent = regexp.MustCompile(`(?s)^(.*?)\|(\{.*\})\|(\d+)$`)
	// javaAttr matches the first of some attributes whose strings are not escaped, and then the rest.
	javaAttr = regexp.MustCompile(`(?s)^"([^"]*)":(?:"(.*?)"|([^"].*?))(?:,("[^"]*":.*))?$`)
)

// readAnnotation unpacks such an event, and takes any other text for a name.
func readAnnotation(text string) (name string, attrs values, lostParts bool) {
	var python map[string]values
	if json.Unmarshal([]byte(text), &python) == nil && len(python) == 1 {
		for name, attrs := range python {
			return name, attrs, false
		}
	}
	if m := collectorEvent.FindStringSubmatch(text); m != nil && json.Unmarshal([]byte(m[2]), &attrs) == nil {
		return m[1], attrs, m[3] != "0"
	}
	if m := javaEvent.FindStringSubmatch(text); m != nil {
		if json.Unmarshal([]byte(m[2]), &attrs) != nil {
			attrs = readUnescaped(m[2][1 : len(m[2])-1])
		}
		return m[1], attrs, attrs == nil
	}
	if m := goEvent.FindStringSubmatch(text); m != nil && json.Unmarshal([]byte(m[2]), &attrs) == nil {
		return m[1], attrs, false
	}
	return text, nil, false
}

// readUnescaped reads attributes as Java writes them, with quotes and line breaks as they are. It returns nil if it is not clear where a value ends.
func readUnescaped(list string) values {
	attrs := values{}
	for list != "" {
		m := javaAttr.FindStringSubmatch(list)
		switch {
		case m == nil || strings.Contains(m[2], `":`):
			return nil
		case m[3] == "":
			attrs[m[1]] = textValue(m[2])
		case json.Valid([]byte(m[3])):
			attrs[m[1]] = json.RawMessage(m[3])
		default:
			return nil
		}
		list = m[4]
	}
	return attrs
}
