package rovegrpc_test

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/streamtest"
)

// release is the last whose clients sent late news in trailers and in calls of their own.
const release = "bb9736ec"

func run(t *testing.T, dir, name string, args ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, args...)
	command.Dir = dir
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
}

// releasedModule returns this module as the repository's history has it, with today's testdata.
func releasedModule(t *testing.T) string {
	if exec.CommandContext(t.Context(), "git", "cat-file", "-e", release).Run() != nil {
		t.Skip("the repository's history lacks " + release)
	}
	root := t.TempDir()
	run(t, "../..", "git", "archive", "-o", filepath.Join(root, "source.tar"), release, "go.mod", "go.sum", "client", "contrib/rovegrpc", "internal")
	run(t, root, "tar", "-xf", "source.tar")
	module := filepath.Join(root, "contrib", "rovegrpc")
	must(0, os.CopyFS(filepath.Join(module, "testdata"), os.DirFS("testdata")))
	return module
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

// The released client takes a message with no field for one with no news.
func TestAPreparedMessageToAReleasedClientKeepsItsEdge(t *testing.T) {
	t.Parallel()
	node := streamtest.Start(t, 1)
	oldWeb, oldRPC := startPeer(t, releasedModule(t), node.URL)
	newWeb, _ := startPeer(t, ".", node.URL)
	call(t, "prepared", "P1", [3]string{newWeb, oldWeb, oldRPC})
	for _, kind := range []string{"cleared", "paid"} { // which two processes send, in either order
		for deadline := time.Now().Add(30 * time.Second); !slices.ContainsFunc(node.Events(), func(e event.Event) bool { return e.Type == kind }); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("nothing was " + kind)
			}
		}
	}
	if past := node.Past("P1", "paid"); !slices.Equal(past, []string{"cleared"}) {
		t.Errorf("the payment follows %q", past)
	}
}

func TestAReleasedClientBesideThisOne(t *testing.T) {
	t.Parallel()
	module, nodes := releasedModule(t), localtest.Start(t, rules, "--pending-timeout=4s").Nodes
	oldWeb, oldRPC := startPeer(t, module, nodes[0].URL)
	newWeb, newRPC := startPeer(t, ".", nodes[1].URL)
	const judged, unsure = verdict.Satisfied, verdict.Inconclusive
	wants := map[string][2]verdict.Outcome{}
	for _, c := range []struct {
		way            string
		toOld, fromOld [2]verdict.Outcome // of the rules there and back
	}{
		{"small", [...]verdict.Outcome{judged, judged}, [...]verdict.Outcome{judged, judged}},
		{"download", [...]verdict.Outcome{judged, judged}, [...]verdict.Outcome{judged, judged}},
		{"stream", [...]verdict.Outcome{judged, unsure}, [...]verdict.Outcome{judged, unsure}},
		{"unary", [...]verdict.Outcome{judged, judged}, [...]verdict.Outcome{judged, judged}},
		{"messages", [...]verdict.Outcome{judged, judged}, [...]verdict.Outcome{judged, judged}},
		{"prepared", [...]verdict.Outcome{judged, judged}, [...]verdict.Outcome{judged, judged}},
		{"prepared reply", [...]verdict.Outcome{judged, judged}, [...]verdict.Outcome{judged, judged}},
		{"upload", [...]verdict.Outcome{unsure, unsure}, [...]verdict.Outcome{unsure, unsure}},
		{"half-close", [...]verdict.Outcome{unsure, unsure}, [...]verdict.Outcome{unsure, unsure}},
	} {
		wants[c.way+" to old"], wants[c.way+" from old"] = c.toOld, c.fromOld
		for key, peers := range map[string][3]string{c.way + " to old": {newWeb, oldWeb, oldRPC}, c.way + " from old": {oldWeb, newWeb, newRPC}} {
			call(t, c.way, key, peers)
		}
	}
	for key, want := range wants {
		localtest.Want(t, nodes[2], key, "there", want[0])
		localtest.Want(t, nodes[2], key, "back", want[1])
	}
}
