package client_test

import (
	"errors"
	"fmt"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/verify/streamtest"
)

// The entities have filters of their own, then shared ones, and then none under their names.
func TestRefusedNoticesReachTheFilters(t *testing.T) {
	const entities = 300
	node := streamtest.Start(t, 1)
	node.SetPolicy(always(clientproto.Refused))
	c := start(t, client.Options{}, node)
	for i := range entities {
		c.Emit(t.Context(), fmt.Sprint("entity", i), "P1", "paid")
	}
	if err := c.Close(t.Context()); !errors.Is(err, client.ErrRefused) {
		t.Errorf("Close returned %v", err)
	}
	_, suspects := node.Drops()
	for i := range 2 * entities {
		if entity := fmt.Sprint("entity", i); suspects(entity, "P1") != (i < entities) || suspects(entity, "P2") {
			t.Fatalf("the node is wrong about %s", entity)
		}
	}
}
