package client_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

// The caller gets the same bytes whether or not a service behind the layer has paid.
func TestARefusalOrAFailedPollHidesNoViolation(t *testing.T) {
	t.Parallel()
	node := localtest.Start(t, "entity: parcel\nrules: [{name: paid-first, when: released, require: paid}]").Nodes[0]
	connect := func() *client.Client {
		c := must(client.New(client.Options{Nodes: []string{node.URL}, OnError: func(error) {}}))
		t.Cleanup(func() { _ = c.Close(t.Context()) })
		return c
	}
	bank := connect()
	layer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if key := r.FormValue("pays"); key != "" {
			bank.Emit(client.Fork(t.Context()), "parcel", key, "paid")
		}
		w.WriteHeader(must(strconv.Atoi(r.FormValue("status"))))
	}))
	defer layer.Close()

	want := map[string]verdict.Outcome{}
	for _, status := range []int{http.StatusUnauthorized, http.StatusTooManyRequests, http.StatusBadGateway} {
		depot, ctx := connect(), client.Fork(t.Context())
		if status == http.StatusBadGateway { // a poll, from which the work goes on
			ctx = t.Context()
		}
		key := func(name string) string { return fmt.Sprint(name, status) }
		fetch(ctx, depot.Transport(nil), fmt.Sprint(layer.URL, "?status=", status, "&pays=", key("hidden")), nil).Body.Close()
		ctx = bank.Emit(client.Fork(ctx), "parcel", key("paid"), "paid")
		for name, outcome := range map[string]verdict.Outcome{"hidden": verdict.Inconclusive, "unpaid": verdict.Violated, "paid": verdict.Satisfied} {
			depot.Emit(ctx, "parcel", key(name), "released")
			want[key(name)] = outcome
		}
	}
	for key, outcome := range want {
		localtest.Want(t, node, key, "paid-first", outcome)
	}
}
