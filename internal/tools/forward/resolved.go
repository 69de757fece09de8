package forward

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// EndResolved compares the firing alerts with the cluster, so it needs no cursor, and makes up for an outage while the verdicts are kept.
// An alert ends in the file first, or a restart could raise it again.
func (a *alertmanager) EndResolved(ctx context.Context, cluster *apiclient.Client) error {
	resolutions, searchErr := resolutionsOf(ctx, cluster, a.firing.list())
	a.reminding.Lock()
	defer a.reminding.Unlock()
	now := time.Now()
	ended, err := a.firing.change(func(r raised) (raised, bool) {
		var was alert
		if r.ended || resolutions[r.id] == "" || json.Unmarshal(r.RawMessage, &was) != nil || was.Annotations == nil {
			return r, false
		}
		resolution := resolutions[r.id].Unpack()
		if was.Annotations[resolvedAnnotation] = strings.TrimSuffix(resolution.As+": "+resolution.Note, ": "); now.Before(was.EndsAt) {
			was.EndsAt = now
		}
		r.RawMessage, _ = json.Marshal(&was) // it has been read from JSON
		r.ended = true
		return r, true
	})
	if err != nil {
		return err
	}
	return errors.Join(searchErr, a.sendAll(ctx, ended))
}

// resolutionsOf searches the time that the verdicts of the firing alerts span. With an error, it returns what it has found.
func resolutionsOf(ctx context.Context, cluster *apiclient.Client, alerts []raised) (map[string]verdict.PackedResolution, error) {
	byID, filter := map[string]verdict.PackedResolution{}, request.Filter{Outcomes: verdict.AllOutcomes, Resolved: true, Since: time.Now().UnixMilli()}
	for _, r := range alerts {
		if r.id != "" && !r.ended && !r.given.IsZero() {
			byID[r.id], filter.Since, filter.Until = "", min(filter.Since, r.given.UnixMilli()), max(filter.Until, r.given.Add(time.Second).UnixMilli())
		}
	}
	for next, more := "", len(byID) > 0; more; {
		page, err := cluster.Search(ctx, filter, next, request.MaxNewest)
		if err != nil {
			return byID, err
		}
		for i := range page.Verdicts {
			if _, firing := byID[page.Verdicts[i].ID()]; firing {
				byID[page.Verdicts[i].ID()] = page.Verdicts[i].Resolution
			}
		}
		next, more = page.Next, page.More
	}
	return byID, nil
}
