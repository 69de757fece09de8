package kit

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/causal"
)

// ask sends a request with some fields to a handler that does the steps, and returns the response.
func (s *scene) ask(a *agent, method, name string, fields http.Header, steps ...step) (http.Header, []byte) {
	var header http.Header
	var body []byte
	done := make(chan error, 1)
	go func() {
		request, _ := http.NewRequestWithContext(s.Context(), method, a.url+"/plain/"+name, nil) // the URL is an agent's
		request.Header = fields
		response, err := control.Do(request)
		if err == nil {
			defer response.Body.Close()
			header = response.Header
			body, err = io.ReadAll(response.Body)
		}
		done <- err
	}()
	a.must(s.T, step{Do: "accept", Name: name})
	for _, next := range append(steps, step{Do: "end", Bytes: 4}) {
		next.Flow = name
		a.must(s.T, next)
	}
	if err := <-done; err != nil {
		s.Fatal(err)
	}
	return header, body
}

// isPersonal reports whether a cache must keep a response from callers with other fields.
func isPersonal(response http.Header) bool {
	return slices.Contains(response.Values("Vary"), "Rove-Context, Rove-Stream")
}

// noToken is what a response that a cache may share has in place of none.
const noToken = "r1.AI3vAtI,r1.AI3vAtI"

// cached returns the URL of a server that gives the response to a GET to anyone.
func (s *scene) cached(a *agent, name string, fields http.Header, steps ...step) string {
	header, body := s.ask(a, http.MethodGet, name, fields, steps...)
	if isPersonal(header) {
		s.Errorf("a cache could not share the response of %s", name)
	}
	if token := header.Get("Rove-Context"); causal.IsPlain(token) && token != noToken {
		s.Errorf("a cache would show anyone the plain token of %s", name)
	}
	cache := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		maps.Copy(w.Header(), header)
		_, _ = w.Write(body) // its caller notices a loss
	}))
	s.Cleanup(cache.Close)
	return cache.URL
}

func TestACachedResponseCarriesJustWhatItsHandlerHeard(t *testing.T) {
	inEachScene(t, func(s *scene) {
		shop, service, depot := s.start(), s.start(), s.start()
		for asker, fieldsOf := range map[string]func(token string) http.Header{
			"browser": func(string) http.Header { return http.Header{"Sec-Fetch-Site": {"none"}} },
			"library": func(token string) http.Header { return http.Header{"Rove-Context": {token}, "Rove-Stream": {"keeps"}} },
			"lossy": func(token string) http.Header {
				return http.Header{"Rove-Context": {token + "," + causal.Token{Lossy: true}.String()}, "Rove-Stream": {"keeps"}}
			},
		} {
			for handler, want := range map[string]string{"idle": "", "reads": "paid", "streams": "paid"} {
				key := asker + "-" + handler
				token := s.paid(shop, key)
				read := step{Do: "absorb", Text: token}
				steps := map[string][]step{"reads": {read}, "streams": {{Do: "write", Bytes: 4}, {Do: "flush"}, read}}[handler]
				depot.must(s.T, step{Do: "begin", Name: key})
				s.get(depot, key, s.cached(service, key, fieldsOf(token), steps...))
				s.emit(depot, key, key, "released", want)
			}
		}
	})
}

// Such a caller is written by hand, or has only a propagator.
func TestACallerWithNoLibraryGetsItsTokenBackAndNoCacheSharesThat(t *testing.T) {
	inEachScene(t, func(s *scene) {
		shop, service := s.start(), s.start()
		for _, method := range []string{http.MethodGet, http.MethodPost} {
			header, _ := s.ask(service, method, method, http.Header{"Rove-Context": {s.paid(shop, method)}})
			token := header.Get("Rove-Context")
			if !causal.IsPlain(token) || isPersonal(header) != (method == http.MethodGet) {
				s.Errorf("the response to %s has %v", method, header)
			}
			shop.must(s.T, step{Do: "import", Name: method, Text: token})
			s.emit(shop, method, method, "released", "paid")
		}
	})
}

// A cache has answered such a caller with another's response, and it goes on with that token, alone or beside its own.
func TestACallerWithNoLibraryIsUnsureUnlessItJoinsACachedToken(t *testing.T) {
	inEachScene(t, func(s *scene) {
		shop, service := s.start(), s.start()
		for handler, steps := range map[string][]step{"idle": nil, "busy": {{Do: "emit", Key: "other", Type: "paid"}}} {
			cached, _ := s.ask(service, http.MethodGet, handler, http.Header{}, steps...)
			for way, want := range map[string]string{"alone": "missing", "joined": "paid"} {
				for _, key := range []string{handler + way + "-message", handler + way + "-request"} {
					token := cached.Get("Rove-Context")
					if own := s.paid(shop, key); way == "joined" {
						token = own + "," + token
					}
					if strings.HasSuffix(key, "message") {
						service.must(s.T, step{Do: "import", Name: key, Text: token})
					} else {
						s.ask(service, http.MethodPost, key, http.Header{"Rove-Context": {token}})
					}
					s.emit(service, key, key, "released", want)
				}
			}
		}
	})
}

func TestAServiceThatLacksTheClustersSecretSealsNothingForAnInsider(t *testing.T) {
	inEachScene(t, func(s *scene) {
		s.node.SetDown(true)
		defer s.node.SetDown(false)
		service := startAgent(s.T, s.command, "ROVE_URL="+s.node.URL, "ROVE_TOKEN=bearer")
		for name, fields := range map[string]http.Header{"insider": {"Rove-Stream": {"keeps"}}, "browser": {}} {
			header, _ := s.ask(service, http.MethodGet, name, fields, step{Do: "emit", Key: name, Type: "paid"})
			if want := name == "insider"; causal.IsPlain(header.Get("Rove-Context")) != want || isPersonal(header) != want {
				s.Errorf("the %s gets %v", name, header)
			}
		}
	})
}
