package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestANodeWithNoTokenAnswersOnlyToItsOwnNames(t *testing.T) {
	s := New(newFake(), Options{Listen: "node.example:7701"})
	defer s.Close()
	for host, own := range map[string]bool{
		"127.0.0.1:7701": true, "[::1]:7701": true, "LOCALHOST.:80": true, "rove.localhost": true, "upstream": true, "Node.example:7701": true, "": true,
		"site.example:7701": false, "site.example.": false, "localhost.site.example": false, "127.0.0.1.site.example:7701": false,
	} {
		paths := []string{"/v1/openapi.yaml"}
		if !own {
			paths = append(paths, "/", "/debug/pprof/", "/metrics", rulesPath, monitorsPath+"parcel/P1/events")
		}
		for _, path := range paths {
			r, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil), httptest.NewRecorder()
			r.Host = host
			if s.ServeHTTP(w, r); (w.Code == http.StatusForbidden) == own {
				t.Errorf("%s%s got %d", host, path, w.Code)
			}
		}
		post := httptest.NewRequestWithContext(t.Context(), http.MethodPost, eventsPath, strings.NewReader("{}"))
		if post.Host = host; host != "" && (&expressLane{server: s}).suits(post) != own {
			t.Errorf("the express lane is wrong about %s", host)
		}
	}
}

func TestANodeWithNoTokenRefusesAnothersNameThatHasNoDot(t *testing.T) {
	for listen, host := range map[string]string{"node.example:7701": "neighbour:7701", "127.0.0.1:80": "neighbour"} {
		s := New(newFake(), Options{Listen: listen})
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/openapi.yaml", nil), httptest.NewRecorder()
		r.Host = host
		if s.ServeHTTP(w, r); w.Code != http.StatusForbidden {
			t.Errorf("it answers %d to %s", w.Code, host)
		}
		s.Close()
	}
}
