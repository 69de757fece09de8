package node

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

func TestACopyDoesNotCountAsGrowth(t *testing.T) {
	viewWith := func(seats int) *cluster.View {
		v := &cluster.View{}
		v.Timeouts = cluster.Timeouts{Retain: 24 * time.Hour, RetainIdle: 48 * time.Hour}
		for range seats {
			v.Shards = append(v.Shards, cluster.Shard{Members: []cluster.Member{{Node: 1, Has: cluster.States}}})
		}
		return v
	}
	var g growth
	for second := range 200 {
		seats := 1 + second/100
		got := g.measure(viewWith(seats), 1, time.Duration(second)*time.Second, uint64(seats<<30+1000*second))
		if (got != nil) != (second%100 >= 60) || got != nil && (got.PerDay+500)/1000 != 86400 {
			t.Fatalf("after %d s: %+v", second, got)
		}
	}
}
