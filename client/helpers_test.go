package client_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/verify/streamtest"
)

const patience = 30 * time.Second

// tested is a client with a record of its errors.
type tested struct {
	*client.Client
	t      *testing.T
	mu     sync.Mutex
	errors []error
}

func start(t *testing.T, options client.Options, nodes ...*streamtest.Node) *tested {
	t.Helper()
	c := &tested{t: t}
	for _, node := range nodes {
		options.Nodes = append(options.Nodes, node.URL)
	}
	options.OnError = func(err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.errors = append(c.errors, err)
	}
	var err error
	if c.Client, err = client.New(options); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close(t.Context()) }) // that context has ended, so this does not wait
	return c
}

func (c *tested) heard(target error) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.ContainsFunc(c.errors, func(err error) bool { return errors.Is(err, target) })
}

func flush(clients ...*tested) {
	for _, c := range clients {
		c.t.Helper()
		ctx, cancel := context.WithTimeout(c.t.Context(), patience)
		err := c.Flush(ctx)
		cancel()
		if err != nil {
			c.t.Fatalf("%v; %+v", err, c.Stats())
		}
	}
}

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func wantPast(t *testing.T, node *streamtest.Node, key, eventType string, want ...string) {
	t.Helper()
	if got := node.Past(key, eventType); !slices.Equal(got, want) {
		t.Errorf("the past of %s on %s is %q, want %q", eventType, key, got, want)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
