package host

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/event"
	"rove.example/rove/internal/request"
)

func TestValuesStayWholeWhileAnOlderProgramMayLoadThem(t *testing.T) {
	const values, valueBytes = 40, 50_000
	for name, c := range map[string]struct {
		incarnation uint64
		whole       bool
	}{"older": {0x9e3779b97f4a7c15, true}, "upgraded": {cluster.NewIncarnation(1), false}} {
		h := hostOfOneShard("entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: t.text == x.text}\n")
		view := *h.env.View
		view.Nodes = []cluster.Node{{ID: 1, Holds: true, Incarnation: c.incarnation}}
		h.env.View = &view
		var events []event.Event
		for i := range uint64(values) {
			events = append(events, event.Event{
				Entity: "f", Key: "k", Type: "x", ID: event.ID{Source: "s", Seq: i + 1},
				Attrs: fmt.Appendf(nil, `{"text":"%d%s"}`, i, strings.Repeat("x", valueBytes)),
			})
		}
		h.Submit(request.Batch{Events: events, Sink: new(results)})
		h.Start()
		if s := h.stays.busy[0].stay; s.folded != values || (len(s.state()) > values*valueBytes) != c.whole {
			t.Errorf("%s: %d events made a state of %d bytes", name, s.folded, len(s.state()))
		}
	}
}
