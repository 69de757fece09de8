package shard

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

func TestAResetByAnEarlierReleaseSparesTheKeysThatWereBornSince(t *testing.T) {
	for epoch, want := range map[uint64]bool{0: false, 7: true} {
		view := &cluster.View{Shards: []cluster.Shard{{Members: []cluster.Member{{Node: 1}}, Resets: 1, ResetAt: time.Minute, ResetEpoch: epoch}}}
		view.Timeouts.RetainIdle = time.Hour
		h := &home{seat: &seat{placement: &view.Shards[0]}, env: &env.Env{View: view, Now: 3 * time.Minute}}
		born := func(at time.Duration) *replica.Record { return &replica.Record{Header: replica.Header{Touched: at}} }
		if !h.forgetful(born(time.Second)) || h.forgetful(born(2*time.Minute)) != want {
			t.Errorf("after a reset in epoch %d, the wrong monitors are in doubt", epoch)
		}
	}
}

func TestALongKeyThatFormat4HasMarkedForAResetIsNotMarkedAgain(t *testing.T) {
	view := &cluster.View{Shards: []cluster.Shard{{Members: []cluster.Member{{Node: 1}}, Resets: 1, ResetAt: time.Minute, ResetEpoch: 7}}}
	view.Timeouts.Retain = time.Hour
	for _, c := range []struct {
		touched, now time.Duration
		want         bool
	}{{2 * time.Minute, 2 * time.Hour, false}, {time.Second, 2 * time.Hour, true}, {2 * time.Minute, 3 * time.Minute, true}} {
		h := &home{seat: &seat{placement: &view.Shards[0]}, env: &env.Env{View: view, Now: c.now}}
		if h.forgetful(&replica.Record{Header: replica.Header{Touched: c.touched, Flags: peerproto.Reborn, Eras: 2}}) != c.want {
			t.Errorf("the wrong answer for %+v", c)
		}
	}
}
