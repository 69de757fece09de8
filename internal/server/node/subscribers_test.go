package node

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/memory"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/query"
	"rove.example/rove/internal/storage/store"
)

func nodeForSubscribers(t *testing.T) *node {
	disk, err := store.Open(t.TempDir(), store.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = disk.Close() })
	return &node{store: disk, cfg: Config{Memory: memory.Holding}}
}

func TestSubscribersThatReadNothingPauseWithinTheBudget(t *testing.T) {
	t.Parallel()
	n, items, held := nodeForSubscribers(t), make([]byte, 16<<10), 0
	for range 128 + 64 { // each comes when the earlier ones have taken all that they could
		s := &subscription{node: n, feed: &query.Feed{}}
		n.subscribers.count.Add(1)
		for !s.unread.paused {
			s.Offer(0, query.Place{}, items)
		}
		held += s.unread.size()
	}
	if counted := int(n.subscribers.bytes.Load()); held > n.cfg.Memory.Readers()*3/2 || counted != held {
		t.Errorf("they hold %d bytes, and %d are counted, of a budget of %d", held, counted, n.cfg.Memory.Readers())
	}
}

func TestACursorWithinAPageStandsAfterTheItemsThatWereReturned(t *testing.T) {
	t.Parallel()
	r := rand.New(rand.NewPCG(1, 2))
	s := &subscription{node: nodeForSubscribers(t), feed: &query.Feed{}}
	s.cursor.Places = make([]query.Place, 1)
	var indexes []uint64
	var index uint64
	for range 20 {
		var items []byte
		for range r.IntN(500) {
			index += 1 + r.Uint64N(3)
			indexes, items = append(indexes, index), peerproto.AppendItem(items, index, fmt.Sprint(index), make([]byte, r.IntN(80)))
		}
		index += r.Uint64N(3)
		s.Offer(0, query.Place{History: 1, After: index}, items)
	}
	for s.taken = s.unread; s.returned < len(s.taken.pages); {
		items := s.nextItems(batchBytes)
		for in := codec.NewReader(items); in.Len() > 0; indexes = indexes[1:] {
			if got, _, _ := peerproto.ReadItem(&in); got != indexes[0] || got > s.cursor.Places[0].After {
				t.Fatalf("item %d came in place of %d, before the place %v", got, indexes[0], s.cursor.Places[0])
			}
		}
		if len(items) > batchBytes+100 || len(indexes) > 0 && s.cursor.Places[0].After >= indexes[0] {
			t.Fatalf("after %d bytes the place is %v, and %d items are left", len(items), s.cursor.Places[0], len(indexes))
		}
	}
	if want := (query.Place{History: 1, After: index}); len(indexes) > 0 || s.cursor.Places[0] != want {
		t.Errorf("%d items are left at %v, not %v", len(indexes), s.cursor.Places[0], want)
	}
}
