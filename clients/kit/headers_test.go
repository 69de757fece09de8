package kit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strings"
	"testing"
)

// Tomcat allows 8 KiB for a request's line and all its fields.
func TestATokenLeavesRoomForTheRestOfARequestsHead(t *testing.T) {
	inEachScene(t, func(s *scene) {
		server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if head, err := httputil.DumpRequest(r, false); err != nil || len(head) > 8<<10 || r.Header.Get("Rove-Context") == "" {
				s.Errorf("the head has %d bytes, of which the token has %d: %v", len(head), len(r.Header.Get("Rove-Context")), err)
			}
		}))
		defer server.Close()
		a, long := s.start("ROVE_UNINSTRUMENTED=*"), strings.Repeat("x", 4000)
		a.must(s.T, step{Do: "begin", Name: "job"})
		for i := range 20 {
			a.must(s.T, step{Do: "emit", Flow: "job", Key: fmt.Sprintf("%0160d", i), Type: "paid"})
		}
		a.must(s.T,
			step{Do: "call", Flow: "job", Name: "call", Text: server.URL + "/?" + long},
			step{Do: "answer", Flow: "job", Name: "call"})
	})
}
