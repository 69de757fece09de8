package rules

import (
	"fmt"
	"slices"
	"strings"

	"rove.example/rove/internal/model/verdict"
)

// Every verdict of a rule may carry its labels, so they are few and short.
const (
	maxLabels     = 16
	maxLabelBytes = 256
)

// reservedLabels are those that an alert takes from the verdict itself.
var reservedLabels = []string{"alertname", "entity", "id", "key", "outcome", "reason", "rule", "trigger", "verdict_id"}

// labels reads a rule's labels. Their names must be valid in Prometheus and Alertmanager.
func (r *reader) labels(f field) verdict.Labels {
	entries, ok := r.entries(f.value)
	if !ok || len(entries) > maxLabels {
		r.report(f.at, fmt.Sprintf("labels must be a mapping with at most %d entries", maxLabels), "write labels: {severity: page}")
		return ""
	}
	labels := map[string]string{}
	for _, entry := range entries {
		value, _ := r.text(entry)
		switch _, seen := labels[entry.name]; {
		case !identifier.MatchString(entry.name) || strings.HasPrefix(entry.name, "__"):
			r.report(entry.at, fmt.Sprintf("%.40q cannot name a label", entry.name), "use letters, digits and underscores, and start with a letter")
		case slices.Contains(reservedLabels, entry.name):
			r.report(entry.at, fmt.Sprintf("the label %q is taken from the verdict", entry.name), "choose another name")
		case seen:
			r.report(entry.at, fmt.Sprintf("the label %.40q appears twice", entry.name), "")
		case len(entry.name)+len(value) > maxLabelBytes:
			r.report(entry.at, fmt.Sprintf("a label and its value can have at most %d bytes", maxLabelBytes), "")
		}
		labels[entry.name] = value
	}
	return verdict.LabelsOf(labels)
}
