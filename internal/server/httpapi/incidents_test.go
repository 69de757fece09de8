package httpapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
)

func (h *harness) setFormat(format uint64) {
	standing := *h.Standing()
	view := *standing.View
	view.Format, standing.View = format, &view
	h.standing.Store(&standing)
}

func TestResolveNamesTheCauseOfEachRefusal(t *testing.T) {
	h, id := start(t), `"`+strings.Repeat("a1", 16)+`"`
	good := `{"ids":[` + id + `],"as":"accepted","note":"é"}`
	h.setFormat(cluster.SixthFormat - 1)
	h.contains(h.call(http.MethodPost, resolvePath, good, 412), "upgrade finalize")
	h.setFormat(cluster.SixthFormat)
	h.contains(h.call(http.MethodPost, resolvePath, good, 200), `{"resolved":1}`)
	for body, cause := range map[string]string{
		``:                                 "the body must be like",
		`{"id":` + id + `}`:                `unknown field \"id\"`,
		`{"ids":[],"as":"fixed"}`:          "from 1 to 100000 ids",
		`{"ids":["a1"],"as":"fixed"}`:      "32 hex digits",
		`{"ids":[` + id + `]}`:             "use one of fixed",
		`{"ids":[` + id + `],"as":"late"}`: "use one of fixed",
		`{"ids":[` + id + `],"key":"k"}`:   "go together",
		strings.Replace(good, "é", strings.Repeat("é", verdict.MaxNoteBytes/2+1), 1): "the note has 502 bytes",
	} {
		h.contains(h.call(http.MethodPost, resolvePath, body, 400), cause)
	}
	h.contains(h.call(http.MethodPost, resolvePath, strings.ReplaceAll(good, "a1", "00"), 404), "nothing was resolved")
	h.contains(h.get(searchPath+"?open=true&outcome=satisfied", 400), "no verdict is two of")
	h.contains(h.get(verdictsPath+"?open=yes", 400), "open must be true or false")
}

func TestAnOvertakenResolveGoesOnOnlyWhileItsCallerWaits(t *testing.T) {
	id := `"` + strings.Repeat("a1", 16) + `"`
	body := `{"ids":[` + id + `,` + id + `],"as":"fixed"}`
	h := start(t)
	h.setFormat(cluster.SixthFormat)
	h.locked(func() { h.overtaken = 3 })
	h.contains(h.call(http.MethodPost, resolvePath, body, 200), `{"resolved":2}`)
	h.locked(func() { h.overtaken = 100 })
	h.contains(h.call(http.MethodPost, resolvePath, body, 503), errContended.Error())

	for goneAt, want := range map[string]string{"locate": "locate", "write": "locate write"} {
		log, steps := newWarnings(), []string{}
		c := startExpressWith(t, Options{Log: slog.New(log)}, (*httptest.Server).Start, time.Minute)
		c.setFormat(cluster.SixthFormat)
		c.locked(func() {
			c.overtaken, c.resolveStep = 1, func(name string) {
				if steps = append(steps, name); name == goneAt {
					_ = c.conn.Close()
				}
			}
		})
		c.write(rawCall("POST", resolvePath, body))
		c.eventually("the call is given up", func() bool { return log.has("a change was not made, since its caller had gone") })
		c.locked(func() {
			if got := strings.Join(steps, " "); got != want {
				t.Errorf("with a caller that goes at %s, the steps are: %s", goneAt, got)
			}
		})
	}
}

func TestNothingIsResolvedBeforeTheUpgradeIsOver(t *testing.T) {
	h := start(t)
	for format, want := range map[uint64]int{cluster.SixthFormat - 1: 0, cluster.SixthFormat: 1} {
		h.setFormat(format)
		if found := decode[schema.Found](h, h.get(searchPath+"?resolved=true", 200)); len(found.Verdicts) != want {
			t.Errorf("format %d has %d", format, len(found.Verdicts))
		}
	}
}

func TestATokenFollowsTheFrontier(t *testing.T) {
	h := start(t)
	h.setFormat(cluster.SixthFormat)
	const key = "a/b&c=%"
	answer := decode[schema.Token](h, h.get(tokenPath+"?entity=parcel&key="+url.QueryEscape(key), 200))
	token, err := causal.Parse(answer.Token)
	if h.must(err); len(token.Clock("parcel", key).Latest) != 2 || answer.After["a"] != 2 || answer.After["b"] != 1 {
		t.Errorf("the answer is %+v", answer)
	}
	h.get(tokenPath+"?key=k", 400)
	for cause, status := range map[request.NoToken]int{
		request.UnknownKey: 404, request.ExpiredKey: 404, request.PendingKey: 412, request.GivenUp: 412, request.Unheard: 503,
	} {
		h.contains(h.get(tokenPath+"?entity=none&key="+url.QueryEscape(string(cause)), status), string(cause))
	}
}
