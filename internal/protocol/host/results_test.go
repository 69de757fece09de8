package host

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
)

func TestARememberedResultHoldsOnlyWhileItsShardIsUnchanged(t *testing.T) {
	const newIdentity = 1 << 32 // a founding begins its epochs at a multiple of this
	for _, c := range []struct {
		later cluster.Shard
		want  request.Result
	}{
		{cluster.Shard{Epoch: 9}, request.Acked},
		{cluster.Shard{Epoch: 10}, request.Retry},
		{cluster.Shard{Epoch: 9, Resets: 1}, request.Retry},
		{cluster.Shard{Epoch: newIdentity + 9}, request.Retry},
		{cluster.Shard{Epoch: newIdentity + 8, Resets: 1}, request.Retry},
	} {
		view := &cluster.View{Shards: []cluster.Shard{{Epoch: 9}}}
		view.Timeouts = cluster.Timeouts{Retain: time.Hour, RetainIdle: time.Hour}
		h := &Host{env: &env.Env{View: view, Now: rememberAfter}}
		b := &batch{Batch: request.Batch{Events: []event.Event{{Entity: "parcel", Key: "P1"}}}, posted: true}
		key := string(cluster.AppendKey(nil, "parcel", "P1"))
		h.rememberResult(key, &waiting{batch: b, result: request.Acked})
		view.Shards[0] = c.later
		if got := h.recallResult(key, b, 0); got != c.want {
			t.Errorf("in epoch %d after %d resets, a repeat gets %v, want %v", c.later.Epoch, c.later.Resets, got, c.want)
		}
	}
}
