package kit

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestAPrivateHostsAnswerThatPassedNoMiddlewareIsDoubtedUnlessItIsListed(t *testing.T) {
	inEachScene(t, func(s *scene) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			text, stamped := strings.CutSuffix(r.URL.RawQuery, "-stamped")
			if stamped {
				w.Header().Set("Rove-Stream", "whole")
			}
			status, _ := strconv.Atoi(text)
			w.WriteHeader(status)
		}))
		defer server.Close()
		a := s.start("ROVE_UNINSTRUMENTED=other,127.0.0.1:1,*.0.1/label," + server.Listener.Addr().String() + "/stat*")
		for i, call := range [][2]string{
			{"/pay?200", "missing"},
			{"/pay?503-stamped", ""},
			{"/pay?502", "missing"},
			{"/label?500", ""},
			{"/label/abc?200", ""},
			{"/labels?200", "missing"},
			{"/status?404", ""},
		} {
			name := strconv.Itoa(i)
			a.must(s.T, step{Do: "begin", Name: name})
			s.get(a, name, server.URL+call[0])
			s.emit(a, name, name, "released", call[1])
			service, named := strings.CutSuffix(strings.Join(s.node.Causes(name), ","), " -> "+server.Listener.Addr().String())
			if named != (call[1] != "") || named && !slices.Contains([]string{"go", "python", "node", "java"}, service) {
				s.Errorf("the call of %s gives the causes %q", call[0], s.node.Causes(name))
			}
		}
	})
}
