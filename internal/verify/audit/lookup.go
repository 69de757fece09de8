package audit

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
)

const (
	lookupInterval = 10 * time.Millisecond
	lookupWorkers  = 16
	// lastLookups bounds how many monitors are looked up at the end.
	lastLookups = 20_000
)

// lookup is one call about a monitor.
type lookup struct {
	askedAt, answeredAt time.Duration
	ackedBefore         int
	found               bool
	schema.Monitor
}

// Look asks one node about a monitor, and holds the answer against the record.
func (a *Audit) Look(ctx context.Context, node *apiclient.Client, h *History) (schema.Monitor, error) {
	l := lookup{askedAt: a.Now()}
	_, l.ackedBefore = h.Progress()
	var err error
	l.Monitor, err = node.Monitor(ctx, a.rules.entity, h.Key)
	l.answeredAt, l.found = a.Now(), err == nil
	if l.found || apiclient.StatusOf(err) == http.StatusNotFound {
		h.checkLookup(l, a.config.Retain)
	} else if !apiclient.Temporary(err) {
		a.Assert(Answers, false, "looking up %s: %v", h.Key, err)
	}
	return l.Monitor, err
}

// Survey looks up monitors side by side, each on any nodes until one answers or ctx ends.
// It calls visit, one call at a time, for those that exist.
func (a *Audit) Survey(ctx context.Context, histories []*History, visit func(*History, schema.Monitor)) {
	var next atomic.Int64
	var mu sync.Mutex
	var workers sync.WaitGroup
	for range lookupWorkers {
		workers.Go(func() {
			for i := int(next.Add(1)) - 1; i < len(histories); i = int(next.Add(1)) - 1 {
				m, err := a.Look(ctx, a.nodes.any().client, histories[i])
				for apiclient.Temporary(err) && sleep(ctx, retryPause) {
					m, err = a.Look(ctx, a.nodes.any().client, histories[i])
				}
				if a.Assert(Recovers, !apiclient.Temporary(err), "looking up %s: %v", histories[i].Key, err) && err == nil {
					mu.Lock()
					visit(histories[i], m)
					mu.Unlock()
				}
			}
		})
	}
	workers.Wait()
}

// browse looks up recent monitors until ctx ends, on broken nodes as on others.
func (a *Audit) browse(ctx context.Context) {
	const recent = 5000
	var calls sync.WaitGroup
	defer calls.Wait()
	for sleep(ctx, lookupInterval) {
		if all := a.Histories(); len(all) > 0 {
			h := all[len(all)-1-rand.N(min(recent, len(all)))]
			calls.Go(func() { _, _ = a.Look(ctx, a.nodes.pick(rand.Int()).client, h) }) // Look records what matters
		}
	}
}

// sample picks at most n histories, evenly spread.
func sample(all []*History, n int) []*History {
	picked := make([]*History, min(n, len(all)))
	for i := range picked {
		picked[i] = all[i*len(all)/len(picked)]
	}
	return picked
}

func (h *History) checkLookup(l lookup, retain time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	record := h.record
	if h.mayLoseData() || retain > 0 && l.answeredAt-h.lastSent >= retain {
		return
	}
	if !l.found {
		record.Assert(Kept, l.ackedBefore == 0, "%s was unknown at %s, after %d acknowledged events", h.Key, l.askedAt, l.ackedBefore)
		return
	}
	for i := range l.Verdicts {
		h.see(&l.Verdicts[i], l.answeredAt)
	}
	lists := func(instance verdict.Instance) bool {
		return slices.ContainsFunc(l.Verdicts, func(v verdict.Verdict) bool { return v.Instance == instance })
	}
	for _, r := range h.readings {
		if r.firstAt < l.askedAt {
			record.Assert(Published, lists(r.Instance), "%s, but its monitor did not list that at %s", h.describe(r), l.askedAt)
		}
	}
	inconclusive := l.Status == request.Inconclusive
	unreachable := l.Status == request.Pending && len(l.WaitingFor) == 0
	if unreachable || inconclusive && h.mayLoseState() {
		return
	}
	record.Assert(Answers, inconclusive == lists(markInstance), "%s was %s at %s with the verdicts %v", h.Key, l.Status, l.askedAt, l.Verdicts)
	record.Assert(Kept, int(l.Events) >= l.ackedBefore, "%s had %d events at %s, after %d were acknowledged", h.Key, l.Events, l.askedAt, l.ackedBefore)
	record.Assert(Answers, int(l.Events) <= h.sent, "%s had %d events at %s, of %d sent", h.Key, l.Events, l.askedAt, h.sent)
	for _, id := range l.WaitingFor {
		record.Assert(Kept, !h.ackedBefore(id, l.askedAt), "%s waited at %s for %v, which was acknowledged", h.Key, l.askedAt, id)
	}
}

func (h *History) ackedBefore(id event.ID, at time.Duration) bool {
	return slices.ContainsFunc(h.sends, func(s send) bool { return s.event.ID == id && s.ackAt < at })
}
