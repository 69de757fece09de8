package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

// rotation is a cluster whose nodes each have their own files of secrets, under a load that never tries twice.
type rotation struct {
	*user
	*local.Cluster
	dir, authorities string
	senders          []atomic.Pointer[apiclient.Client]
	parcels          atomic.Int64
}

func (r *rotation) path(n *local.Node, name string) string {
	return filepath.Join(r.dir, n.Name+"-"+name)
}

func (r *rotation) write(n *local.Node, files map[string]string) {
	for name, text := range files {
		r.must(os.WriteFile(r.path(n, name), []byte(text), 0o600))
	}
}

// change rewrites files a node at a time, with load in between. Every second node gets SIGHUP, and the others must notice.
func (r *rotation) change(files map[string]string) {
	for i, n := range r.Nodes {
		reloads := func() int {
			log, _ := os.ReadFile(n.LogFile)
			return strings.Count(string(log), "reloaded a secret")
		}
		before := reloads()
		r.write(n, files)
		if i%2 == 0 {
			r.must(n.Signal(syscall.SIGHUP))
		}
		r.eventually(n.Name+" reloads", func() bool { return reloads() > before })
		r.awaitLoad()
	}
}

func (r *rotation) awaitLoad() {
	before := r.parcels.Load()
	r.eventually("the load goes on", func() bool { return r.parcels.Load() > before+100 || r.Failed() })
}

func (r *rotation) client(n *local.Node, token string) *apiclient.Client {
	client, err := apiclient.New(apiclient.Config{URLs: []string{n.URL}, Token: token, CAFile: r.authorities})
	r.must(err)
	return client
}

func (r *rotation) sendWith(token string) {
	for i, n := range r.Nodes {
		r.senders[i].Store(r.client(n, token))
	}
}

func (r *rotation) load(ctx context.Context, node int) {
	for round := 0; ctx.Err() == nil; round++ {
		if _, err := r.senders[node].Load().Post(r.Context(), []byte(histories(fmt.Sprintf("P%d-%d-", node, round), 5))); err != nil {
			r.Errorf("a post to node %d failed: %v", node, err)
			return
		}
		r.parcels.Add(5)
		time.Sleep(10 * time.Millisecond)
	}
}

func TestSecretsChangeUnderLoadWithNoFailedCall(t *testing.T) {
	const oldKey, newKey = "the old key of the cluster\n", "the new key of the cluster\n"
	r := &rotation{user: newUser(t), dir: t.TempDir(), senders: make([]atomic.Pointer[apiclient.Client], 3)}
	read := func(path string) string {
		text, err := os.ReadFile(path)
		r.must(err)
		return string(text)
	}
	oldCert, oldPrivate := r.certificate()
	newCert, newPrivate := r.certificate()
	r.authorities = filepath.Join(r.dir, "authorities")
	r.must(os.WriteFile(r.authorities, []byte(read(oldCert)+read(newCert)), 0o600))
	r.Cluster = r.cluster(local.Options{
		Nodes: 3, Token: "the variable\n", TLSCert: r.authorities, TLSKey: oldPrivate, Args: []string{"--shards", "16"},
		Prepare: func(n *local.Node) error {
			files := map[string]string{
				"token-file": "admin-1\n", "emit-token-file": "emit-1\n", "read-token-file": "read-1\n", "cluster-key-file": oldKey,
				"tls-cert": read(oldCert), "tls-key": read(oldPrivate),
			}
			r.write(n, files)
			for name := range files {
				n.Args = append(n.Args, "--"+name, r.path(n, name))
			}
			return nil
		},
	})
	r.sendWith("emit-1")
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for i := range r.Nodes {
		load.Go(func() { r.load(ctx, i) })
	}

	r.change(map[string]string{"token-file": "admin-1\nadmin-2\n", "emit-token-file": "emit-1\nemit-2\n", "read-token-file": "read-1\nread-2\n"})
	r.eventually("every node has the new token", func() bool {
		_, err := r.client(r.Nodes[1], "emit-2").Cluster(ctx)
		return err == nil
	})
	r.sendWith("emit-2")
	_, verdicts := r.background("verdicts", "--follow", "--token", "read-2")
	r.change(map[string]string{"token-file": "admin-2\n", "emit-token-file": "emit-2\n", "read-token-file": "read-2\n"})
	r.change(map[string]string{"cluster-key-file": newKey + oldKey})
	r.change(map[string]string{"cluster-key-file": newKey})
	r.change(map[string]string{"tls-cert": read(newCert), "tls-key": read(newPrivate)})
	r.sendWith("emit-2")
	r.awaitLoad()
	stop()
	load.Wait()

	r.eventually("the reader has a verdict for each parcel", func() bool { return strings.Count(verdicts(), `"violated"`) == int(r.parcels.Load()) })
	onlyNew := x509.NewCertPool()
	onlyNew.AppendCertsFromPEM([]byte(read(newCert)))
	for _, n := range r.Nodes {
		conn, err := tls.Dial("tcp", n.HTTPAddr, &tls.Config{RootCAs: onlyNew})
		r.must(err)
		r.must(conn.Close())
		for token, want := range map[string]int{
			"admin-1": http.StatusUnauthorized, "emit-1": http.StatusUnauthorized, "read-1": http.StatusUnauthorized,
			"emit-2": http.StatusForbidden, "read-2": 0, "admin-2": 0, "the variable": 0,
		} {
			if _, err := r.client(n, token).Rules(t.Context()); apiclient.StatusOf(err) != want || (err == nil) != (want == 0) {
				t.Errorf("%s, reading rules as %s: %v", n.Name, token, err)
			}
		}
	}
	r.run(0, histories("Q", 1), "emit", "--token", "emit-2")
	r.contains(r.run(2, dutyRules, "rules", "put", "-", "--token", "read-2"), "token to administer")

	late := r.Nodes[2]
	late.Kill()
	r.write(late, map[string]string{"cluster-key-file": oldKey})
	r.must(late.Start())
	r.eventually("the old key is refused", func() bool { return strings.Contains(late.LogTail(), "cluster key differs") })
}
