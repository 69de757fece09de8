package client_test

import (
	"errors"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/streamtest"
)

// A consumer starts with a message waiting, and no node has answered it yet.
func TestASealedTokenThatComesBeforeTheFirstNodeAnswers(t *testing.T) {
	t.Parallel()
	const token = "the-services-token"
	cluster := local.StartTest(t, local.Options{Nodes: 3, Token: token})
	if _, err := cluster.Nodes[0].Client().PutRules(t.Context(), []byte("entity: parcel\nrules:\n  - {name: paid-first, when: released, require: paid}\n")); err != nil {
		t.Fatal(err)
	}
	producer := start(t, client.Options{Token: token, Nodes: cluster.URLs()})
	producer.Emit(t.Context(), "parcel", "P0", "paid")
	flush(producer) // a node has answered it, and so given it the secret
	down := streamtest.Start(t, 1)
	down.SetDown(true)
	var lost error
	if consumer := start(t, client.Options{Token: token}, down); !consumer.reads(sealedBy(producer)) {
		lost = errors.New("the message's order is lost")
	}
	known.Bug(t, lost)
}
