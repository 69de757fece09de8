package clients_test

import (
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
)

var buildNodeService = localtest.BuildNodeService

func connect(t *testing.T, node *local.Node) *client.Client {
	c, err := client.New(client.Options{Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close(t.Context()) })
	return c
}
