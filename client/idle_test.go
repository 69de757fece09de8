package client_test

import (
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

func TestAKeyThatTheClusterMayHaveForgottenStartsAnew(t *testing.T) {
	const retain = 500 * time.Millisecond
	node := streamtest.Start(t, 1)
	node.SetRetain(retain)
	c := start(t, client.Options{}, node)
	_, first := c.EmitAfter(client.Token{}, "parcel", "P1", "paid")
	flush(c)
	time.Sleep(retain + time.Millisecond)
	_, second := c.EmitAfter(client.Token{}, "parcel", "P1", "released")
	if second.Seq != 1 || second.Source == first.Source {
		t.Errorf("%v came after %v", second.ID, first.ID)
	}
}
