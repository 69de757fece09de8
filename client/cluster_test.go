package client_test

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
)

const rules = `entity: parcel
rules:
  - name: paid-first
    when: released
    require: paid
`

func sum(t *testing.T, nodes []*local.Node, metric string) (total float64) {
	t.Helper()
	for _, node := range nodes {
		metrics, err := node.Client().Metrics(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		total += metrics[metric]
	}
	return total
}

func TestOnARealCluster(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, rules, "--pending-timeout=2s")
	nodes := cluster.Nodes
	connect := func(t *testing.T, options client.Options) *tested {
		if options.Nodes == nil {
			options.Nodes = []string{nodes[0].URL}
		}
		return start(t, options)
	}
	// evict pushes every other key out of a table of one.
	evict := func(c *tested) {
		flush(c)
		c.Emit(t.Context(), "parcel", "filler", "scanned")
		flush(c)
	}

	t.Run("an evicted key keeps its order", func(t *testing.T) {
		c := connect(t, client.Options{Keys: 1})
		for _, eventType := range []string{"paid", "scanned", "released"} {
			c.Emit(t.Context(), "parcel", "evicted", eventType)
			evict(c)
		}
		localtest.Want(t, nodes[1], "evicted", "paid-first", verdict.Satisfied)
	})

	t.Run("a damaged token decides nothing", func(t *testing.T) {
		c := connect(t, client.Options{})
		connect(t, client.Options{}).Emit(t.Context(), "parcel", "damaged", "paid")
		c.Emit(c.Import(t.Context(), "r1.cut"), "parcel", "damaged", "released")
		localtest.Want(t, nodes[1], "damaged", "paid-first", verdict.Inconclusive)
	})

	for name, dropBytes := range map[string]int{"notice": 0, "filter": 1} {
		t.Run("a drop with a "+name+" outlasts eviction", func(t *testing.T) {
			c := connect(t, client.Options{Keys: 1, BufferBytes: 1000, DropBytes: dropBytes})
			tooBig := client.String("note", string(make([]byte, 1000)))
			c.Emit(t.Context(), "parcel", name, "paid", tooBig)
			c.Emit(t.Context(), "parcel", name+"-only", "paid", tooBig)
			evict(c)
			c.Emit(t.Context(), "parcel", name, "released")
			localtest.Want(t, nodes[1], name, "paid-first", verdict.Inconclusive)
			localtest.Want(t, nodes[1], name+"-only", "*", verdict.Inconclusive)
		})
	}

	t.Run("refusals are counted at the node", func(t *testing.T) {
		c := connect(t, client.Options{Nodes: []string{nodes[1].URL}})
		c.Emit(t.Context(), "crate", "C1", "paid")
		c.Emit(t.Context(), "parcel", "refused", "paid", client.JSON("n", []byte("{")))
		flush(c)
		localtest.Want(t, nodes[1], "refused", "*", verdict.Inconclusive)
		if count := sum(t, nodes[1:2], "rove_events_dropped_total"); count != 2 || c.Stats().Refused != 2 {
			t.Errorf("the node counted %v; %+v", count, c.Stats())
		}
	})

	t.Run("a monitor tours the nodes without being folded twice", func(t *testing.T) {
		var clients []*tested
		for _, node := range nodes {
			clients = append(clients, connect(t, client.Options{Nodes: []string{node.URL}}))
			eventually(t, "it is connected", func() bool { return clients[len(clients)-1].Stats().Connects > 0 })
		}
		hops, refolds := sum(t, nodes, "rove_hops_total"), sum(t, nodes, "rove_refolds_total")
		message := ""
		for i := range 31 {
			c := clients[i%len(clients)]
			message = c.Export(c.Emit(c.Import(t.Context(), message), "parcel", "touring", "scanned"))
			flush(c)
		}
		hops, refolds = sum(t, nodes, "rove_hops_total")-hops, sum(t, nodes, "rove_refolds_total")-refolds
		if hops < 30 || refolds > 0.2*hops {
			t.Errorf("%v commits were refused in %v hops", refolds, hops)
		}
	})

	t.Run("a killed node loses nothing", func(t *testing.T) {
		c := connect(t, client.Options{Nodes: cluster.URLs()})
		for _, eventType := range []string{"paid", "released"} {
			for i := range 100 {
				c.Emit(t.Context(), "parcel", fmt.Sprint("P", i), eventType)
			}
			nodes[0].Kill()
		}
		flush(c)
		for i := range 100 {
			localtest.Want(t, nodes[1], fmt.Sprint("P", i), "paid-first", verdict.Satisfied)
		}
	})
}

func TestADroppedOnlyEventOutlastsRetain(t *testing.T) {
	t.Parallel()
	node := localtest.Start(t, rules, "--retain=2s").Nodes[0]
	full := start(t, client.Options{Nodes: []string{node.URL}, BufferBytes: 1, DropBytes: 1})
	full.Emit(t.Context(), "parcel", "P1", "seized")
	flush(full)
	time.Sleep(4 * time.Second)
	other := start(t, client.Options{Nodes: []string{node.URL}})
	other.Emit(t.Context(), "parcel", "P1", "released")
	flush(other)
	localtest.Want(t, node, "P1", "*", verdict.Inconclusive)
}
