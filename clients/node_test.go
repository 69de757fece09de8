package clients_test

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
)

const rules = `entity: parcel
rules:
  - name: whole-chain
    when: delivered
    require: cleared as c -> paid as p -> released
    where: p.amount >= c.duty
`

// buildNodeService compiles the Node.js client, and returns the path of one of its test services.
func buildNodeService(t *testing.T, name string) string {
	const compiler = "node/node_modules/.bin/tsc"
	if _, err := exec.LookPath("node"); err != nil {
		t.Skip("Node.js is not installed")
	}
	modules, err := filepath.Abs("node/node_modules")
	if err == nil {
		_, err = os.Stat(filepath.Join(modules, "pg"))
	}
	if err != nil {
		t.Skip("the Node.js packages are missing: run `npm ci` in clients/node")
	}
	dir := t.TempDir()
	if err := os.Symlink(modules, filepath.Join(dir, "node_modules")); err != nil {
		t.Fatal(err)
	}
	if out, err := exec.Command(compiler, "--project", "node", "--outDir", dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if err := os.WriteFile(filepath.Join(dir, "package.json"), []byte(`{"type":"module"}`), 0o644); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "test", name+".js")
}

func connect(t *testing.T, node *local.Node) *client.Client {
	c, err := client.New(client.Options{Nodes: []string{node.URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close(t.Context()) })
	return c
}

func TestGoToNodeToGo(t *testing.T) {
	script := buildNodeService(t, "payments")
	nodes := localtest.Start(t, rules).Nodes
	customs, depot := connect(t, nodes[0]), connect(t, nodes[2])
	last := httptest.NewServer(depot.Middleware(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/streamed" {
			w.(http.Flusher).Flush()
		}
		depot.Emit(r.Context(), "parcel", r.URL.Path[1:], "released")
	})))
	defer last.Close()
	payments := localtest.StartService(t, nodes[1], "node", script, last.URL)

	pay := func(ctx context.Context, parcel string) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, payments+"/"+parcel, nil)
		if err != nil {
			t.Fatal(err)
		}
		if parcel == "sealed" { // both ways
			request.Host = "payments.example.com"
			request.Header.Set("X-Forwarded-For", "192.0.2.1")
		}
		response, err := customs.Transport(nil).RoundTrip(request)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("%v, %v", response, err)
		}
		_, _ = io.Copy(io.Discard, response.Body)
		response.Body.Close()
	}
	for _, parcel := range []string{"good", "sealed", "streamed"} {
		ctx := customs.Emit(t.Context(), "parcel", parcel, "cleared", client.Int("duty", 12))
		pay(ctx, parcel)
		customs.Emit(ctx, "parcel", parcel, "delivered")
		localtest.Want(t, nodes[0], parcel, "whole-chain", verdict.Satisfied)
	}

	racing := client.Fork(t.Context())
	customs.Emit(client.Fork(racing), "parcel", "racing", "cleared", client.Int("duty", 12))
	pay(racing, "racing")
	customs.Emit(racing, "parcel", "racing", "delivered")

	localtest.Want(t, nodes[0], "racing", "whole-chain", verdict.Violated)
}
