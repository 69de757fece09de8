package kit

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"
)

// startForwarder stands for a service that has only OpenTelemetry. It calls the URLs in its query in turn, with just
// its request's baggage. It also sends that to the channel.
func startForwarder(t *testing.T) (string, <-chan string) {
	seen := make(chan string, 8)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		seen <- strings.Join(r.Header["Baggage"], "\n")
		for _, next := range r.URL.Query()["to"] {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, next, nil) // the URL is an agent's
			request.Header["Baggage"] = []string{"strove=1", "tenant=7, " + r.Header.Get("Baggage") + " ;ttl=1"}
			if response, err := control.Do(request); err != nil || response.Body.Close() != nil {
				w.WriteHeader(http.StatusBadGateway)
			}
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, seen
}

func TestBaggageCarriesARequestsOrderAndMarksWhatItCanLose(t *testing.T) {
	inEachScene(t, func(s *scene) {
		t, emit := s.T, s.emit
		forwarder, seen := startForwarder(t)
		start := func(hosts string) *agent { return s.start("ROVE_UNINSTRUMENTED=*", "ROVE_BAGGAGE_HOSTS="+hosts) }
		caller, callee := start("other,*.0.1"), start("27.0.0.1,*.internal")
		call := func(a *agent, flow, target string) {
			a.must(t, step{Do: "begin", Name: flow})
			emit(a, flow, flow, "ordered", "")
			a.must(t, step{Do: "call", Flow: flow, Name: flow + ".call", Text: target})
		}

		call(caller, "P1", forwarder+"/?"+url.Values{"to": {callee.url + "/plain/bank", callee.url + "/plain/depot"}}.Encode())
		callee.must(t, step{Do: "accept", Name: "bank"})
		if baggage := <-seen; !regexp.MustCompile(`^rove=s1\.[\w-]+$`).MatchString(baggage) {
			t.Errorf("the baggage is %q", baggage)
		}
		emit(callee, "bank", "P1", "paid", "missing ordered")
		callee.must(t, step{Do: "end", Flow: "bank"}, step{Do: "accept", Name: "depot"})
		emit(callee, "depot", "one that the bank may have paid", "released", "missing")
		callee.must(t, step{Do: "end", Flow: "depot"})
		caller.must(t, step{Do: "answer", Flow: "P1", Name: "P1.call"})
		emit(caller, "P1", "one that the depot may have released", "delivered", "missing")

		call(caller, "direct", callee.url+"/plain/direct") // a named host that has the middleware leaves no doubt
		callee.must(t, step{Do: "accept", Name: "direct"})
		emit(callee, "direct", "direct", "paid", "ordered")
		callee.must(t, step{Do: "end", Flow: "direct"})
		caller.must(t, step{Do: "answer", Flow: "direct", Name: "direct.call"}, step{Do: "drain", Flow: "direct", Name: "direct.call"})
		emit(caller, "direct", "direct", "released", "ordered paid")

		call(callee, "unnamed", forwarder)
		callee.must(t, step{Do: "answer", Flow: "unnamed", Name: "unnamed.call"})
		emit(callee, "unnamed", "unnamed", "released", "ordered")
		if baggage := <-seen; baggage != "" {
			t.Errorf("a host that is not named got the baggage %q", baggage)
		}
	})
}
