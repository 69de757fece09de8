package forward

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

// EndResolved compares the firing alerts with the cluster, so it needs no cursor, and makes up for an outage while the verdicts are kept.
func (a *alertmanager) EndResolved(ctx context.Context, cluster *apiclient.Client) error {
	return errors.Join(a.endKept(ctx, cluster), a.endForgotten(ctx, cluster))
}

func resolvedAs(r verdict.Resolution) string { return strings.TrimSuffix(r.As+": "+r.Note, ": ") }

// endKept ends an alert in the file first, or a restart could raise it again.
func (a *alertmanager) endKept(ctx context.Context, cluster *apiclient.Client) error {
	firing := slices.DeleteFunc(a.firing.list(), func(r raised) bool { return r.ended })
	resolved, searchErr := verdictsOf(ctx, cluster, firing, request.Filter{Outcomes: verdict.AllOutcomes, Resolved: true})
	a.reminding.Lock()
	defer a.reminding.Unlock()
	now := time.Now()
	ended, err := a.firing.change(func(r raised) (raised, bool) {
		var was alert
		if r.ended || resolved[r.id].Resolution == "" || json.Unmarshal(r.RawMessage, &was) != nil || was.Annotations == nil {
			return r, false
		}
		if was.Annotations[resolvedAnnotation] = resolvedAs(resolved[r.id].Resolution.Unpack()); now.Before(was.EndsAt) {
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

// RaiseUnresolved fires the ended alerts of "*" verdicts that are open. A restore leaves no reopening if its backup lacks the resolution.
func (a *alertmanager) RaiseUnresolved(ctx context.Context, cluster *apiclient.Client) error {
	ended := slices.DeleteFunc(a.firing.list(), func(r raised) bool { return !r.ended || !r.mark })
	open, err := verdictsOf(ctx, cluster, ended, request.Filter{Rule: verdict.Monitor, Outcomes: 1 << verdict.Inconclusive, Open: true})
	for batch := range slices.Chunk(slices.Collect(maps.Values(open)), alertBatch) {
		if err := a.deliver(ctx, batch, true); err != nil {
			return err
		}
	}
	return err
}

// verdictsOf returns those of some alerts' verdicts that a filter picks, by id. It searches the time that they span. With an error, it returns what it has found.
func verdictsOf(ctx context.Context, cluster *apiclient.Client, alerts []raised, filter request.Filter) (map[string]verdict.Verdict, error) {
	wanted, found := map[string]bool{}, map[string]verdict.Verdict{}
	filter.Since = time.Now().UnixMilli()
	for _, r := range alerts {
		since, until := r.given.UnixMilli(), r.given.Add(time.Second).UnixMilli()
		if r.given.IsZero() { // an alert of release 5a0151f3
			since, until = 0, time.Now().Add(clockSlack).UnixMilli()
		}
		if r.id != "" {
			wanted[r.id], filter.Since, filter.Until = true, min(filter.Since, since), max(filter.Until, until)
		}
	}
	for next, more := "", len(wanted) > 0; more; {
		page, err := cluster.Search(ctx, filter, next, request.MaxNewest)
		if err != nil {
			return found, err
		}
		for _, v := range page.Verdicts {
			if id := v.ID(); wanted[id] {
				found[id] = v
			}
		}
		next, more = page.Next, page.More
	}
	return found, nil
}
