package routing

import (
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

func TestPingsAndPongsAreReadInAClusterOfAnyAge(t *testing.T) {
	t.Parallel()
	asked, answered := ping{sentAt: cluster.MaxTimeout}, pong{pingedAt: cluster.MaxTimeout, deafFor: cluster.MaxTimeout}
	r := codec.NewReader(answered.append(asked.append(nil)))
	if gotPing, gotPong := readPing(&r), readPong(&r); r.Err() != nil || gotPing != asked || gotPong != answered {
		t.Errorf("read %+v and %+v (%v)", gotPing, gotPong, r.Err())
	}
}
