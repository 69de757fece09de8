package pod

import (
	"context"
	"encoding/pem"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
)

// serve starts an API server with one object. It refuses the first call.
func serve(t *testing.T, path, object string) *API {
	var calls atomic.Int32
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case calls.Add(1) == 1 || r.Header.Get("Authorization") != "Bearer mine":
			http.Error(w, `{"message":"not yet"}`, http.StatusForbidden)
		case r.URL.Path != path:
			http.Error(w, `{"message":"no such thing"}`, http.StatusNotFound)
		default:
			_, _ = io.WriteString(w, object)
		}
	}))
	t.Cleanup(server.Close)
	account, ca := t.TempDir(), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for name, text := range map[string]string{"token": "mine\n", "namespace": "checks", "ca.crt": string(ca)} {
		if err := os.WriteFile(filepath.Join(account, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	api, err := open(server.URL, account)
	if err != nil {
		t.Fatal(err)
	}
	return api
}

func TestAPodReturnsOnlyIfItsSetStillCountsIt(t *testing.T) {
	api := serve(t, "/apis/apps/v1/namespaces/checks/statefulsets/rove-2/scale", `{"spec":{"replicas":10},"status":{"replicas":12}}`)
	for name, want := range map[string]bool{"rove-2-0": true, "rove-2-9": true, "rove-2-10": false, "deleted-0": false} {
		member, err := api.Member(name)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := member.Returns(t.Context()); got != want || (err != nil) != (name == "deleted-0") {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
	for _, name := range []string{"", "7", "-7", "rove-", "rove-agent-x7k2p"} {
		if _, err := api.Member(name); err == nil {
			t.Errorf("%q passes for a StatefulSet's pod", name)
		}
	}
}

func TestAZoneOutlivesTheAPIServerOnlyOnItsMachine(t *testing.T) {
	api, dir := serve(t, "/api/v1/nodes/m1", `{"metadata":{"labels":{"zone":"east"}}}`), filepath.Join(t.TempDir(), "data")
	outage, cancel := context.WithCancel(t.Context())
	cancel()
	for i, step := range []struct {
		ctx                           context.Context
		machine, label, zone, failure string
	}{
		{outage, "m1", "zone", "", "canceled"},
		{t.Context(), "m1", "zone", "east", ""},
		{t.Context(), "m1", "rack", "", "m1 has no label rack"},
		{t.Context(), "m2", "zone", "", "no such thing"},
		{outage, "m1", "zone", "east", ""},
		{outage, "m2", "zone", "", "canceled"},
		{outage, "m1", "rack", "", "canceled"},
	} {
		zone, err := api.Zone(step.ctx, step.machine, step.label, dir, slog.New(slog.DiscardHandler))
		if zone != step.zone || (err == nil) != (step.failure == "") || err != nil && !strings.Contains(err.Error(), step.failure) {
			t.Errorf("step %d: %q, %v", i, zone, err)
		}
	}
}
