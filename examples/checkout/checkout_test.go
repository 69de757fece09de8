package main

import (
	_ "embed"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/connecttest"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
)

var (
	//go:embed rules.yaml
	rules string
	//go:embed connect.yaml
	mapping string
	//go:embed schema.sql
	schema string
	//go:embed depot.mjs
	depot string

	check = connecttest.Check
)

// startServices returns the shop's URL. Every service starts with the first node.
func startServices(t *testing.T, cluster *local.Cluster, python string) string {
	t.Helper()
	db, kafka, nodes := pgtest.Start(t, schema), connecttest.StartKafka(t, 3), "ROVE_URL="+strings.Join(cluster.URLs(), ",")
	db.Relay(cluster.URLs()...)
	connecttest.Start(t, strings.Replace(mapping, "127.0.0.1:9092", kafka.Brokers, 1), cluster.URLs()...)
	work := func(command ...string) {
		cmd := exec.CommandContext(t.Context(), "env", append([]string{nodes}, command...)...)
		cmd.Stderr = t.Output()
		check(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
	}
	serve := func(command ...string) string {
		return localtest.StartService(t, cluster.Nodes[0], "env", append([]string{nodes, "PATH=" + os.Getenv("PATH")}, command...)...)
	}

	work("PYTHONPATH=../../clients/python/src", python, "stock.py", kafka.Brokers, db.URL)

	script := localtest.BuildNodeService(t, "depot") // a place beside the compiled client
	check(t, os.WriteFile(script, []byte(strings.Replace(depot, "rove-client", "../src/index.js", 1)), 0o600))
	work("node", script, db.URL)

	java := localtest.BuildJavaService(t, "")
	java[len(java)-1] = "Payments.java"
	shop := filepath.Join(t.TempDir(), "shop")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", shop).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return serve(shop, serve(java...), kafka.Brokers)
}

func TestThePlantedFaultsAreFoundAndNoOthersWhileANodeIsKilled(t *testing.T) {
	python := os.Getenv("ROVE_CONNECT_PYTHON")
	if python == "" {
		t.Skip("run `.ci/run connect`, which installs what stock.py needs")
	}
	const orders = 600
	kinds := []string{"plain", "express", "plain", "coupon", "plain", "gift", "plain", "risky"}
	violates := map[string][]string{"express": {"paid-before-submitted", "ship-order"}, "coupon": {"full-amount"}, "gift": {"reserved-once"}, "risky": {"not-held"}}
	cluster := localtest.Start(t, rules)
	shop, want := startServices(t, cluster, python), map[string]verdict.Outcome{}

	var customers errgroup.Group
	customers.SetLimit(8)
	for i := range orders {
		switch i {
		case orders / 6: // from here on, all services are at work
			connecttest.Verdicts(t, cluster, len(want))
		case orders / 2:
			cluster.Nodes[0].Kill()
		}
		kind := kinds[i%len(kinds)]
		order := fmt.Sprint(kind, "-", i)
		for _, rule := range []string{"full-amount", "paid-before-submitted", "submitted-first", "ship-order", "not-held", "ships-in-time"} {
			want[order+" "+rule] = verdict.Satisfied
		}
		for _, rule := range violates[kind] {
			want[order+" "+rule] = verdict.Violated
		}
		customers.Go(func() error { return place(shop, order) })
	}
	check(t, customers.Wait())

	for _, v := range connecttest.Verdicts(t, cluster, len(want)) {
		if outcome, ok := want[v.Key+" "+v.Rule]; !ok || outcome != v.Outcome {
			t.Errorf("%s for %s is %v: %s", v.Rule, v.Key, v.Outcome, v.Message)
		}
		delete(want, v.Key+" "+v.Rule)
	}
}

func place(shop, order string) error {
	response, err := http.Post(shop+"/orders/"+order, "", nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s got %s", order, response.Status)
	}
	return nil
}
