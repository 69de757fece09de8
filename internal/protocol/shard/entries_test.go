package shard

import (
	"slices"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/replica"
)

func TestAMemberIsSentOlderStateOnlyWhereItMayLackIt(t *testing.T) {
	const large, small = wholeOnceFrom, 10
	h := &home{seat: &seat{replica: *replica.New(&replica.Disk{}, 0)}, env: &env.Env{}}
	h.Epoch = 2
	for _, e := range []replica.Entry{
		{Epoch: 1, Key: "a", Keep: large}, // a former witness may skip it
		{Epoch: 2, Key: "a", Keep: large},
		{Epoch: 2, Key: "b", Keep: large},
		{Epoch: 2, Key: "a", Keep: large},
		{Epoch: 2, Key: "c", Keep: small},
		{Epoch: 2, Key: "c", Keep: small},
	} {
		e.Op, e.Header = replica.Write, []byte("header")
		h.replica.Propose(&e)
	}
	none := make([]int, h.replica.TailLen())
	for name, c := range map[string]struct {
		member
		want []int
	}{
		"a holder":     {member{node: 1, wants: cluster.States, has: cluster.States}, none},
		"a witness":    {member{node: 1, wants: cluster.Keys}, none},
		"a new holder": {member{node: 1, wants: cluster.States, has: cluster.Keys}, []int{large, large, large, 0, small, small}},
	} {
		for range 2 { // a tail that is sent again is the same
			var got []int
			older := h.allotOlder(&c.member, 0)
			for i := range h.replica.TailLen() {
				got = append(got, older[i])
			}
			if !slices.Equal(got, c.want) {
				t.Errorf("%s is sent %v bytes, not %v", name, got, c.want)
			}
		}
	}
}
