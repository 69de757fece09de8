package archive

import (
	"context"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/engine/explain"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
)

// Explain is Run for one key, and returns all that is known of it. It needs no Reporter.
func (b *Backtest) Explain(ctx context.Context, a *Archive, entity, key string) (*explain.Input, error) {
	b.only = string(cluster.AppendKey(nil, entity, key))
	b.Reporter = func() func(_, _ *verdict.Verdict) { return func(_, _ *verdict.Verdict) {} }
	var history *check.History
	var arrivals []explain.Arrival
	var given []verdict.Verdict
	err := b.run(ctx, a, func(ctx context.Context) *keyJudge { // one key is in one pile, which has one judge
		j := b.newJudge(ctx, func(v, _ *verdict.Verdict) { given = append(given, v.Clone()) })
		history, j.visit = j.history, func(a *arrival) {
			if a.Source != "" {
				arrivals = append(arrivals, explain.Arrival{Event: a.Event, Node: strings.Clone(a.node), At: a.at.UTC()})
			}
		}
		return j
	})
	if err != nil {
		return nil, err
	}
	if len(arrivals) == 0 {
		return nil, explain.ErrNoEvents
	}
	if earlier := len(arrivals) - history.LastLife(); earlier > 0 { // as in the cluster, a key that was used again shows its last use
		arrivals = arrivals[earlier:]
		given = slices.DeleteFunc(given, func(v verdict.Verdict) bool { return time.UnixMilli(v.UnixMilli).Before(arrivals[0].At.Add(-strayBy)) })
	}
	in := explain.InputOf(history.Monitor(), key, arrivals, given)
	in.Missed = history.MetGap()
	return in, nil
}
