package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

func TestBodyStoresAgainWhatWasLostBetweenItsTries(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 16)
	at, body := s.spares[0], scans(200, 200)
	s.stallFifth()
	blocked := s.post(at, 0, body)
	s.Net.Dropped, s.Net.Blocked = nil, nil
	s.Run(5 * time.Second)
	stored := 0
	for blocked.results[stored] != request.Acked || s.keepsShard(at, &s.View().Shards[s.ShardOf(body[stored].Key)]) {
		stored++
	}
	key := body[stored].Key
	for _, holder := range s.View().Shards[s.ShardOf(key)].WithRole(cluster.States) {
		s.Node(holder).PowerOff()
	}
	s.Run(s.Pending + 15*time.Second)
	s.wantMonitor(at, key, request.Inconclusive, 0)
	if acked := s.post(at, 0, body).acked(); acked != len(body) {
		t.Fatalf("the second try got to %d events", acked)
	}
	s.wantMonitor(at, key, request.Inconclusive, 1)
}
