package rovegrpc_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"testing"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
)

// release is the oldest whose clients the nodes serve.
const release = "4e200e32"

func run(t *testing.T, dir, name string, args ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, args...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

// releasedModule returns this module as the repository's history has it.
func releasedModule(t *testing.T) string {
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", release).Run() != nil {
		t.Skip("the repository's history lacks " + release)
	}
	root := t.TempDir()
	run(t, "../..", "git", "archive", "-o", filepath.Join(root, "source.tar"), release, "go.mod", "go.sum", "client", "contrib/rovegrpc", "internal")
	run(t, root, "tar", "-xf", "source.tar")
	return filepath.Join(root, "contrib", "rovegrpc")
}

// startPeer returns the addresses of testdata/peer, as a module builds it.
func startPeer(t *testing.T, module, node string) (web, rpc string) {
	program := filepath.Join(t.TempDir(), "peer")
	run(t, module, "go", "build", "-buildvcs=false", "-o", program, "./testdata/peer")
	command := exec.CommandContext(t.Context(), program, node)
	must(command.StdinPipe())
	output := must(command.StdoutPipe())
	must(0, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // the test's context has killed it
	must(fmt.Fscan(output, &web, &rpc))
	return web, rpc
}

// call has the first of the addresses call the others.
func call(t *testing.T, way, key string, peers [3]string) {
	query := url.Values{"way": {way}, "key": {key}, "http": {peers[1]}, "grpc": {peers[2]}}
	request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+peers[0]+"/call?"+query.Encode(), nil))
	must(http.DefaultClient.Do(request)).Body.Close() //nolint:bodyclose // it is closed here
}

func TestAReleasedClientBesideThisOne(t *testing.T) {
	t.Parallel()
	module, nodes := releasedModule(t), localtest.Start(t, rules, "--pending-timeout=4s").Nodes
	oldWeb, oldRPC := startPeer(t, module, nodes[0].URL)
	newWeb, newRPC := startPeer(t, ".", nodes[1].URL)
	var keys []string
	for _, way := range []string{"small", "download", "stream", "unary", "messages", "prepared", "prepared reply", "upload", "half-close"} {
		for key, peers := range map[string][3]string{way + " to old": {newWeb, oldWeb, oldRPC}, way + " from old": {oldWeb, newWeb, newRPC}} {
			call(t, way, key, peers)
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		localtest.Want(t, nodes[2], key, "there", verdict.Satisfied)
		localtest.Want(t, nodes[2], key, "back", verdict.Satisfied)
	}
}
