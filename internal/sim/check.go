package sim

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/oracle"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/verdict"
)

// within is the longest "within" of Rules.
const within = 40 * time.Second

var truth = sync.OnceValues(func() (*oracle.Rules, error) { return oracle.Compile([]byte(Rules)) })

type instance struct {
	key string
	verdict.Instance
}

// Check lets a healed cluster settle, and holds the record against the promises.
func (l *Workload) Check() error {
	w := l.world
	if !w.RunUntil(90*time.Second, func() bool { return l.Done() && w.Healthy() }) {
		w.Failf("the healed cluster is stuck: %d events unacknowledged; %s", l.unacked, w.describe())
	}
	w.Run(max(w.Pending, within) + 5*time.Second)
	all, err := w.ReadAll()
	if err != nil {
		return err
	}
	final := map[instance]verdict.Verdict{}
	byKey := map[string][]verdict.Verdict{}
	for _, v := range all {
		if _, twice := final[instance{v.Key, v.Instance}]; twice {
			w.Failf("two verdicts for %s %v", v.Key, v.Instance)
		}
		final[instance{v.Key, v.Instance}], byKey[v.Key] = v, append(byKey[v.Key], v)
	}
	for _, r := range l.followers {
		l.checkFollower(r, final)
	}
	for _, k := range l.keys {
		l.checkKey(k, byKey[k.name])
	}
	w.Run(time.Second)
	return w.Err()
}

// checkFollower requires that it was given every verdict once, as it finally reads.
func (l *Workload) checkFollower(r *Reader, final map[instance]verdict.Verdict) {
	w, owed := l.world, 0
	for _, v := range final {
		if r.outcomes.Has(v.Outcome) {
			owed++
		}
	}
	w.RunUntil(20*time.Second, func() bool { return len(r.Verdicts) >= owed })
	seen := map[instance]bool{}
	for _, v := range r.Verdicts {
		id := instance{v.Key, v.Instance}
		if seen[id] || final[id] != v {
			w.Failf("a follower got %+v (twice: %v), and the cluster now has %+v", v, seen[id], final[id])
		}
		seen[id] = true
	}
	if len(seen) != owed {
		w.Failf("a follower has %d of %d verdicts", len(seen), owed)
	}
}

func (l *Workload) checkKey(k *key, got []verdict.Verdict) {
	w := l.world
	rules, err := truth()
	if err != nil {
		w.Failf("%v", err)
		return
	}
	want, err := rules.Evaluate(k.events)
	if err != nil {
		w.Failf("%v", err)
	}
	marked := slices.ContainsFunc(got, func(v verdict.Verdict) bool { return v.Rule == verdict.Monitor })
	lost := l.MayLose(k.name)
	// A key whose events were held up past a timeout may rightly be inconclusive.
	slow := k.last-k.first > min(w.Pending, within)-3*time.Second
	for _, v := range got {
		i := slices.IndexFunc(want, func(t verdict.Verdict) bool { return t.Instance == v.Instance })
		switch {
		case i >= 0 && want[i].Outcome == v.Outcome && (v.Outcome != verdict.Inconclusive || want[i].Reason == v.Reason):
		case v.Outcome != verdict.Inconclusive:
			w.Failf("wrong verdict: %+v", v)
		case lost && marked, slow && (v.Reason == verdict.MissingEvent || v.Reason == verdict.Overdue):
		default:
			w.Failf("inconclusive without a cause: %+v", v)
		}
	}
	for _, t := range want {
		given := slices.ContainsFunc(got, func(v verdict.Verdict) bool { return t.Instance == v.Instance })
		if !given && (!lost || !marked) {
			w.Failf("no verdict for %s %v, which should be %v", k.name, t.Instance, t.Outcome)
		}
	}
	w.AnyReady().Lookup(Entity, k.name, func(m request.Monitor, err error) {
		switch {
		case len(k.events) == 0:
		case err != nil && !errors.Is(err, request.ErrUnavailable):
			w.Failf("looking up %s: %v", k.name, err)
		case err != nil:
		case m.Status == request.Pending:
			w.Failf("%s is still pending", k.name)
		case len(m.Verdicts) != len(got):
			w.Failf("%s lists %d verdicts, and the stream has %d", k.name, len(m.Verdicts), len(got))
		case m.Events != uint64(len(k.events)) && (!lost || m.Status != request.Inconclusive):
			w.Failf("%s has taken in %d of %d acknowledged events", k.name, m.Events, len(k.events))
		}
	})
}

// describe says where a cluster that does not heal stands.
func (w *World) describe() (text string) {
	for _, n := range w.Nodes {
		if n.Core != nil {
			var index uint64
			if view := n.Core.View(); view != nil {
				index = view.Index
			}
			text += fmt.Sprintf("\n  %s: id %d, view %d, leader %d %s", n.Name, n.Core.Control().Self(), index, n.Core.Control().Leader(), n.Core.Control().Why())
		}
	}
	if view := w.View(); view != nil && len(view.Shards) <= 64 {
		for _, node := range view.Nodes {
			text += fmt.Sprintf("\n  %+v", node)
		}
		for i, s := range view.Shards {
			text += fmt.Sprintf("\n  shard %d: %+v", i, s)
		}
	}
	return text
}
