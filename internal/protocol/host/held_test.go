package host

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// sentReports returns those that a host has sent to a home on its own node.
func sentReports(h *Host) (all []peerproto.Held) {
	h.env.Out.TakeOwn(func(frame []byte) {
		r := codec.NewReader(slices.Clone(frame[1:]))
		for peerproto.ReadHeader(&r); r.Len() > 0; {
			if in := codec.NewReader(r.Bytes()); in.Byte() == peerproto.KindHeld {
				var m peerproto.Held
				peerproto.ReadRoute(&in)
				m.Read(&in)
				all = append(all, m)
			}
		}
	})
	return all
}

func TestEventsInTheQueueAreReported(t *testing.T) {
	for _, size := range []int{1, request.SmallBatch + 1} {
		h := hostOfOneShard("entity: f\nrules: []\n")
		h.env.Out.Self, h.env.Now = 1, time.Minute
		h.env.View = &cluster.View{Index: 1, Nodes: h.env.View.Nodes, Shards: []cluster.Shard{{Epoch: 1, Members: []cluster.Member{{Node: 1, Wants: cluster.States}}}}}
		want := peerproto.Held{Since: h.env.Now}
		h.Submit(request.Batch{Events: slices.Repeat([]event.Event{{Entity: "f", Key: "k"}}, size), Sink: new(results)})
		h.env.Now += time.Second
		h.ReportHeld()
		if got := sentReports(h); !reflect.DeepEqual(got, []peerproto.Held{want}) {
			t.Errorf("%d events that wait: %+v", size, got)
		}
		h.env.Now += limits.HostGiveUp
		h.Tick()
		want.Key, want.Refused = string(cluster.AppendKey(nil, "f", "k")), slices.Repeat([]uint64{peerproto.EventDigest(event.ID{})}, size)
		if got := sentReports(h); !reflect.DeepEqual(got, []peerproto.Held{want}) {
			t.Errorf("%d events that are refused: %+v", size, got)
		}
	}
}

func TestEventsThatAreRefusedOnArrivalAreReported(t *testing.T) {
	h := hostOfOneShard("entity: f\nrules: []\n")
	h.env.Out.Self, h.env.Now = 1, time.Minute
	h.env.View = &cluster.View{Index: 1, Nodes: h.env.View.Nodes, Shards: []cluster.Shard{{Epoch: 1, Members: []cluster.Member{{Node: 1, Wants: cluster.States}}}}}
	h.Refuse(request.Batch{Events: []event.Event{{Entity: "f", Key: "k"}}, Sink: new(results)})
	want := peerproto.Held{Key: string(cluster.AppendKey(nil, "f", "k")), Since: h.env.Now, Refused: []uint64{peerproto.EventDigest(event.ID{})}}
	if got := sentReports(h); !reflect.DeepEqual(got, []peerproto.Held{want}) {
		t.Errorf("the reports are %+v", got)
	}
}
