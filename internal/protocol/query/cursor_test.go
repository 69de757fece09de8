package query

import (
	"encoding/base64"
	"reflect"
	"slices"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

func TestACursorKeepsItsBallotsInFewBits(t *testing.T) {
	view := &cluster.View{Cluster: 7, Shards: make([]cluster.Shard, 1001)}
	for ballots, perShard := range map[int]float64{1: 1.4, 2: 1.6, 13: 2.1, 100: 2.9, 1001: 5.8} {
		c := startCursor(view, 0)
		for i := range c.Places {
			n := uint64(i * 17 % ballots)
			c.Places[i] = Place{After: 5000 + uint64(i%50), Provenance: peerproto.Provenance{Ballot: replication.Ballot{Epoch: n / 2 * 9, Round: n % 2 * 33}}}
		}
		text := c.String()
		if got, _, err := parseCursor(text, view); err != nil || !slices.Equal(got.Places, c.Places) {
			t.Errorf("a cursor with %d ballots comes back changed (%v)", ballots, err)
		}
		if got := float64(len(text)) / float64(len(c.Places)); got > perShard {
			t.Errorf("a cursor with %d ballots takes %.2f characters for each shard", ballots, got)
		}
	}
}

func TestACursorKeepsItsReigns(t *testing.T) {
	view := &cluster.View{Cluster: 7, Shards: make([]cluster.Shard, 60)}
	c := startCursor(view, 0)
	for i := range uint64(len(c.Places)) {
		c.Places[i].Provenance.Ballot = replication.Ballot{Epoch: 1<<32 + i%5, Round: 32}
		if i%3 > 0 {
			c.Places[i].Provenance.Reign = replication.Ballot{Epoch: i % 3 << 31, Round: 16}
		}
	}
	if got, _, err := parseCursor(c.String(), view); err != nil || !slices.Equal(got.Places, c.Places) {
		t.Errorf("the places are %+v (%v)", got.Places, err)
	}
}

// A cluster that goes on from older disks can use a ballot again.
func TestAPlaceInALostHistoryLosesItsBallot(t *testing.T) {
	view := &cluster.View{Cluster: 7, Shards: make([]cluster.Shard, 1)}
	view.Histories = []cluster.History{{ID: 1}}
	c := Cursor{Cluster: 7, Histories: []cluster.History{{ID: 2}}, Places: []Place{{1, 40, peerproto.Provenance{Ballot: replication.Ballot{Epoch: 3, Round: 16}}}}}
	if got, _, err := parseCursor(c.String(), view); err != nil || got.Places[0] != (Place{After: 40}) {
		t.Errorf("the places are %+v (%v)", got.Places, err)
	}
}

func TestACursorKeepsItsSpotsInFewBytes(t *testing.T) {
	view := &cluster.View{Cluster: 7, Shards: make([]cluster.Shard, 1000)}
	c := startCursor(view, 0)
	plain := len(c.String())
	for i := range c.Places {
		spot := peerproto.Spot{Index: 1e6 + uint64(i), Reign: replication.Ballot{Epoch: uint64(i % 9), Round: 16}}
		if i%2 == 0 {
			c.Places[i].Provenance.Ends = peerproto.Spots("").With(spot)
			continue
		}
		c.Places[i] = Place{After: spot.Index, Provenance: peerproto.Provenance{Reign: spot.Reign}}
		c.leave(i, 1<<31+1)
		c.Places[i] = Place{}
	}
	text := c.String()
	if got, _, err := parseCursor(text, view); err != nil || !reflect.DeepEqual(got, c) {
		t.Errorf("the cursor comes back changed (%v)", err)
	}
	if each := float64(len(text)-plain) / 1000; each > 7 {
		t.Errorf("a spot takes %.1f characters", each)
	}
}

// A restore can take a finalized cluster back to a release that knows no later format.
func TestASignedCursorIsOfFormatFour(t *testing.T) {
	key := []byte("key")
	view := &cluster.View{Cluster: 7, Shards: make([]cluster.Shard, 3)}
	view.Histories = []cluster.History{{ID: 1}}
	for bits := range uint64(8) {
		c := startCursor(view, 0)
		for i := range c.Places {
			c.Places[i] = Place{History: bits >> i & 1, After: 9}
		}
		c.key = key
		if b, _ := base64.RawURLEncoding.DecodeString(c.String()); b[0] != cursorFormat4 {
			t.Fatalf("the format is %d", b[0])
		}
		for _, known := range [][]byte{key, []byte("another")} {
			got, _, err := parseCursor(c.String(), view, known)
			if err != nil || !slices.Equal(got.Places, c.Places) || (got.key != nil) != slices.Equal(known, key) {
				t.Errorf("with the key %q, %+v comes back as %+v (%v)", known, c, got, err)
			}
		}
	}
}
