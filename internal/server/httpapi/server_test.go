package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/storage/tracelog"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/known"
)

func TestEveryPathButReadyzNeedsTheToken(t *testing.T) {
	h := start(t)
	paths := h.server.routes()
	paths["/debug/pprof/heap"], paths["/nowhere"] = methods{http.MethodGet: nil}, methods{http.MethodGet: nil}
	for path, handlers := range paths {
		for method := range handlers {
			for _, header := range []string{"", "Bearer", "Bearer open", "Bearer " + testToken + "!", "Basic " + testToken, testToken} {
				req := h.request(method, path, nil)
				if req.Header.Set("Authorization", header); path == readyPath {
					h.send(req, 200)
				} else {
					h.refused(h.send(req, 401), schema.Unauthorized, 0)
				}
			}
		}
	}
	h.get("/debug/pprof/heap", 200)
	h.refused(h.get("/nowhere", 404), schema.NotFound, 0)
	h.refused(h.get("/v1/events", 405), schema.MethodNotAllowed, 0)
}

func TestAMissingTokenIsToldFromAnUnknownOne(t *testing.T) {
	h := start(t)
	for header, want := range map[string]string{"": "needs a token", "Bearer old": "does not know the token"} {
		req := h.request(http.MethodGet, clusterPath, nil)
		req.Header.Set("Authorization", header)
		h.contains(h.send(req, 401), want)
	}
}

func TestARuleOnAnyEventIsNotCalledUntriggered(t *testing.T) {
	h := start(t)
	h.call(http.MethodPut, "/v1/rules", `entity: parcel
rules:
  - {name: final, when: '*', forbid: seized}
  - {name: light, never: '*[attrs.kg > 30]'}`, 200)
	h.contains(h.get("/v1/rules/status", 200), `"triggers":["*"],"seen":true,"unseen_types":["seized"]`, `"triggers":["*"],"seen":true,"unseen_types":[]`)
	h.contains(h.get("/metrics", 200), `rove_rule_trigger_seen{entity="parcel",rule="final"} 1`, `rove_rule_trigger_seen{entity="parcel",rule="light"} 1`)
}

func TestRecoverIsRefusedToOtherSites(t *testing.T) {
	h := start(t)
	req := h.request(http.MethodPost, "/v1/cluster/recover", nil)
	req.Header.Set("Sec-Fetch-Site", "cross-site")
	h.refused(h.send(req, 403), schema.Forbidden, 0)
	recovered := func() (yes bool) {
		h.locked(func() { yes = h.recovered })
		return yes
	}
	before := recovered()
	h.call(http.MethodPost, "/v1/cluster/recover", "", 200)
	if before || !recovered() {
		t.Errorf("recovered: %v after the refusal, %v after the call", before, recovered())
	}
}

func TestMonitorKeysMayHoldAnything(t *testing.T) {
	h := start(t)
	for _, name := range []string{"P1", "a/b", "/", "//", ".", "..", "a/../b", "events", "x/events", "100%", "%2F", "a b+c?d#e", "<é>\"\n\x00"} {
		m, err := h.client.Monitor(t.Context(), name, name)
		if err != nil || m.Verdicts[0].Entity != name || m.Verdicts[0].Key != name {
			t.Errorf("%q: got %+v, %v", name, m, err)
		}
	}
	h.contains(h.get("/v1/monitors/parcel/P1", 200),
		`"status":"pending","host":"n3","holders":["n1","n2"]`, `"hops":4,"events":7`, `"waiting_for":[{"source":"pay","seq":1}]`)
	h.get("/v1/monitors/parcel/unknown", 404)
	h.get("/v1/monitors/parcel/unreachable", 503)
	h.contains(h.get("/v1/monitors/parcel/a/b", 400), "%2F")
	h.get("/v1/monitors/parcel", 400)
}

func TestTraceComesFromEveryNodeThatAnswers(t *testing.T) {
	log, err := tracelog.OpenSplit(t.TempDir(), tracelog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	h := startWith(t, Options{Trace: log}, (*httptest.Server).Start)
	wanted := `{"entity":"parcel","key":"a/b","type":"paid","source":"s","seq":1,"attrs":{"note":"<b>"}}`
	h.post(wanted+"\n"+line("other", "paid"), 200)
	trace := decode[schema.Trace](h, h.get("/v1/monitors/parcel/a%2Fb/events", 200))
	if len(trace.Events) != 2 || !slices.Equal(trace.Unreachable, []string{"n3"}) {
		t.Fatalf("got %+v", trace)
	}
	if second := trace.Events[1]; second.Node != "n2" || second.At.IsZero() || string(second.Event) != wanted {
		t.Errorf("got %s at %v from %s", second.Event, second.At, second.Node)
	}

	const head = `{"entity":"parcel","key":"deep","type":"paid","source":"s","seq":1`
	h.post(head+`,"attrs":{"v":`+strings.Repeat("[", 32_700)+strings.Repeat("]", 32_700)+"}}", 200)
	trace = decode[schema.Trace](h, h.get("/v1/monitors/parcel/deep/events", 200))
	if len(trace.Events) != 2 || string(trace.Events[0].Event) != head+"}" {
		t.Errorf("the deep event's trace has %d events", len(trace.Events))
	}
}

func TestATraceThatIsCutShortHasTheNewestEvents(t *testing.T) {
	log, err := tracelog.OpenSplit(t.TempDir(), tracelog.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	h := startWith(t, Options{Trace: log}, (*httptest.Server).Start)
	const size = 60_000
	var last string
	for seq := uint64(0); seq-log.Stats().Dropped < traceBytes/size+2; seq++ { // a log whose disk is behind leaves events out
		last = fmt.Sprintf(`{"entity":"parcel","key":"k","type":"paid","source":"s","seq":%d,"attrs":{"v":"%s"}}`, seq+1, strings.Repeat("x", size))
		h.post(last, 200)
	}
	text, err := (&Server{dearCalls: newDearCalls(), options: Options{Trace: log}}).answerTrace(t.Context(), cluster.AppendKey(nil, "parcel", "k"))
	if err != nil {
		t.Fatal(err)
	}
	if got := decode[nodeTrace](h, string(text)); !got.Truncated || string(got.Events[len(got.Events)-1].Event) != last {
		t.Errorf("it has %d events, and is not cut short or lacks the last", len(got.Events))
	}
	entries, err := log.Find("parcel", "k")
	if given := len(decode[nodeTrace](h, string(text)).Events); err == nil && given < len(entries) {
		err = fmt.Errorf("an explanation gets %d of %d logged events", given, len(entries))
	}
	known.Bug(t, err, "logged events")
}

func TestRulesArePutAndRead(t *testing.T) {
	h := start(t)
	text := "\xef\xbb\xbf" + strings.ReplaceAll(testRules, "\n", "\r\n")
	h.contains(h.call(http.MethodPut, "/v1/rules", text, 200), `{"version":2,`)
	body := h.call(http.MethodPut, "/v1/rules", strings.Replace(testRules, "-> paid", "-> ->", 1), 400)
	h.refused(body, schema.BadRules, 5)
	h.contains(body, `"mistakes":[{"line":5`)
	h.call(http.MethodPut, "/v1/rules", strings.Repeat("#", limits.RulesBytes+1), 413)
	if got := h.get("/v1/rules", 200); got != text {
		t.Errorf("got %q", got)
	}
	h.change(func(s *Standing) { s.Rules, s.View.Rules = nil, nil })
	h.get("/v1/rules", 404)
	h.contains(h.get("/v1/rules/status", 200), `"rules":[]`)
}

func TestUnseenTriggerShowsUntilItsTypeArrives(t *testing.T) {
	h := start(t)
	order := func() schema.RuleStatus {
		return decode[schema.RulesStatus](h, h.get("/v1/rules/status", 200)).Rules[0]
	}
	h.post(line("A", "paid")+line("A", "unnamed"), 200)
	h.eventually("paid is seen", func() bool { return slices.Equal(order().UnseenTypes, []string{"cleared", "released", "revoked"}) })
	h.contains(h.get("/metrics", 200), `rove_rule_trigger_seen{entity="parcel",rule="order"} 0`)

	h.post(line("A", "released")+line("A", "delivered"), 200)
	h.eventually("the trigger is seen", func() bool { return order().Seen })
	h.contains(h.get("/metrics", 200), `rove_rule_trigger_seen{entity="parcel",rule="order"} 1`, `rove_rule_trigger_seen{entity="parcel",rule="once"} 1`)
	stored := func() bool {
		all, _ := h.Seen(t.Context(), 0)
		return len(all.Names) == 3
	}
	h.eventually("the cluster has the types that rules name, and no other", stored)
	order()
	h.locked(func() { h.seen = []string{seenName("parcel", "paid")} })
	order()
	h.eventually("the types that the cluster has lost are reported again", stored)
	h.must(h.AddSeen(t.Context(), []string{seenName("parcel", "cleared")}))
	if types := order().UnseenTypes; !slices.Equal(types, []string{"revoked"}) {
		t.Errorf("after another node's report, %q are unseen", types)
	}

	h.call(http.MethodPut, "/v1/rules", strings.Replace(testRules, "released", "relaesed", 1), 200)
	if order().Seen {
		t.Error("a trigger that was edited into a typing error still counts as seen")
	}
}

func TestANodeListsTheHopsFromAFewOthers(t *testing.T) {
	standing, from := &Standing{Self: 990, View: &cluster.View{}}, map[cluster.NodeID]uint64{}
	for id := cluster.NodeID(1); id <= 1000; id++ {
		standing.View.Nodes, from[id] = append(standing.View.Nodes, cluster.Node{ID: id, Name: fmt.Sprint("n", id)}), uint64(id)
	}
	if sample := sampleHops(standing, from); len(sample) != sampledHosts || sample["n991"] != 991 || sample["n7"] != 7 {
		t.Errorf("the sample is %v", sample)
	}
}

func TestStatsAreSummedAndCached(t *testing.T) {
	h := start(t)
	h.contains(h.get("/v1/cluster/stats", 200), `"hops_from":{"n2":5}`, `{"id":"n3","state":"up","reachable":false}`)
	const calls = 50
	for range calls {
		h.contains(h.get("/v1/rules/status", 200), `"violated":6`, `"shards_missing":2`, `"others":[{"entity":"parcel","rule":"*"`)
	}
	h.locked(func() {
		if h.asked >= calls {
			t.Errorf("%d questions for %d calls", h.asked, calls)
		}
	})
}

func TestMetrics(t *testing.T) {
	h := start(t)
	h.post(line("A", "paid"), 200)
	h.post("{", 400)
	h.contains(h.get("/metrics", 200),
		"\nrove_events_acked_total 1\n", "\nrove_events_dropped_total 0\n", "\nrove_hops_total 5\n", "\nrove_peer_sent_bytes_total 99\n",
		`rove_verdicts_total{entity="parcel",outcome="violated",rule="order"} 3`,
		`rove_verdicts_total{entity="parcel",outcome="inconclusive",reason="limit",rule="order"} 2`,
		`rove_verdicts_total{entity="parcel",outcome="inconclusive",reason="unsure",rule="*"} 0`,
		`rove_http_refusals_total{code="bad_event"} 1`, `rove_cluster_nodes{state="up"} 3`)
}

func TestANodeWithoutShardsListsOnlyTheRulesThatItHasCounted(t *testing.T) {
	for _, without := range []func(*cluster.Node){func(n *cluster.Node) { n.Holds = false }, func(n *cluster.Node) { n.Reserve = true }} {
		h := start(t)
		h.change(func(s *Standing) { without(s.View.Node(s.Self)) })
		page := h.get("/metrics", 200)
		h.contains(page, `rove_verdicts_total{entity="parcel",outcome="violated",rule="order"} 3`)
		if strings.Contains(page, `reason="unsure",rule="*"} 0`) || strings.Contains(page, "rove_rule_trigger_seen") {
			t.Errorf("it has series for every rule:\n%s", page)
		}
	}
}

func TestClusterSaysWhatIsWrong(t *testing.T) {
	h := start(t)
	healthy := h.get("/v1/cluster", 200)
	h.contains(healthy, `{"id":"n1","state":"up"`, `"under_replicated":0`, `"leader":"n2"`)
	if strings.Contains(healthy, "problem") {
		t.Errorf("got %s", healthy)
	}
	h.change(func(s *Standing) { s.Leader = 0 })
	h.contains(h.get("/v1/cluster", 200), `"under_replicated":1`, "no leader")
	h.change(func(s *Standing) { s.View.Nodes[2].State, s.Leader = cluster.Down, 1 })
	h.contains(h.get("/v1/cluster", 200), `"under_replicated":1,"shards_unavailable":0`, "Down: n3.")
	h.change(func(s *Standing) { s.View.Shards[0].Mode, s.View.Shards[0].Lost, s.Leader = cluster.Force, true, 0 })
	h.contains(h.get("/v1/cluster", 200), `"shards_unavailable":1,"shards_lost":1`, "rove recover", "no leader")
	h.change(func(s *Standing) { s.View.VotersBehind, s.Leader = 1, 1 })
	h.contains(h.get("/v1/cluster", 200), `"under_replicated":2`, "1 of 1 shards are not fully", "1 of 3 voters")
}

// No node campaigns in such a shard, so none reports it. `rove recover` repeats its word only while shards are lost.
func TestAShardWithNoRunningKeeperIsLost(t *testing.T) {
	h := start(t)
	h.change(func(s *Standing) { s.View.Nodes[0].State, s.View.Nodes[1].State = cluster.Down, cluster.Down })
	h.contains(h.get("/v1/cluster", 200), `"shards_lost":0`)
	h.change(func(s *Standing) { s.View.Nodes[2].State = cluster.Down })
	h.contains(h.get("/v1/cluster", 200), `"shards_lost":1`, "rove recover")
}

// No deadline waits for an event that a node refuses after its last word, so its sender must go elsewhere at once.
func TestANodeThatOnlyAwaitsArchiversRefusesNoEvent(t *testing.T) {
	h := startWith(t, Options{}, (*httptest.Server).Start)
	h.server.Close()
	h.server.EndEvents()
	if _, err := h.client.Post(t.Context(), []byte(line("k", "paid"))); err == nil || apiclient.StatusOf(err) != 0 {
		t.Errorf("a post has ended with %v", err)
	}
	h.get(schema.ArchiveNodesPath, 200)
}
