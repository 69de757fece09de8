package sim

import (
	"errors"
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
)

// expiryDelay is how much later a monitor may expire after outages and changes of its home.
const expiryDelay = 24 * time.Second

// checkExpired requires that keys whose retention had run out at a cluster time are gone a sweep's period after that.
func (l *Workload) checkExpired(due []*key, dueAt time.Duration) error {
	w := l.world
	if !slices.ContainsFunc(due, func(k *key) bool { return k.status != "" }) {
		return nil
	}
	w.Run(max(0, dueAt+w.Retain/4+expiryDelay-w.AnyReady().clusterTime()))
	l.open = len(due)
	for _, k := range due {
		w.AnyReady().Lookup(Entity, k.name, func(_ request.Monitor, err error) {
			if l.open--; !errors.Is(err, request.ErrNotFound) {
				w.Failf("%s has outlived its retention (%v)", k.name, err)
			}
		})
	}
	w.RunUntil(clientTimeout, l.Done)
	return l.Check()
}

// sendLate sends each expired key one of its events again and a new trigger, through a storm. Each
// key must get "*" expired, under a new id, and nothing else.
func (l *Workload) sendLate(expired []*key) {
	w := l.world
	for _, k := range expired {
		trigger := event.Event{Entity: Entity, Key: k.name, Type: "c", ID: event.ID{Source: "late", Seq: 1}, Attrs: []byte(`{"n":1}`)}
		for _, e := range []event.Event{pick(w.Rand, k.events...), trigger} {
			l.open++
			w.After(w.Between(0, faultSpan), func() { w.Send(w.AnyReady(), e, func(request.Result) { l.open-- }) })
		}
	}
	(&storm{world: w}).blow()
	all, err := l.settle()
	if err != nil {
		return
	}
	for _, k := range expired {
		got := slices.DeleteFunc(slices.Clone(all), func(v verdict.Verdict) bool { return v.Key != k.name })
		if len(got) != 1 || !isMark(got[0]) || got[0].Reason != verdict.Expired || l.final[instanceOf(got[0])] != (verdict.Verdict{}) {
			w.Failf("%s had expired, and its late events gave %+v", k.name, got)
		}
	}
	w.CheckCopies()
}

// settle lets a healed cluster answer everything and fire its deadlines, and returns all verdicts.
func (l *Workload) settle() ([]verdict.Verdict, error) {
	w := l.world
	if !w.RunUntil(2*time.Minute, func() bool { return l.Done() && w.Healthy() }) {
		w.Failf("the healed cluster is stuck: %d events or requests unanswered; %s", l.open, w.describe())
	}
	for _, n := range w.Nodes { // an overload lasts until its node has taken in the frames that had to wait
		w.Run(max(0, n.workEnd-w.Now))
	}
	w.Run(max(w.Pending, within) + 5*time.Second)
	if !w.drained() {
		w.Failf("a node still keeps events")
	}
	return w.ReadAll()
}

// drained reports whether no node has an event that is not committed.
func (w *World) drained() bool {
	return !slices.ContainsFunc(w.Nodes, func(n *Node) bool { return n.Core != nil && n.Core.Busy() })
}
