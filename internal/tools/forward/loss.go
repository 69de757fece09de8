package forward

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/tools/apiclient"
)

// Notice tells a receiver that the forwarder could not resume, so that some verdicts will never reach it.
type Notice struct {
	ID      string `json:"id"` // the same for each notice about one cursor
	Kind    string `json:"notice"`
	Message string `json:"message"`
}

// reportLoss tells the log and the receiver that the cluster has refused the cursor. Only then does
// it store the cursor that resumes past the loss, if there is one, so that the next run goes on.
func (c *Config) reportLoss(ctx context.Context, file *cursorFile, refusal error) error {
	resume := apiclient.CursorPastLoss(refusal)
	wayOn := "start the forwarder again to deliver all that is left"
	if resume == "" {
		wayOn = fmt.Sprintf("remove %s to start again from the oldest verdict that is kept", c.CursorFile)
	}
	loss := fmt.Errorf("cannot resume, and verdicts may never be delivered: %w: %s", refusal, wayOn)
	c.Log.Error("cannot resume, and verdicts may never be delivered", "error", refusal)

	notice := Notice{ID: fmt.Sprintf("%016x", xxhash.Sum64String(file.state.Cursor)), Kind: "cannot_resume", Message: "rove forward " + loss.Error()}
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
		if err := c.setAside(notice.ID, body, err); err != nil {
			return errors.Join(loss, err)
		}
	}
	return errors.Join(loss, file.advance(resume))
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
