package client_test

import (
	"errors"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/streamtest"
)

// A client seals with its secret as soon as it has it, and can't be given a second one to read with.
func TestASecretCanBeChangedOneServiceAtATime(t *testing.T) {
	t.Parallel()
	node := streamtest.Start(t, 1)
	service := func(secret string) *tested { return start(t, client.Options{Secret: secret}, node) }
	changed, waiting := service("the-new-secret"), service("the-old-secret")
	if !waiting.reads(sealedBy(service("the-old-secret"))) {
		t.Fatal("services with the same secret can't read each other")
	}
	var lost error
	if !waiting.reads(sealedBy(changed)) || !changed.reads(sealedBy(waiting)) {
		lost = errors.New("the order between a changed service and another is lost")
	}
	known.Bug(t, lost)
}
