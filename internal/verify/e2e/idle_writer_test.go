package e2e

import (
	"errors"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit/fault"
	"rove.example/rove/internal/verify/localtest"
)

// A writer with an open call and no events sends only frames with no notes.
func TestAnIdleWriterLeavesANodeThatIsCutOff(t *testing.T) {
	t.Parallel()
	var members local.Roster
	network, err := fault.NewNetwork(members.PIDs)
	if errors.Is(err, fault.ErrUnsupported) {
		t.Skip(err)
	}
	t.Cleanup(network.Close)
	u := newUser(t)
	nodes := u.cluster(local.Options{Nodes: 3, Args: []string{"--shards", "4", "--pending-timeout", "50s"}, Prepare: func(n *local.Node) (err error) {
		members.Add(n)
		n.Advertise, err = network.Front(n.Name, n.PeerAddr)
		return err
	}}).Nodes
	_, err = nodes[0].Client().PutRules(t.Context(), []byte("entity: parcel\nrules:\n  - {name: paid-first, when: released, require: paid}\n"))
	u.must(err)
	start := func(urls ...string) *client.Client {
		c, err := client.New(client.Options{Nodes: urls, OnError: func(error) {}})
		u.must(err)
		t.Cleanup(func() { _ = c.Close(t.Context()) })
		return c
	}
	writer, reader := start(nodes[0].URL, nodes[1].URL, nodes[2].URL), start(nodes[1].URL)
	reference := writer.OpenStream(client.Fork(t.Context())).Reference()
	for _, key := range []string{"before", "after"} {
		reader.Emit(client.WithToken(t.Context(), reference), "parcel", key, "released")
		localtest.Want(t, nodes[1], key, "paid-first", verdict.Violated)
		network.Isolate(nodes[0].Name)
	}
}
