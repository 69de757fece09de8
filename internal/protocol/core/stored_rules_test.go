package core

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
)

// Earlier releases stored both rules. A new file may have neither.
func TestANodeRunsStoredRulesThatItWouldNowRefuse(t *testing.T) {
	c := newTrio(t)
	node, o := c.nodes[0], &outcome{}
	node.Enter().PutRules("entity: meter\nrules:\n- {name: tiny, never: 'read[attrs.n < 1e-1200]'}\n- name: tab\n  never: a ->\tb\n", func(uint64, error) {})
	c.run(2*putWaitsFor, c.nodes)
	node.Enter().Submit(request.Batch{Sink: o, Events: []event.Event{{Entity: "meter", Key: "k", Type: "read", ID: event.ID{Source: "s", Seq: 1}}}})
	if c.run(time.Second, c.nodes); !o.acked {
		t.Error("the event was not acknowledged")
	}
}
