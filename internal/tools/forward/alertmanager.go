package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"rove.example/rove/internal/model/verdict"
)

const (
	alertsPath = "/api/v2/alerts"
	alertBatch = 64
	// maxFiringBytes bounds the alerts that are kept for reminders: about 60,000. The oldest go first.
	maxFiringBytes = 32 << 20
)

type alertmanager struct {
	endpoint
	alertFor time.Duration

	mu          sync.Mutex
	firing      []raised // oldest first
	firingBytes int
}

// raised is an alert as it was sent.
type raised struct {
	json.RawMessage
	endsAt time.Time
}

// NewAlertmanager raises one alert for each verdict, firing for alertFor. Its
// labels depend on the verdict alone, so Alertmanager merges a repeat with the first.
func NewAlertmanager(address, authorization string, alertFor time.Duration) (Receiver, error) {
	if alertFor <= 0 {
		return nil, errors.New("an alert must fire for longer than 0s")
	}
	e, err := newEndpoint(strings.TrimSuffix(strings.TrimSuffix(address, "/"), alertsPath)+alertsPath, authorization)
	return &alertmanager{endpoint: e, alertFor: alertFor}, err
}

func (*alertmanager) BatchSize() int { return alertBatch }

type alert struct {
	Labels      map[string]string `json:"labels"`
	Annotations map[string]string `json:"annotations"`
	// Given only an end, Alertmanager takes that as the start too.
	StartsAt time.Time `json:"startsAt"`
	EndsAt   time.Time `json:"endsAt"`
}

var alertKinds = [...]struct{ name, severity string }{
	verdict.Satisfied:    {"RoveSatisfied", "info"},
	verdict.Violated:     {"RoveViolated", "critical"},
	verdict.Inconclusive: {"RoveInconclusive", "warning"},
}

// alertOf gives an alert the labels of its rule, which may replace the severity.
func alertOf(v *verdict.Verdict, start, end time.Time) alert {
	kind := alertKinds[v.Outcome]
	labels := map[string]string{"severity": kind.severity}
	maps.Copy(labels, v.Labels.Map())
	maps.Copy(labels, map[string]string{
		"alertname": kind.name, "verdict_id": v.ID(), "entity": v.Entity, "key": v.Key, "rule": v.Rule, "reason": v.ReasonCode(),
	})
	return alert{
		Labels: labels,
		Annotations: map[string]string{
			"summary":     fmt.Sprintf("%s %s: rule %s is %s", v.Entity, v.Key, v.Rule, v.Outcome),
			"description": v.Message,
		},
		StartsAt: start, EndsAt: end,
	}
}

func (a *alertmanager) Deliver(ctx context.Context, verdicts []verdict.Verdict) error {
	now := time.Now()
	end := now.Add(a.alertFor)
	alerts := make([]raised, len(verdicts))
	for i := range verdicts {
		text, err := json.Marshal(alertOf(&verdicts[i], now, end))
		if err != nil {
			return err
		}
		alerts[i] = raised{text, end}
	}
	if err := a.send(ctx, alerts); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, r := range alerts {
		a.firing, a.firingBytes = append(a.firing, r), a.firingBytes+len(r.RawMessage)
	}
	a.forgetOld()
	return nil
}

// Remind sends the alerts that are still firing again. Alertmanager keeps them only in memory, and expects this of its clients.
func (a *alertmanager) Remind(ctx context.Context) error {
	a.mu.Lock()
	a.forgetOld()
	firing := slices.Clone(a.firing)
	a.mu.Unlock()
	for batch := range slices.Chunk(firing, alertBatch) {
		if err := a.send(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

func (a *alertmanager) forgetOld() {
	for now := time.Now(); len(a.firing) > 0 && (a.firingBytes > maxFiringBytes || a.firing[0].endsAt.Before(now)); {
		a.firingBytes -= len(a.firing[0].RawMessage)
		a.firing[0], a.firing = raised{}, a.firing[1:]
	}
}

func (a *alertmanager) send(ctx context.Context, alerts []raised) error {
	body, err := json.Marshal(alerts)
	if err != nil {
		return err
	}
	return a.post(ctx, body, "")
}
