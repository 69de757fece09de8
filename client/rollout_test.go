package client_test

import (
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

// While a step is rolled out, services that have taken it talk to those that have not.
func TestASecretCanBeChangedOneServiceAtATime(t *testing.T) {
	t.Parallel()
	node := streamtest.Start(t, 1)
	steps := []client.Options{
		{}, {ExtraSecret: "old"}, {Secret: "old"},
		{Secret: "old", ExtraSecret: "new"}, {Secret: "new", ExtraSecret: "old"}, {Secret: "new"},
	}
	node.SetSecret("the cluster's")
	var services []*tested
	for _, options := range steps {
		options.Token = "bearer"
		c := start(t, options, node)
		c.Emit(t.Context(), "parcel", "P0", "scanned")
		flush(c)
		services = append(services, c)
	}
	for i, changed := range services[1:] {
		if waiting := services[i]; !waiting.reads(sealedBy(changed)) || !changed.reads(sealedBy(waiting)) {
			t.Errorf("the order is lost between %+v and %+v", steps[i], steps[i+1])
		}
	}
	if services[len(services)-1].reads(sealedBy(services[2])) {
		t.Error("the old secret is still read")
	}
}
