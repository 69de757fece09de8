package rules

import (
	"fmt"
	"slices"
	"strings"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/verdict"
)

// Every verdict of a rule may carry its labels, so they are few and short.
const (
	maxLabels     = 16
	maxLabelBytes = 256
	// Only verdicts that are not satisfied carry annotations.
	maxAnnotations     = 8
	maxAnnotationBytes = 512
)

// reservedLabels are those that an alert takes from the verdict itself.
var reservedLabels = []string{"alertname", "entity", "id", "key", "outcome", "reason", "rule", "trigger", "verdict_id"}

// Sign gives a verdict that has its outcome what it takes from its rule, or from the entity if rule is nil. e may then be nil too.
func (e *Entity) Sign(v *verdict.Verdict, rule *Rule) {
	if rule != nil {
		v.Rule, v.Set, v.Shadow, v.Labels, v.Annotations = rule.Name, rule.Set, rule.Shadow, rule.Labels, rule.Annotations
	} else if v.Rule = verdict.Monitor; e != nil {
		v.Set, v.Labels, v.Annotations = e.Owner, e.Labels, e.Annotations
		if len(e.Sets) == 1 {
			v.Set = e.Sets[0]
		}
	}
	if v.Set == rulebook.Default {
		v.Set = ""
	}
	if v.Outcome == verdict.Satisfied {
		v.Annotations = ""
	}
}

// labelsAndAnnotations reads those of a rule or an entity.
func (r *reader) labelsAndAnnotations(fields map[string]field) (labels, annotations verdict.Labels) {
	if f, ok := fields["labels"]; ok {
		labels = r.labels(f, labelKind{"label", "{severity: page}", maxLabels, maxLabelBytes, reservedLabels})
	}
	if f, ok := fields["annotations"]; ok {
		annotations = r.labels(f, labelKind{"annotation", `{runbook: "https://wiki.example/refunds"}`, maxAnnotations, maxAnnotationBytes, []string{"message", "explanation"}})
	}
	return labels, annotations
}

// labelKind is what sets labels and annotations apart.
type labelKind struct {
	noun, example   string
	most, mostBytes int
	reserved        []string
}

// labels reads a mapping of either kind. Its names must be valid in Prometheus and Alertmanager.
func (r *reader) labels(f field, kind labelKind) verdict.Labels {
	entries, ok := r.entries(f.value)
	if !ok || len(entries) > kind.most {
		r.report(f.at, fmt.Sprintf("%s must be a mapping with at most %d entries", f.name, kind.most), "write "+f.name+": "+kind.example)
		return ""
	}
	labels, one := map[string]string{}, "a "+kind.noun
	if kind.noun[0] == 'a' {
		one = "an " + kind.noun
	}
	for _, entry := range entries {
		value, _ := r.text(entry)
		switch _, seen := labels[entry.name]; {
		case !identifier.MatchString(entry.name) || strings.HasPrefix(entry.name, "__"):
			r.report(entry.at, fmt.Sprintf("%.40q cannot name %s", entry.name, one), "use letters, digits and underscores, and start with a letter")
		case slices.Contains(kind.reserved, entry.name):
			r.report(entry.at, fmt.Sprintf("the %s %q is taken from the verdict", kind.noun, entry.name), "choose another name")
		case seen:
			r.report(entry.at, fmt.Sprintf("the %s %.40q appears twice", kind.noun, entry.name), "")
		case len(entry.name)+len(value) > kind.mostBytes:
			r.report(entry.at, fmt.Sprintf("%s and its value can have at most %d bytes", one, kind.mostBytes), "")
		}
		labels[entry.name] = value
	}
	return verdict.LabelsOf(labels)
}
