package query

import (
	"slices"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

func TestACursorTakesFewCharactersForEachShard(t *testing.T) {
	view := &cluster.View{Cluster: 7, Shards: make([]cluster.Shard, 1001)}
	c := startCursor(view, 0)
	for i := range c.Places {
		c.Places[i].After = 5000 + uint64(i%50)
	}
	text := c.String()
	if got, err := decodeCursor(text, view, nil); err != nil || !slices.Equal(got.Places, c.Places) {
		t.Errorf("the cursor comes back changed (%v)", err)
	}
	if got := float64(len(text)) / float64(len(c.Places)); got > 1.4 {
		t.Errorf("it takes %.2f characters for each shard", got)
	}
}

func TestASignatureChangesNoPlace(t *testing.T) {
	key := []byte("key")
	view := &cluster.View{Cluster: 7, Shards: make([]cluster.Shard, 3)}
	view.Histories = []cluster.History{{ID: 1}}
	for bits := range uint64(8) {
		c := startCursor(view, 0)
		for i := range c.Places {
			c.Places[i] = Place{History: bits >> i & 1, After: 9}
		}
		c.key = key
		for _, known := range [][]byte{key, []byte("another")} {
			got, err := decodeCursor(c.String(), view, [][]byte{known})
			if err != nil || !slices.Equal(got.Places, c.Places) || (got.key != nil) != slices.Equal(known, key) {
				t.Errorf("with the key %q, %+v comes back as %+v (%v)", known, c, got, err)
			}
		}
	}
}

// Release 5a0151f3 gave this cursor. It has ballots, reigns, their ends and places in lost logs.
func TestACursorOfFormatFourKeepsItsPlacesAndItsSignature(t *testing.T) {
	const text = "BIUTby4HAAAAAAAAAAEBCwAAAAAAAACEBwWsAhAAEAEQABABEAIBZCADZSAYIwUAMgAAARABMgEAAhABMgABMgEBMgAKADIAgYCAgAgBEABkAYGAgIAIAAABMgKBgICACAIQAGUDgYCAgAjIASABMgAAZgEBMgIAZwMBMgAAaAEAZgMBAAIEAQECAQDksLq0kpq-8ygAAQ"
	view := &cluster.View{Cluster: 7, Shards: make([]cluster.Shard, 5)}
	view.Histories = []cluster.History{{ID: 11}}
	got, err := decodeCursor(text, view, [][]byte{[]byte("key")})
	if want := []Place{{0, 100}, {1, 101}, {0, 102}, {1, 103}, {0, 104}}; err != nil || !got.isOf(view) || got.key == nil || !slices.Equal(got.Places, want) {
		t.Errorf("it reads as %+v (%v)", got, err)
	}
}
