package audit

import (
	"context"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/kestrel"
)

// eventsPerGenerator is the rate that one goroutine is given.
const eventsPerGenerator = 20_000

// journey is how far one live parcel has come.
type journey struct {
	number  int64
	history *History
	// For a parcel that goes through the client library: its steps, and each client's latest event.
	emitted []emission
	latest  map[*emitter]event.ID
}

// generate plays a slice of the workload in real time, whatever the cluster does, until ctx ends.
// Steps come in causal order, so stopping leaves no gap.
func (a *Audit) generate(ctx context.Context, slice kestrel.Slice) {
	w := a.workload
	schedule := w.NewSchedule(kestrel.Plan{Slice: slice, LastBirth: kestrel.Forever, End: kestrel.Forever, ByEmission: true})
	journeys := map[int]*journey{} // by slot
	for ctx.Err() == nil {
		if early := schedule.Peek() - w.Start() - (a.Now() - a.LoadBegan); early > 0 {
			time.Sleep(max(time.Millisecond, min(early, 50*time.Millisecond)))
			continue
		}
		item := schedule.Next()
		j := journeys[item.Slot]
		if j == nil || j.number != item.Parcel.Number {
			j = a.beginJourney(item.Parcel)
			journeys[item.Slot] = j
		}
		e := event.Event{Attrs: make([]byte, 0, w.EventBytes)}
		w.Event(item.Parcel, item.Step, &e)
		e.Entity = a.rules.entity
		if j.emitted != nil {
			a.emitStep(j, item, e)
		} else {
			a.postStep(j.history, item, e)
		}
	}
}

func (a *Audit) beginJourney(p *kestrel.Parcel) *journey {
	j := &journey{number: p.Number, history: a.History(p.Key)}
	// A stride that shares no factor with 100 spreads the library's parcels evenly.
	if float64(max(p.Number, -p.Number)*63%100) < 100*a.config.LibraryShare {
		j.emitted, j.latest = make([]emission, len(p.Steps)), map[*emitter]event.ID{}
	}
	return j
}

// postStep queues a step for its machine's node, later if its process is behind a slow link.
func (a *Audit) postStep(h *History, item kestrel.Item, e event.Event) {
	process, steps := &a.workload.Fleet[item.Parcel.Steps[item.Step].Process], len(item.Parcel.Steps)
	queue := func() {
		index := h.Send(e, a.Now())
		if index+1 == steps {
			h.Finish()
		}
		a.outboxes[process.Machine].add(ticket{h, index}, &e)
	}
	if process.Lag == 0 {
		queue()
		return
	}
	a.generators.Go(func() {
		time.Sleep(process.Lag)
		queue()
	})
}
