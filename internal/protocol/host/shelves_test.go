package host

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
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
