package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"
)

const cannotResume = "cannot resume, and verdicts may never be delivered"

// Notice tells a receiver that the forwarder could not resume, so that some verdicts will never reach it.
type Notice struct {
	ID      string `json:"id"` // the same for each notice about one cursor
	Kind    string `json:"notice"`
	Message string `json:"message"`
}

// reportLoss tells the log and the receiver that the cluster has refused a cursor. That must stay stored unless it returns nil.
func (c *Config) reportLoss(ctx context.Context, cursor string, refusal error) error {
	c.Log.Error(cannotResume, "error", refusal)

	notice := Notice{ID: fmt.Sprintf("%016x", xxhash.Sum64String(cursor)), Kind: "cannot_resume", Message: fmt.Sprintf("rove forward %s: %v", cannotResume, refusal)}
	patient := patiently()
	worthIt := func(err error) bool { return mayAcceptLater(err) && patient(err) }
	err := c.retry(ctx, "notice of the loss not delivered", worthIt, func() error { return c.Receiver.Notify(ctx, notice) })
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err != nil && !mayAcceptLater(err) {
		c.Log.Error("the receiver refuses the notice of the loss", "error", err)
	} else if err != nil {
		body, _ := json.Marshal(notice) // which has only strings
		return c.setAside(notice.ID, body, err)
	}
	return nil
}

// mayAcceptLater is false for a receiver that takes nothing but verdicts.
func mayAcceptLater(err error) bool {
	refusal, ok := errors.AsType[*refusedError](err)
	return !ok || refusal.code != http.StatusBadRequest && refusal.code != http.StatusUnprocessableEntity
}

func (w webhook) Notify(ctx context.Context, n Notice) error {
	body, err := json.Marshal(n)
	if err != nil {
		return err
	}
	return w.post(ctx, body, n.ID)
}

func (a *alertmanager) Notify(ctx context.Context, n Notice) error {
	now := time.Now()
	return a.raise(ctx, alert{
		Labels:      map[string]string{"alertname": "RoveVerdictsLost", "severity": "critical", "notice_id": n.ID},
		Annotations: map[string]string{"summary": "rove forward could not resume", "description": n.Message},
		StartsAt:    now, EndsAt: now.Add(a.alertFor),
	})
}
