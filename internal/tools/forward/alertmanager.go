package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"rove.example/rove/internal/model/verdict"
)

const (
	alertsPath = "/api/v2/alerts"
	alertBatch = 64

	idLabel, timeAnnotation, resolvedAnnotation, reopenedAnnotation = "verdict_id", "verdict_time", "verdict_resolved", "verdict_reopened"
)

type alertmanager struct {
	endpoint
	alertFor time.Duration
	page     string
	firing   firingAlerts
	// reminding keeps a reminder from overtaking the end of its alert, and guards what follows.
	reminding sync.Mutex
	ended     map[[16]byte]ending // of the forgotten alerts
	searches  int64
}

// NewAlertmanager raises one alert for each verdict, firing for alertFor. Its
// labels depend on the verdict alone, so Alertmanager merges a repeat with the first.
// page is the address of a node's page, to which each alert links.
func NewAlertmanager(address, authorization, page string, alertFor time.Duration) (Receiver, error) {
	if alertFor <= 0 {
		return nil, errors.New("an alert must fire for longer than 0s")
	}
	e, err := newEndpoint(strings.TrimSuffix(strings.TrimSuffix(address, "/"), alertsPath)+alertsPath, authorization)
	return &alertmanager{endpoint: e, alertFor: alertFor, page: strings.TrimSuffix(page, "/"), ended: map[[16]byte]ending{}}, err
}

func (*alertmanager) BatchSize() int { return alertBatch }

type alert struct {
	Labels       map[string]string `json:"labels"`
	Annotations  map[string]string `json:"annotations"`
	GeneratorURL string            `json:"generatorURL,omitempty"`
	// Given only an end, Alertmanager takes that as the start too.
	StartsAt time.Time `json:"startsAt"`
	EndsAt   time.Time `json:"endsAt"`
}

var alertKinds = [...]struct{ name, severity string }{
	verdict.Satisfied:    {"RoveSatisfied", "info"},
	verdict.Violated:     {"RoveViolated", "critical"},
	verdict.Inconclusive: {"RoveInconclusive", "warning"},
}

// alertOf gives an alert the labels and annotations of its verdict, which may replace the severity, summary and description.
func (a *alertmanager) alertOf(v *verdict.Verdict, start, end time.Time) alert {
	kind := alertKinds[v.Outcome]
	labels := map[string]string{"severity": kind.severity}
	maps.Copy(labels, v.Labels.Map())
	maps.Copy(labels, map[string]string{
		"alertname": kind.name, idLabel: v.ID(), "entity": v.Entity, "key": v.Key, "rule": v.Rule, "reason": v.ReasonCode(),
	})
	annotations := map[string]string{
		"summary":     fmt.Sprintf("%s %s: rule %s is %s", v.Entity, v.Key, v.Rule, v.Outcome),
		"description": v.Message,
		"explanation": a.explanationOf(v),
	}
	if maps.Copy(annotations, v.Annotations.Map()); annotations["description"] != v.Message {
		annotations["message"] = v.Message
	}
	annotations[timeAnnotation] = time.UnixMilli(v.UnixMilli).UTC().Format(time.RFC3339)
	if delete(annotations, resolvedAnnotation); v.Reopened() {
		annotations[reopenedAnnotation] = v.Resolution.Unpack().Note
	}
	return alert{Labels: labels, Annotations: annotations, GeneratorURL: annotations["explanation"], StartsAt: start, EndsAt: end}
}

// explanationOf is the address at which the page explains a verdict.
func (a *alertmanager) explanationOf(v *verdict.Verdict) string {
	return a.page + "/#" + url.Values{"entity": {v.Entity}, "key": {v.Key}, "at": {v.ID()}}.Encode()
}

func (a *alertmanager) Deliver(ctx context.Context, verdicts []verdict.Verdict) error {
	return a.deliver(ctx, verdicts, slices.ContainsFunc(verdicts, func(v verdict.Verdict) bool { return v.Reopened() }))
}

// deliver raises the alerts of verdicts. With hadEnded, some have had one before, which a reminder may be about to end again.
func (a *alertmanager) deliver(ctx context.Context, verdicts []verdict.Verdict, hadEnded bool) error {
	now := time.Now()
	end := now.Add(a.alertFor)
	var alerts, ends []alert
	for i := range verdicts {
		if v := &verdicts[i]; !v.Resolved() {
			alerts = append(alerts, a.alertOf(v, now, end))
		} else if a.firing.resumed { // its alert may have been under way at the last stop
			ends = append(ends, a.endOf(v))
		}
	}
	if err := a.sendOnce(ctx, ends); err != nil || len(alerts) == 0 {
		return err
	}
	if hadEnded {
		a.reminding.Lock()
		defer a.reminding.Unlock()
	}
	return a.raise(ctx, alerts...)
}

// raise sends alerts, and keeps them for reminders.
func (a *alertmanager) raise(ctx context.Context, alerts ...alert) error {
	texts, err := encode(alerts)
	if err == nil {
		err = a.send(ctx, texts)
	}
	if err != nil {
		return err
	}
	return a.firing.add(texts)
}

func encode(alerts []alert) ([]raised, error) {
	texts := make([]raised, len(alerts))
	for i := range alerts {
		text, err := json.Marshal(&alerts[i])
		if err != nil {
			return nil, err
		}
		texts[i] = alerts[i].raisedAs(text)
	}
	return texts, nil
}

func (a *alertmanager) KeepIn(path string) error { return a.firing.load(path, a.alertFor) }

// Remind sends the alerts that are still firing again. Alertmanager keeps them only in memory, and expects this of its clients.
func (a *alertmanager) Remind(ctx context.Context) error {
	a.reminding.Lock()
	defer a.reminding.Unlock()
	return a.sendAll(ctx, a.firing.list())
}

func (a *alertmanager) sendAll(ctx context.Context, alerts []raised) error {
	for batch := range slices.Chunk(alerts, alertBatch) {
		if err := a.send(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (a *alertmanager) send(ctx context.Context, alerts []raised) error {
	body, err := json.Marshal(alerts)
	if err != nil {
		return err
	}
	return a.post(ctx, body, "")
}
