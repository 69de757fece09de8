package scenario

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
)

const refuses audit.Promise = "Bad files, peers and input get a clear refusal"

// corruptFiles lets a node either refuse a damaged disk, saying why, or catch up as from an old one.
func corruptFiles(s *stage) {
	overwrite := func(f local.File) error {
		data, err := os.ReadFile(f.Path)
		// Near the start, since a file may be mostly unused space.
		for _, at := range []int{len(data) / 50, len(data) / 2} {
			if at < len(data) {
				data[at] ^= 0xff
			}
		}
		return errors.Join(err, os.WriteFile(f.Path, data, 0o600))
	}
	truncate := func(f local.File) error { return os.Truncate(f.Path, f.Size/50) }
	for round := range pick(s, 2, 8) {
		damage, n := []func(local.File) error{overwrite, truncate}[round%2], s.anyNode()
		kill.start(s, n)
		for _, f := range n.Files() {
			if round < 2 || s.random.IntN(3) == 0 { // first every file, later a few
				s.must("damaging "+f.Path, damage(f))
			}
		}
		logged := len(logOf(n))
		s.start(n)
		s.await(patience, func() bool { return !n.Running() || n.Client().Ready(s.ctx) == nil })
		s.rest()
		if !n.Running() {
			said := logOf(n)[logged:]
			s.Say("%s refused its disk.", n.Name)
			s.Assert(refuses, strings.Contains(said, n.Dir), "%s stopped without naming the damaged file: %s", n.Name, said)
			s.must("wiping "+n.Name, os.RemoveAll(n.Dir))
			s.start(n)
		}
		s.awaitHealth()
	}
}

func prepareStrangers(s *stage) {
	s.cluster.ClusterKey, s.config.LibraryShare = "the key of the audited cluster", 0
}

func strangers(s *stage) {
	id, n := s.state().ID, s.anyNode()
	s.must("changing the list of nodes", s.Use(urlsOf(s.others(n))))
	// rejected starts n as a stranger, and requires that it stays out and that some log says why.
	rejected := func(word string) {
		logged := map[*local.Node]int{}
		for _, m := range s.equipped() {
			logged[m] = len(logOf(m))
		}
		s.start(n)
		said := s.await(patience/4, func() bool {
			return slices.ContainsFunc(s.equipped(), func(m *local.Node) bool { return strings.Contains(logOf(m)[logged[m]:], word) })
		})
		s.Assert(refuses, said, "no node's log says %q", word)
		s.sleep(pick(s, 1500*time.Millisecond, 5*time.Second))
		s.Assert(refuses, n.Client().Ready(s.ctx) != nil, "%s takes events, despite %q", n.Name, word)
		n.Kill()
		s.awaitHealth()
		s.Assert(oneCluster, s.state().ID == id, "the cluster's id is now %s, not %s", s.state().ID, id)
	}
	s.Say("%s comes back with the wrong key.", n.Name)
	n.Kill()
	n.Env = []string{"ROVE_CLUSTER_KEY=the key of some other cluster"}
	rejected("cluster key")
	n.Env = nil

	s.Say("%s comes back with a disk from another cluster.", n.Name)
	foreign, err := local.Start(s.ctx, local.Options{Binary: s.Binary, Dir: filepath.Join(s.Dir, "foreign"), Nodes: s.cluster.Nodes, ClusterKey: s.cluster.ClusterKey})
	if !s.must("starting another cluster", err) {
		return
	}
	defer foreign.Close() // until then its ports stay reserved, so the stranger can reach nothing else
	// A cluster that has never had rules holds nothing, and its nodes join the one that they find.
	_, err = foreign.Nodes[0].Client().PutRules(s.ctx, []byte("entity: other\nrules: []\n"))
	s.must("giving the other cluster rules", err)
	s.must("waiting for the other cluster", foreign.WaitHealthy(s.ctx))
	s.sleep(time.Second) // every disk has them
	twinState, err := foreign.Nodes[0].Client().Cluster(s.ctx)
	s.must("asking the other cluster", err)
	own := n.Dir
	for _, twin := range foreign.Nodes {
		twin.Kill()
		if twin.Name == n.Name {
			n.Dir = twin.Dir
		}
	}
	rejected("cluster " + twinState.ID)
	n.Dir = own
	s.start(n)
	s.awaitHealth()
}

func badInput(s *stage) {
	n := s.anyNode()
	badRequests(s, n.Client())
	conflict(s, n.Client())
	upgrade := "GET " + clientproto.Path + " HTTP/1.1\r\nHost: rove\r\nConnection: Upgrade\r\nUpgrade: " + clientproto.Protocol + "\r\n\r\n"
	noise := make([]byte, 64<<10)
	for range pick(s, 2, 20) {
		_, _ = rand.NewChaCha8([32]byte{byte(s.random.Uint32())}).Read(noise) // it never fails
		for _, frame := range [][]byte{noise, bytes.Repeat([]byte{0xff}, len(noise)), make([]byte, len(noise))} {
			s.Assert(refuses, hangsUp(n.PeerAddr, "", frame), "the peer port put up with % x", frame[:8])
			s.Assert(refuses, hangsUp(n.HTTPAddr, "", append(slices.Clone(frame), "\r\n\r\n"...)), "the HTTP port put up with % x", frame[:8])
			s.Assert(refuses, hangsUp(n.HTTPAddr, upgrade, frame), "a client's stream put up with % x", frame[:8])
		}
	}
	s.awaitHealth()
}

// hangsUp reports whether a node ends a connection that brings it these bytes.
func hangsUp(addr, greeting string, frame []byte) bool {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return false
	}
	defer conn.Close()
	err = conn.SetDeadline(time.Now().Add(patience))
	buf := make([]byte, 4096)
	if greeting != "" && err == nil {
		if _, err = conn.Write([]byte(greeting)); err == nil {
			_, err = conn.Read(buf)
		}
	}
	// Noise may announce a frame of a lawful size, so it goes on until that is full.
	for sent := 0; sent <= 2*event.MaxBodyBytes && err == nil; sent += len(frame) {
		_, err = conn.Write(frame)
	}
	for err == nil {
		_, err = conn.Read(buf)
	}
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

func badRequests(s *stage, node *apiclient.Client) {
	key := s.Key("refused")
	line := func(rest string) string {
		return fmt.Sprintf(`{"entity":%q,"key":%q,"type":"scanned","source":"a",%s}`+"\n", audit.DefaultEntity, key, rest)
	}
	good := line(`"seq":1`)
	for _, c := range []struct {
		method, path, body string
		status, line       int
	}{
		{body: good + "{not json\n", line: 2},
		{body: good + good[:len(good)/2], line: 2},
		{body: good + "\n" + line(`"seq":0`), line: 3},
		{body: good + line(`"seq":2,"after":{"a":2}`), line: 2},
		{body: good + line(`"seq":2,"after":{"b":0}`), line: 2},
		{body: good + line(`"seq":99999999999999999999999`), line: 2},
		{body: good + strings.Replace(good, key, "", 1), line: 2},
		{body: good + strings.Replace(good, audit.DefaultEntity, "no-rules", 1), line: 2},
		{body: good + strings.Repeat("[", 60_000), line: 2},
		{body: good + line(`"seq":2,"attrs":{"a":"`+strings.Repeat("x", event.MaxBytes)+`"}`), status: http.StatusRequestEntityTooLarge},
		{body: strings.Repeat(good, event.MaxBodyBytes/len(good)+1), status: http.StatusRequestEntityTooLarge},
		{method: http.MethodPut, path: "/v1/rules", body: "entity: x\nrules:\n  - name: r\n    never: a ->\n", line: 4},
		{method: http.MethodGet, path: "/v1/verdicts?after=nonsense"},
		{method: http.MethodGet, path: "/v1/verdicts?outcome=maybe"},
		// None of the bodies above may have been taken in part.
		{method: http.MethodGet, path: "/v1/monitors/" + audit.DefaultEntity + "/" + key, status: http.StatusNotFound},
	} {
		var err error
		s.await(patience, func() bool {
			_, err = node.Do(s.ctx, cmp.Or(c.method, http.MethodPost), cmp.Or(c.path, "/v1/events"), []byte(c.body))
			return !apiclient.Temporary(err)
		})
		refusal, ok := errors.AsType[*apiclient.Error](err)
		ok = ok && refusal.Status == cmp.Or(c.status, http.StatusBadRequest) && refusal.Body.Code != "" && (c.line == 0 || refusal.Body.Line == c.line)
		s.Assert(refuses, ok, "%s %.300q got status %d: %v", c.path, c.body, apiclient.StatusOf(err), err)
	}
}

// conflict reuses an identity, which is refused and marks the monitor.
func conflict(s *stage, node *apiclient.Client) {
	key := s.newKeys(1)[0]
	e := step(key, "cleared", 1)
	s.send(s.anyNode().Client(), e)
	s.History(key).Conflict()
	e.Entity, e.Type = audit.DefaultEntity, "paid"
	var answer schema.Acked
	s.patiently("sending a conflict", func(ctx context.Context) (err error) {
		answer, err = node.Send(ctx, event.AppendJSON(nil, &e))
		return err
	})
	s.Assert(refuses, answer.Acked == 0 && len(answer.Conflicts) == 1, "a conflict got %+v", answer)
	s.awaitMarks([]string{key}, verdict.Conflict, patience)
}
