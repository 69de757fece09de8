package clients_test

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

// From Node.js 26 on, fetch chooses HTTP/2 if the server offers it.
func TestNodeCallsOverTLS(t *testing.T) {
	script := buildNodeService(t, "crossing")
	fleet := localtest.NewFleet(t, paidFirst, "--pending-timeout=5s")
	rove := fleet.Client()
	server := httptest.NewUnstartedServer(rove.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		t.Log(r.Proto)
		origin(w, exchange{r, rove})
	})))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	caller := localtest.StartService(t, fleet.Node(), "env", "PATH="+os.Getenv("PATH"), "NODE_EXTRA_CA_CERTS="+authority, "node", script)
	for _, shape := range []string{"whole", "sized", "stream"} {
		query := url.Values{"key": {shape}, "shape": {shape}, "size": {"1200000"}, "payer": {"origin"}, "via": {server.URL}}
		response, err := http.Get(caller + "/caller?" + query.Encode())
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
		fleet.Want(shape, verdict.Satisfied, "paid-first")
	}
}
