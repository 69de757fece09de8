package kit

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"testing"

	"rove.example/rove/internal/model/causal"
)

// cached sends a GET with some fields to a handler that does the steps. It returns the URL of a server that gives that response to anyone.
func (s *scene) cached(a *agent, name string, fields http.Header, steps ...step) string {
	var header http.Header
	var body []byte
	done := make(chan error, 1)
	go func() {
		request, _ := http.NewRequestWithContext(s.Context(), http.MethodGet, a.url+"/plain/"+name, nil) // the URL is an agent's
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
	if token := header.Get("Rove-Context"); causal.IsPlain(token) {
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
			"browser":    func(string) http.Header { return http.Header{"Sec-Fetch-Site": {"none"}} },
			"propagator": func(token string) http.Header { return http.Header{"Rove-Context": {token}} },
			"library":    func(token string) http.Header { return http.Header{"Rove-Context": {token}, "Rove-Stream": {"keeps"}} },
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
