package httpapi

import (
	"strings"
	"testing"
)

func TestAConnectorIsAnnouncedOnceAndCanBeRemoved(t *testing.T) {
	h := start(t)
	announce := func(body string, status int) string { return h.call("POST", connectorsPath, body, status) }
	before := len(h.Standing().View.Rules)
	for range 2 {
		if answer := announce(`{"name":"c","log":"one/","unnamed":[{"entity":"parcel","type":"*"}]}`, 200); strings.Contains(answer, "remade_at") {
			t.Errorf("a first log counts as made anew: %s", answer)
		}
	}
	if n := len(h.Standing().View.Rules) - before; n != 1 {
		t.Errorf("that made %d versions of the rules", n)
	}
	h.contains(announce(`{"name":"c","log":"two/"}`, 200), "remade_at")
	h.contains(announce(`{"name":"c","log":"two/","ordered":true}`, 200), "remade_at")
	for _, bad := range []string{``, `{}`, `{"name":"c","ordered":true}`, `{"name":"c","types":[]}`} {
		announce(bad, 400)
	}
	large := `","log":"` + strings.Repeat("x", 200<<10) + `"}`
	announce(`{"name":"c`+large, 200)
	announce(`{"name":"d`+large, 413)
	announce(`{"name":"c"}`, 200)
	h.contains(h.get(connectorsPath, 200), `"connectors":[]`)
}
