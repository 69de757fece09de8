package node

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/nodestream"
)

// freeAddrs returns addresses on a host of their own, where no connection of another test takes a port.
func freeAddrs(t *testing.T, host string, n int) (addrs []string) {
	t.Helper()
	for range n {
		l, err := net.Listen("tcp", host+":0")
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		addrs = append(addrs, l.Addr().String())
	}
	return addrs
}

// runNodes runs a node at each peer address until the test ends. It then ends them all at once, so their handovers may fail.
func runNodes(t *testing.T, peers, https, seeds []string) {
	for i := range peers {
		cfg := Config{Name: peers[i], Dir: t.TempDir(), Listen: peers[i], HTTP: https[i], Seeds: seeds, Shards: 4, Log: slog.New(slog.DiscardHandler)}
		ended := make(chan struct{})
		t.Cleanup(func() { <-ended })
		go func() {
			defer close(ended)
			if err := Run(t.Context(), cfg); t.Context().Err() == nil {
				t.Errorf("%s ends with %v", cfg.Name, err)
			}
		}()
	}
}

func askHTTP(method, addr, path, body string) (status int, answer string) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, "http://"+addr+path, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body) // a short answer fails the caller's check
	return resp.StatusCode, string(text)
}

// awaitAnswer repeats a call until it gets a status, and an answer that has a text.
func awaitAnswer(t *testing.T, method, addr, path, body string, status int, text string) string {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		got, answer := askHTTP(method, addr, path, body)
		if got == status && strings.Contains(answer, text) {
			return answer
		}
		if time.Now().After(end) {
			t.Fatalf("%s %s gets %d %s, not %d with %q", method, path, got, answer, status, text)
		}
	}
}

func TestClusterWithoutRulesGivesNoSureAnswerAndYields(t *testing.T) {
	t.Parallel()
	addrs := freeAddrs(t, "127.0.22.1", 14)
	peers, https := addrs[:7], addrs[7:]
	runNodes(t, peers[:3], https[:3], peers[:3])
	runNodes(t, peers[3:6], https[3:6], peers[3:6])
	awaitAnswer(t, "PUT", https[0], "/v1/rules", "entity: p\nrules:\n  - {name: r, when: t, require: a}\n", http.StatusOK, "")
	awaitAnswer(t, "GET", https[0], "/v1/monitors/p/k", "", http.StatusNotFound, "")
	var end struct{ Cursor string }
	if err := json.NewDecoder(strings.NewReader(awaitAnswer(t, "GET", https[0], "/v1/verdicts", "", http.StatusOK, "complete"))).Decode(&end); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"/v1/monitors/p/k", "/v1/verdicts", "/v1/verdicts?follow=true&after=" + end.Cursor} {
		awaitAnswer(t, "GET", https[3], path, "", http.StatusServiceUnavailable, "no rules yet")
	}

	// The express lane takes a connection over after a few small posts.
	sender := &http.Client{Transport: &http.Transport{}, Timeout: time.Minute}
	defer sender.CloseIdleConnections()
	post := func() (status int) {
		resp, err := sender.Post("http://"+https[3]+"/v1/events", "application/x-ndjson", strings.NewReader(`{"entity":"p","key":"k","type":"a","source":"s","seq":1}`))
		if err != nil {
			return 0
		}
		defer resp.Body.Close()
		_, _ = io.Copy(io.Discard, resp.Body) // or the connection would not be kept
		return resp.StatusCode
	}
	for range 5 {
		post()
	}

	// A member of the first cluster that has the others among its seeds ends their cut. It joins before it can hear them.
	var first struct{ ID string }
	if err := json.Unmarshal([]byte(awaitAnswer(t, "GET", https[0], "/v1/cluster", "", http.StatusOK, "")), &first); err != nil {
		t.Fatal(err)
	}
	dir := t.TempDir()
	cfg := Config{Name: "link", Dir: dir, Listen: peers[6], HTTP: https[6], Seeds: peers[:3], NoShards: true, Log: slog.New(slog.DiscardHandler)}
	for _, seeds := range [][]string{peers[:3], peers[:6]} {
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		cfg.Seeds = seeds
		go func() { ended <- Run(ctx, cfg) }()
		for _, addr := range https[9-len(seeds):] {
			awaitAnswer(t, "GET", addr, "/v1/cluster", "", http.StatusOK, first.ID)
		}
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	}
	for end := time.Now().Add(time.Minute); post() != http.StatusOK; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("a connection from before the node started again takes no events")
		}
	}
}

func TestSeedsDoNotFoundWhileANodeOfAnotherReleaseCalls(t *testing.T) {
	t.Parallel()
	addrs := freeAddrs(t, "127.0.22.2", 6)
	peers, https := addrs[:3], addrs[3:]
	runNodes(t, peers[2:], https[2:], peers)
	calls, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	go func() {
		for ; calls.Err() == nil; time.Sleep(50 * time.Millisecond) {
			if conn, err := net.Dial("tcp", peers[2]); err == nil {
				fmt.Fprintf(conn, "rove-peer%c\x00", cluster.OldestFormat-1)
				_, _ = io.Copy(io.Discard, conn)
				conn.Close()
			}
		}
	}()
	awaitAnswer(t, "GET", https[2], "/readyz", "", http.StatusServiceUnavailable, "version")
	runNodes(t, peers[:2], https[:2], peers)
	time.Sleep(3 * time.Second)
	if status, _ := askHTTP("GET", https[0], "/readyz", ""); status == http.StatusOK {
		t.Error("the seeds have founded a cluster")
	}
	hangUp()
	awaitAnswer(t, "GET", https[0], "/readyz", "", http.StatusOK, "")
}

// Such a cluster may yield, and its filters would go with its stores.
func TestClusterWithoutRulesLeavesDropsWithTheClient(t *testing.T) {
	t.Parallel()
	addrs := freeAddrs(t, "127.0.22.3", 6)
	peers, https := addrs[:3], addrs[3:]
	runNodes(t, peers, https, peers)
	awaitAnswer(t, "GET", https[0], "/v1/verdicts", "", http.StatusServiceUnavailable, "no rules yet")
	awaitAnswer(t, "GET", https[0], "/readyz", "", http.StatusOK, "")
	if result := reportDrop(t, https[0]); result != clientproto.Retry {
		t.Errorf("a filter got the answer %v", result)
	}
	c, err := client.New(client.Options{Name: "app", Nodes: []string{"http://" + https[0]}, GiveUp: time.Second, OnError: func(error) {}})
	if err != nil {
		t.Fatal(err)
	}
	c.Emit(t.Context(), "p", "k", "t")
	for end := time.Now().Add(time.Minute); c.Stats().Dropped == 0 && time.Now().Before(end); {
		time.Sleep(10 * time.Millisecond)
	}
	closed := make(chan error, 1)
	go func() { closed <- c.Close(t.Context()) }()
	select {
	case err := <-closed:
		t.Fatalf("the client has nothing left to tell: %v", err)
	case <-time.After(2 * time.Second):
	}
	awaitAnswer(t, "PUT", https[0], "/v1/rules", "entity: p\nrules:\n  - {name: r, when: t, require: a}\n", http.StatusOK, "")
	if <-closed == nil {
		t.Error("Close did not tell of the drop")
	}
	awaitAnswer(t, "GET", https[0], "/v1/monitors/p/k", "", http.StatusOK, `"dropped"`)
}

// reportDrop sends a node a drop filter, and returns its answer. A library sends one only when it has no room for notices.
func reportDrop(t *testing.T, addr string) clientproto.Result {
	t.Helper()
	nodes, err := nodestream.NewNodes(apiclient.Config{URLs: []string{"http://" + addr}})
	if err != nil {
		t.Fatal(err)
	}
	stream, err := nodestream.Dial[struct{}](t.Context(), nodes)
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	if err := stream.Write(clientproto.AppendFilter(nil, clientproto.SplitFilter, "p", dropfilter.Of("p", "other"))); err != nil {
		t.Fatal(err)
	}
	answers := <-stream.Answers
	if len(answers) != 1 {
		t.Fatalf("the answers are %v", answers)
	}
	return answers[0].Result
}
