package sim

import (
	"fmt"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/peerproto"
)

// roundTrips is a stage whose leader has seen monitors go from the hub to the office, and come back to decide.
type roundTrips struct {
	*stage
	hub, office *Node
	want        []string
}

func newRoundTrips(t *testing.T) *roundTrips {
	s := newStage(t, 7, 1)
	r := &roundTrips{stage: s, hub: s.others[0], office: s.others[1]}
	for i := range 8 {
		r.leave(fmt.Sprint(i))
		r.decide(r.hub, fmt.Sprint(i))
	}
	return r
}

func (r *roundTrips) leave(key string) {
	r.ack(r.hub, ev(key, "a", "hub", 1))
	r.ack(r.office, ev(key, "b", "office", 1, event.ID{Source: "hub", Seq: 1}))
	r.Run(5 * ms)
}

func (r *roundTrips) decide(at *Node, key string, after ...event.ID) {
	r.ack(at, ev(key, "c", "hub", 2, append(after, event.ID{Source: "office", Seq: 1})...))
	r.want = append(r.want, key+" in-order satisfied", key+" enough satisfied")
}

func (r *roundTrips) wantHost(key string, host *Node, hops, events uint64) {
	r.t.Helper()
	if m, err := r.lookup(r.home, key); err != nil || m.Host != host.Core.Control().Self() || m.Hops != hops || m.Events != events {
		r.t.Fatalf("%s is %+v (%v)", key, m, err)
	}
}

func TestCopySentAheadSparesTheCall(t *testing.T) {
	r := newRoundTrips(t)
	r.leave("k")
	r.wantHost("k", r.office, 1, 2)
	r.Net.Dropped = func(_, _ *Node, message []byte) bool { return message[0] == peerproto.KindGrant }
	r.decide(r.hub, "k")
	r.wantHost("k", r.hub, 2, 3)
	r.wantVerdicts(r.want...)
}

func TestStaleCopyLosesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		after   []event.ID
		refolds uint64
	}{
		"the event is not ready in it": {after: []event.ID{{Source: "other", Seq: 1}}},
		"the event is ready in it":     {refolds: 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRoundTrips(t)
			r.leave("k")
			r.ack(r.others[2], ev("k", "x", "other", 1, event.ID{Source: "office", Seq: 1}))
			r.decide(r.hub, "k", c.after...)
			if got := r.hub.Core.Stats().Refolds; got != c.refolds {
				t.Errorf("%d commits were refused", got)
			}
			r.wantHost("k", r.hub, 3, 4)
			r.wantVerdicts(r.want...)
		})
	}
}
