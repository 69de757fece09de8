package verdict

import (
	"encoding/json"
	"maps"
	"slices"

	"rove.example/rove/internal/model/event"
)

// Labels are a rule's labels as one JSON object with its names in order, or "" for none.
// A verdict stores them in that form, so that it reads the same whatever becomes of its rule.
type Labels string

// LabelsOf encodes labels.
func LabelsOf(labels map[string]string) Labels {
	if len(labels) == 0 {
		return ""
	}
	var b []byte
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		b = event.AppendString(append(b, ','), name)
		b = event.AppendString(append(b, ':'), labels[name])
	}
	b[0] = '{'
	return Labels(append(b, '}'))
}

// Map decodes the labels. It is nil for none.
func (l Labels) Map() (labels map[string]string) {
	_ = json.Unmarshal([]byte(l), &labels) // only "" is no object
	return labels
}
