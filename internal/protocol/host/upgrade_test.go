package host

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

func TestStatesTakeNoFormThatAListedProgramLacks(t *testing.T) {
	const values, valueBytes = 20, 20_000
	const first, third = 0x9e3779b97f4a7c15, 0x7a31c5e37f4a7c15
	for _, c := range []struct {
		relation      string
		incarnation   uint64
		whole, pieces bool
	}{
		{"==", first, true, false},
		{"==", third, false, false},
		{"==", cluster.NewIncarnation(1), false, false},
		{"<", third, true, false},
		{"<", cluster.NewIncarnation(1), false, true},
	} {
		h := hostOfOneShard("entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: t.text " + c.relation + " x.text}\n")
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
		s := h.stays.busy[0].stay
		s.version, s.rules = 1, 1 // a birth has no pieces
		h.Start()
		if s.folded != values || (len(s.state()) > values*valueBytes) != c.whole || (len(s.commit.Pieces) > 0) != c.pieces {
			t.Errorf("%+v: %d events made a state of %d bytes and %d pieces", c, s.folded, len(s.state()), len(s.commit.Pieces))
		}
	}
}
