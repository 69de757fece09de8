package control

import (
	"testing"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

func TestADismissalIsAValidStateThatTheOlderReleaseOpens(t *testing.T) {
	sealed := Dismissal(7, "here")
	m, err := openMessage(sealed)
	if err != nil || sealed[0] != cluster.OldestFormat || m.Cluster != 7 || m.Index != 0 || m.Kind != kindChanges {
		t.Fatalf("got %+v in format %d: %v", m, sealed[0], err)
	}
	list, _ := protostruct.Read[changeList](m.Body)
	if s, err := new(state.State).Apply(list.Changes[0]); err != nil || s.Format != cluster.Format {
		t.Errorf("got %+v: %v", s, err)
	}
}
