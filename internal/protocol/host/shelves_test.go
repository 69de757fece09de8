package host

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/engine/piece"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// countingShelf keeps nothing.
type countingShelf struct {
	bytes  int64
	err    error
	closed bool
}

func (s *countingShelf) Append(b []byte) (int64, error) {
	s.bytes += int64(len(b))
	return 0, s.err
}

func (s *countingShelf) Fill([]byte, int64) error { return errors.ErrUnsupported }
func (s *countingShelf) Close()                   { s.closed = true }

func piecesInMemory(h *Host) (bytes int) {
	for _, s := range h.pieceCaches {
		bytes += s.InMemory()
	}
	return bytes
}

func TestAllFetchesTogetherStayWithinANodesMemory(t *testing.T) {
	h, piece := hostOfOneShard(""), make([]byte, pieceMemory/32)
	var shelves []*countingShelf
	h.UseShelves(func() Shelf { shelves = append(shelves, new(countingShelf)); return shelves[len(shelves)-1] })
	const keys, pieces = 20, 10
	for number := range pieces {
		for key := range keys {
			s := h.pieceCaches.open(fmt.Sprint(key), h.env.Now)
			s.Put(number, piece)
			s.awaited = true
		}
		if h.Tick(); piecesInMemory(h) > pieceMemory || len(h.pieceCaches) != keys {
			t.Fatalf("%d keys have %d bytes in memory", len(h.pieceCaches), piecesInMemory(h))
		}
	}
	h.env.Now += hugeFor
	h.Tick()
	shelved := int64(0)
	for _, s := range shelves {
		if shelved += s.bytes; !s.closed {
			t.Error("a shelf outlasts its cache")
		}
	}
	if want := int64(keys*pieces*len(piece) - pieceMemory); shelved != want {
		t.Errorf("%d bytes were shelved, want %d", shelved, want)
	}
}

func TestPiecesStayInMemoryIfTheDiskFails(t *testing.T) {
	h := hostOfOneShard("")
	h.env.Log = slog.New(slog.DiscardHandler)
	h.UseShelves(func() Shelf { return &countingShelf{err: errors.New("full")} })
	h.pieceCaches.open("k", h.env.Now).Put(0, make([]byte, pieceMemory+1))
	if h.Tick(); piecesInMemory(h) != pieceMemory+1 {
		t.Errorf("%d bytes are in memory", piecesInMemory(h))
	}
}

func TestALongSearchKeepsItsShelf(t *testing.T) {
	h, s, _ := hostWithPieces()
	shelf := new(countingShelf)
	h.pieceCaches[s.key()].shelf = shelf
	submitTrigger(h)
	s.phase = searching
	h.env.Now += hugeFor
	if h.tidyPieceCaches(); shelf.closed {
		t.Error("the shelf was closed under a search")
	}
}

func TestAShelfLastsNoLongerThanItsKeysRetention(t *testing.T) {
	h := hostOfOneShard("")
	h.env.View.Timeouts = cluster.Timeouts{Retain: time.Hour, RetainIdle: time.Hour}
	h.env.View.Retentions = []cluster.Retention{{Entity: "brief", Retain: time.Second}}
	shelves := map[string]*countingShelf{"brief": {}, "usual": {}}
	for entity, shelf := range shelves {
		h.pieceCaches.open(string(cluster.AppendKey(nil, entity, "k")), h.env.Now).shelf = shelf
	}
	h.env.Now += time.Second
	if h.tidyPieceCaches(); !shelves["brief"].closed || shelves["usual"].closed {
		t.Errorf("the brief key's is %+v, and the other's %+v", shelves["brief"], shelves["usual"])
	}
}

// memoryShelf gives back what it has taken.
type memoryShelf []byte

func (s *memoryShelf) Append(b []byte) (int64, error) {
	*s = append(*s, b...)
	return int64(len(*s) - len(b)), nil
}

func (s *memoryShelf) Fill(b []byte, offset int64) error {
	copy(b, (*s)[offset:])
	return nil
}

func TestASlowFoldKeepsToTheRoomOfItsHost(t *testing.T) {
	const values, triggers, room = 150, 8, 1 << 20
	h, b := hostOfOneShard("entity: f\nrules:\n- {name: r, when: t as t, require: x as x, where: t.text.startsWith(x.text)}\n"), new(heldBackground)
	seq := uint64(0)
	submit := func(typ string, count, size int) {
		var events []event.Event
		for range count {
			seq++
			attrs := fmt.Appendf(nil, `{"text":"%d-%s"}`, seq, strings.Repeat("x", size))
			events = append(events, event.Event{Entity: "f", Key: "k", Type: typ, ID: event.ID{Source: "s", Seq: seq}, Attrs: attrs})
		}
		h.Submit(request.Batch{Events: events, Sink: new(results)})
		h.admit()
	}
	submit("x", values, 60_000)
	s := h.residents.busy[0].resident
	s.version, s.rules = 1, 1 // a birth has no pieces
	for h.Start(); !s.idle(); h.Start() {
		h.done(&peerproto.Done{Ticket: s.commit.Ticket, Version: s.commit.Version})
	}
	cache := h.pieceCaches[s.key()]
	if err := cache.Shelve(new(memoryShelf), cache.Bytes()); err != nil {
		t.Fatal(err)
	}
	h.UseBackground(b)
	h.slow.room = piece.NewRoom(room)
	submit("t", triggers, 1)
	h.Start()
	b.jobs[0]()
	if held := piecesInMemory(h); s.folded != triggers || held > room+3<<20 {
		t.Errorf("%d triggers were folded, and left %d of %d bytes in memory", s.folded, held, cache.Bytes())
	}
}

// The search has a copy of the cache, so shelving would free nothing, and the copy would not know of it.
func TestThePiecesOfARunningSearchAreNotShelved(t *testing.T) {
	h, s, _ := hostWithPieces()
	h.UseShelves(func() Shelf { return new(countingShelf) })
	submitTrigger(h)
	s.phase = searching
	searched, other := h.pieceCaches[s.key()], h.pieceCaches.open("other", h.env.Now)
	searched.Put(100, make([]byte, pieceMemory))
	other.Put(0, make([]byte, 1000))
	if h.shelvePieces(); searched.InMemory() != searched.Bytes() || other.InMemory() > 0 {
		t.Errorf("the search has %d bytes in memory, and another key %d", searched.InMemory(), other.InMemory())
	}
}
