package httpapi

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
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
	announce(`{"name":"d`+strings.Replace(large, "x", "y", 1), 413)
	announce(`{"name":"c"}`, 200)
	h.contains(h.get(connectorsPath, 200), `"connectors":[]`)
}

func TestATopicHasOneSourceWhoseTypesStay(t *testing.T) {
	h := start(t)
	const paid, placed = `{"entity":"parcel","type":"paid"}`, `{"entity":"parcel","type":"placed"}`
	h.call("POST", connectorsPath, `{"name":"c","log":"one/","unnamed":[`+paid+`,`+placed+`]}`, 200)
	h.contains(h.call("POST", connectorsPath, `{"name":"d","log":"one/"}`, 400), "a topic has one source")
	h.contains(h.call("POST", connectorsPath, `{"name":"c","log":"one/","unnamed":[`+placed+`]}`, 200), paid)
	h.contains(h.call("POST", connectorsPath, `{"name":"c","log":"one/","again":true}`, 200), paid)
}

func (f *fake) StoreCursors(_ context.Context, cursors []cluster.Cursor) (*cluster.View, error) {
	f.change(func(s *Standing) { s.View.StoreCursors(cursors) })
	return f.Standing().View, nil
}

func TestOnlyItsLatestReaderMovesACursor(t *testing.T) {
	h := start(t)
	h.call("POST", connectorsPath, `{"name":"c","log":"orders.0123abcd/"}`, 200)
	for i, c := range []struct{ reader, after, version, want int }{
		{1, 0, 1, 0}, {1, 0, 2, 1}, {1, 0, 1, 1}, {2, 1, 2, 1}, {2, 2, 3, 4}, {1, 2, 4, 4}, {2, 7, 8, 4},
	} {
		body := fmt.Sprintf(`{"topic":"orders","store":[{"connector":"c","partition":0,"reader":%d,"after":%d,"version":%d,"text":"%d"}]}`, c.reader, c.after, c.version, i)
		h.contains(h.call("POST", connectorCursorsPath, body, 200), fmt.Sprintf(`"text":"%d"`, c.want))
	}
	h.call("POST", connectorCursorsPath, `{}`, 400)
	h.call("POST", connectorsPath, `{"name":"c"}`, 200)
	h.call("POST", connectorsPath, `{"name":"other","log":"returns.0123abcd/"}`, 200)
	h.call("POST", connectorsPath, `{"name":"next","log":"orders.0123abcd/"}`, 200)
	if left := h.Standing().View.Cursors; len(left) != 1 || left[0].Connector != "next" || left[0].Text != "4" {
		t.Errorf("the topic's next connector finds %v", left)
	}
}

func TestARemovalWithLittleRoomLeavesASignOfItsCursors(t *testing.T) {
	v := cluster.View{}
	v.Announce(rulebook.Connector{Name: "c", Log: "orders.0123abcd/"})
	v.StoreCursors([]cluster.Cursor{{Connector: "c", Version: 1, Text: strings.Repeat("x", cluster.MaxCursorBytes/2)}})
	v.Announce(rulebook.Connector{Name: "c"})
	v.Announce(rulebook.Connector{Name: "next", Log: "orders.0123abcd/"})
	if left := v.Cursors; len(left) != 1 || left[0].Connector != "next" || left[0].Text != cluster.Forgotten {
		t.Errorf("the topic's next connector finds %.100v", left)
	}
}

// A connector of release 5a0151f3 takes the consumer group's offsets only if it is told so.
func TestATopicWhoseConnectorIsOlderThanTheCursorsIsInherited(t *testing.T) {
	h := start(t)
	h.call("POST", connectorsPath, `{"name":"old","log":"orders.0123abcd/"}`, 200)
	h.call("POST", connectorsPath, `{"name":"old","log":"orders.0123abcd/","tracked":true}`, 200)
	h.call("POST", connectorsPath, `{"name":"new","log":"returns.0123abcd/","tracked":true}`, 200)
	h.contains(h.call("POST", connectorCursorsPath, `{"topic":"orders"}`, 200), `"inherited":true`)
	if answer := h.call("POST", connectorCursorsPath, `{"topic":"returns"}`, 200); strings.Contains(answer, "inherited") {
		t.Errorf("a topic with cursors from its start gives %s", answer)
	}
}
