package host

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// hostWithPieces has committed a key with some pieces, which it returns.
func hostWithPieces() (*Host, *resident, []peerproto.Piece) {
	h := hostOfOneShard("entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: t.text < x.text}\n")
	view := *h.env.View
	view.Nodes = []cluster.Node{{ID: 1, Holds: true, Incarnation: 1}}
	h.env.View = &view
	var events []event.Event
	for i := range uint64(20) {
		events = append(events, event.Event{
			Entity: "f", Key: "k", Type: "x", ID: event.ID{Source: "s", Seq: i + 1},
			Attrs: fmt.Appendf(nil, `{"text":"%d%s"}`, i, strings.Repeat("x", 20_000)),
		})
	}
	h.Submit(request.Batch{Events: events, Sink: new(results)})
	h.admit()
	s := h.residents.busy[0].resident
	s.version, s.rules = 1, 1 // a birth has no pieces
	h.Start()
	pieces := s.commit.Pieces
	h.done(&peerproto.Done{Ticket: s.commit.Ticket, Version: s.commit.Version})
	return h, s, pieces
}

func submitTrigger(h *Host) {
	trigger := event.Event{Entity: "f", Key: "k", Type: "t", ID: event.ID{Source: "s", Seq: 21}, Attrs: []byte(`{"text":"z"}`)}
	h.Submit(request.Batch{Events: []event.Event{trigger}, Sink: new(results)})
	h.Start()
}

func TestNoLoadedMonitorOutlivesItsPieceCache(t *testing.T) {
	h, s, _ := hostWithPieces()
	submitTrigger(h)
	if h.done(&peerproto.Done{Ticket: s.commit.Ticket, Version: s.commit.Version}); s.loaded == nil || !s.idle() {
		t.Fatal("the monitor has not stayed")
	}
	h.env.Now += hugeFor
	if h.Tick(); len(h.pieceCaches) > 0 || s.loaded != nil {
		t.Errorf("%d pieceCaches are left, or the monitor that holds one", len(h.pieceCaches))
	}
}

func TestPieceCachesAreBounded(t *testing.T) {
	h, piece := hostOfOneShard(""), make([]byte, pieceCacheBytes/64)
	for _, c := range []struct {
		key    string
		pieces int
	}{{"largest", 65}, {"awaited", 20}, {"oldest", 20}, {"second", 30}, {"older", 20}, {"newest", 20}} {
		h.env.Now++
		s := h.pieceCaches.open(c.key, h.env.Now)
		for number := range c.pieces {
			s.Put(number, piece)
		}
		s.awaited = c.key == "awaited"
	}
	h.Tick()
	if got, want := slices.Sorted(maps.Keys(h.pieceCaches)), []string{"awaited", "largest", "newest", "older", "second"}; !slices.Equal(got, want) {
		t.Errorf("kept %q, want %q", got, want)
	}
}

func TestAFetchFromThisNodeLetsALateIterationEnd(t *testing.T) {
	h, s, pieces := hostWithPieces()
	h.pieceCaches = nil
	submitTrigger(h)
	if s.phase != fetching || len(s.wanted) < 2 {
		t.Fatalf("phase %d, and %d pieces are wanted", s.phase, len(s.wanted))
	}
	b := &heldBackground{}
	h.UseBackground(b)
	asks := func() bool { return h.env.Out.TakeOwn(func([]byte) {}) }
	asks()
	first := pieces[s.wanted[0].Number]
	if h.fetched(&peerproto.Pieces{Key: s.key(), Pieces: []peerproto.Piece{first}}); asks() || len(b.jobs) != 1 {
		t.Fatal("the host asked again in the same iteration")
	}
	if b.jobs[0](); !asks() {
		t.Error("the fetch did not go on")
	}
}
