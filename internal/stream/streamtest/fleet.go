package streamtest

import (
	"context"
	"slices"
	"testing"
	"time"

	"rove.example/rove/client"
)

// Fleet is a node and some clients, each standing for a process, for testing how order travels between them.
type Fleet struct {
	t       *testing.T
	node    *Node
	clients []*client.Client
}

// NewFleet starts a fleet that ends with the test.
func NewFleet(t *testing.T) *Fleet { return &Fleet{t: t, node: Start(t, 1)} }

// Client adds a process.
func (f *Fleet) Client() *client.Client {
	f.t.Helper()
	c, err := client.New(client.Options{Nodes: []string{f.node.URL}})
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = c.Close(f.t.Context()) })
	f.clients = append(f.clients, c)
	return c
}

// WantPast flushes the clients, and checks what [Node.Past] returns.
func (f *Fleet) WantPast(key, eventType string, want ...string) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), 30*time.Second)
	defer cancel()
	for _, c := range f.clients {
		if err := c.Flush(ctx); err != nil {
			f.t.Fatal(err)
		}
	}
	if got := f.node.Past(key, eventType); !slices.Equal(got, want) {
		f.t.Errorf("the past of %s on %s is %q, want %q", eventType, key, got, want)
	}
}
