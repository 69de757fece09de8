package sim

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/verify/kestrel"
)

// populate stores the events that are due before a time, each parcel's together at the machine of its last. That is far cheaper than to play them.
func (t *trial) populate(schedule *kestrel.Schedule, before time.Duration) {
	type past struct {
		events  []event.Event
		machine int
	}
	var pasts []past
	for schedule.Peek() < before {
		item := schedule.Next()
		var a kestrel.Arrival
		t.workload.Event(item.Parcel, item.Step, &a.Event)
		if a = a.Clone(); a.Seal() != nil {
			t.world.Failf("bad event: %+v", a.Event)
		}
		pasts = append(pasts, make([]past, max(0, int(item.Parcel.Number)+1-len(pasts)))...)
		p := &pasts[item.Parcel.Number]
		p.events, p.machine = append(p.events, a.Event), t.workload.Fleet[item.Parcel.Steps[item.Step].Process].Machine
	}
	const parcelsANode = 100
	for some := range slices.Chunk(pasts, parcelsANode*t.Nodes) {
		batches := make([][]event.Event, t.Nodes)
		for _, p := range some {
			batches[p.machine], t.open = append(batches[p.machine], p.events...), t.open+len(p.events)
		}
		for i, events := range batches {
			if len(events) > 0 {
				t.world.Nodes[i].Do(func(c *core.Core) { c.Submit(request.Batch{Events: events, Sink: populating{trial: t}}) })
			}
		}
		if !t.world.RunUntil(time.Minute, func() bool { return t.open == 0 }) {
			t.world.Failf("%d earlier events were not stored", t.open)
		}
	}
	t.world.Run(3 * time.Second) // until nothing is left of that load
}

type populating struct {
	request.Unpaced
	trial *trial
}

func (p populating) Done(_ int, r request.Result) {
	if r == request.Acked {
		p.trial.open--
	}
}
