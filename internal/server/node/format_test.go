package node

import (
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/server/httpapi"
)

func TestOnlyAnAdmittedNodeDismissesOthers(t *testing.T) {
	for _, view := range []*cluster.View{nil, {Cluster: 7}} {
		n := &node{migration: newMigration()}
		n.migration.self.Cluster = 7 // from its disk
		n.standing.Store(&httpapi.Standing{View: view})
		if dismisses, admitted := n.dismissal() != nil, view != nil; dismisses != admitted {
			t.Errorf("it is admitted: %v, and dismisses: %v", admitted, dismisses)
		}
	}
}
