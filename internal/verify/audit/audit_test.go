package audit

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
)

func TestAuditsOfARunningClusterLeaveItsRulesAlone(t *testing.T) {
	const token = "a token"
	theirs := []byte("entity: order\r\nrules:\r\n  - {name: paid-first, when: shipped, require: paid}")
	cluster := local.StartTest(t, local.Options{Nodes: 3, Token: token})
	node := cluster.Nodes[0].Client()
	if _, err := node.PutRules(t.Context(), theirs); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		a, err := Start(t.Context(), Config{
			Cluster: apiclient.Config{URLs: cluster.URLs(), Token: token},
			Rate:    500, Live: 20, LibraryShare: 0.5, PendingTimeout: 30 * time.Second, Patience: time.Minute,
		})
		if err != nil {
			t.Fatal(err)
		}
		defer a.Close()
		a.StartLoad()
		a.Await(time.Minute, func() bool { return len(a.Histories()) > 60 })
		report, err := a.Finish()
		if err != nil || !report.Held() || report.Verdicts["satisfied"] == 0 {
			t.Fatalf("the audit ended with %v: %+v", err, report)
		}
	}
	rules, err := node.Rules(t.Context())
	if err != nil || !bytes.HasPrefix(rules, theirs) || bytes.Count(rules, []byte(DefaultEntity)) != 1 {
		t.Errorf("after two audits the rules are (%v):\n%s", err, rules)
	}
}

func TestInstallingUndoesNoPutThatComesInBetween(t *testing.T) {
	node := local.StartTest(t, local.Options{Nodes: 3}).Nodes[0]
	address, err := url.Parse(node.URL)
	if err != nil {
		t.Fatal(err)
	}
	theirs := func(n int32) []byte {
		return fmt.Appendf(nil, "entity: order\nrules: [{name: rule-%d, when: shipped, require: paid}]", n)
	}
	var puts atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && puts.Add(1) <= 2 { // the first finds no rules, and the second some
			if _, err := node.Client().PutRules(r.Context(), theirs(puts.Load())); err != nil {
				t.Error(err)
			}
		}
		httputil.NewSingleHostReverseProxy(address).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	a, err := Start(t.Context(), Config{Cluster: apiclient.Config{URLs: []string{proxy.URL}}, Rate: 500, Live: 20, Patience: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	a.Close()
	rules, err := node.Client().Rules(t.Context())
	if err != nil || !bytes.HasPrefix(rules, theirs(2)) || !bytes.HasSuffix(rules, Rules(DefaultEntity)) {
		t.Errorf("the rules are (%v):\n%s", err, rules)
	}
}
