package sim

import (
	"errors"
	"fmt"
	"time"

	"rove.example/rove/internal/event"
	"rove.example/rove/internal/request"
	"rove.example/rove/internal/verdict"
)

// Workload sends random histories, and keeps the record that Check holds against the promises.
type Workload struct {
	world     *World
	keys      []*key
	byName    map[string]*key
	unacked   int
	followers []*Reader
	// MayLose says that states may be lost, for the keys that it returns true for.
	MayLose func(key string) bool
}

type key struct {
	name        string
	events      []event.Event // those that are sent
	acked       map[event.ID]bool
	first, last time.Duration // first sent, last acknowledged
	lastHost    uint32
}

// NewWorkload starts two followers, which change nodes now and then.
func NewWorkload(w *World) *Workload {
	l := &Workload{world: w, byName: map[string]*key{}, MayLose: func(string) bool { return false }}
	for _, outcomes := range []verdict.Outcomes{verdict.AllOutcomes, 1 << verdict.Violated} {
		r := w.NewReader(outcomes, true)
		r.Refusing = float64(w.Rand.IntN(2)) * 0.1
		l.followers = append(l.followers, r)
		var move func()
		move = func() {
			if n := w.AnyReady(); n != nil && (!r.Connected() || w.chance(0.1)) {
				r.Connect(n)
			}
			w.After(w.Between(0, time.Second), move)
		}
		move()
	}
	return l
}

// Add sends the histories of some new keys over a span of time. A share of the keys lose an event on the way.
func (l *Workload) Add(keys int, over time.Duration, gaps float64) {
	w := l.world
	for range keys {
		k := &key{name: fmt.Sprint("k", len(l.keys)), acked: map[event.ID]bool{}, first: w.Now + over}
		l.keys, l.byName[k.name] = append(l.keys, k), k
		length, hot := 2+w.Rand.IntN(10), w.chance(0.05)
		if hot {
			length = 40
		}
		events := history(w.Rand, k.name, length, hot)
		withheld := -1
		if w.chance(gaps) {
			withheld = w.Rand.IntN(length)
		}
		// Some keys take the whole span, and others get all their events nearly at once.
		span := []time.Duration{over, over / 10, 5 * time.Millisecond}[w.Rand.IntN(3)]
		begin := w.Between(0, over-span)
		for i, e := range events {
			if i == withheld {
				continue
			}
			k.events = append(k.events, e)
			for again := true; again; again = w.chance(0.1) {
				l.unacked++
				w.After(begin+span*time.Duration(i)/time.Duration(length+2)+w.Between(0, 3*span/time.Duration(length+2)), func() { l.send(k, e) })
			}
		}
	}
}

func (l *Workload) send(k *key, e event.Event) {
	w, n := l.world, l.world.AnyReady()
	if k.first = min(k.first, w.Now); w.chance(0.7) {
		e.Hint = k.lastHost
	}
	if n != nil {
		k.lastHost = uint32(n.Core.Control().Self())
	}
	w.Send(n, e, func(r request.Result) {
		if r != request.Acked {
			w.Failf("%s %v was refused as a conflict", k.name, e.ID)
		}
		l.unacked--
		k.acked[e.ID], k.last = true, w.Now
		if w.chance(0.1) {
			w.After(w.Between(0, 2*time.Second), func() { l.lookUp(k) })
		}
	})
}

// lookUp checks that any answer about a monitor shows what was acknowledged before the question.
func (l *Workload) lookUp(k *key) {
	w, acked := l.world, uint64(len(k.acked))
	if n := w.AnyReady(); n != nil {
		n.Lookup(Entity, k.name, func(m request.Monitor, err error) {
			if errors.Is(err, request.ErrNotFound) {
				w.Failf("%s does not know %s, which has acknowledged events", n.Name, k.name)
			} else if err == nil && m.Events < acked && (m.Status != request.Inconclusive || !l.MayLose(k.name)) {
				w.Failf("%s shows %d events of %s, after %d were acknowledged", n.Name, m.Events, k.name, acked)
			}
		})
	}
}

// Done reports whether every event has been acknowledged.
func (l *Workload) Done() bool { return l.unacked == 0 }
