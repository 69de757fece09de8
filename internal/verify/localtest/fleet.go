package localtest

import (
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
)

// Fleet is a cluster and some clients, each standing for a process, for testing how order travels between them.
type Fleet struct {
	t       *testing.T
	nodes   []*local.Node
	clients int
}

// NewFleet starts a fleet that ends with the test. Its arguments are those of [Start].
func NewFleet(t *testing.T, rules string, args ...string) *Fleet {
	t.Helper()
	return &Fleet{t: t, nodes: Start(t, rules, args...).Nodes}
}

// Client adds a process, on the next node.
func (f *Fleet) Client() *client.Client {
	f.t.Helper()
	c, err := client.New(client.Options{Nodes: []string{f.nodes[f.clients%len(f.nodes)].URL}})
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = c.Close(f.t.Context()) })
	f.clients++
	return c
}

// Want checks that each of the rules gives the parcel a verdict with this outcome.
func (f *Fleet) Want(parcel string, want verdict.Outcome, rules ...string) {
	f.t.Helper()
	for _, rule := range rules {
		Want(f.t, f.nodes[0], parcel, rule, want)
	}
}
