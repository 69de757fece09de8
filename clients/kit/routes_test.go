package kit

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/streamtest"
)

func TestAnAnswerThatPassedNoMiddlewareIsDoubtedUnlessItsRouteHasNone(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, command []string) {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			text, stamped := strings.CutSuffix(r.URL.RawQuery, "-stamped")
			if stamped {
				w.Header().Set("Rove-Stream", "whole")
			}
			status, _ := strconv.Atoi(text)
			w.WriteHeader(status)
		}))
		defer server.Close()
		node := streamtest.Start(t, 1)
		a := startAgent(t, command, "ROVE_URL="+node.URL)
		for i, call := range [][2]string{
			{"/new?502", "missing"},
			{"/own/1/pay?503-stamped", ""},
			{"/own/2/pay?200", "missing"},
			{"/own/P3/pay?404", "missing"},
			{"/own/4/pay?504", "missing"},
			{"/own/1/label?404", ""},
			{"/own/2/label?503", ""},
		} {
			name := strconv.Itoa(i)
			a.must(t, step{Do: "begin", Name: name}, step{Do: "call", Flow: name, Name: "call" + name, Text: server.URL + call[0]},
				step{Do: "answer", Flow: name, Name: "call" + name}, step{Do: "emit", Flow: name, Key: name, Type: "released"}, step{Do: "settle"})
			if past := strings.Join(node.Past(name, "released"), " "); past != call[1] {
				t.Errorf("after %s, the release follows %q, and not %q", call[0], past, call[1])
			}
		}
	})
}
