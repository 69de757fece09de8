package query

import (
	"cmp"
	"math/bits"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replication"
)

func compareProvenances(a, b peerproto.Provenance) int {
	return cmp.Or(a.Ballot.Compare(b.Ballot), a.Reign.Compare(b.Reign))
}

// appendProvenances writes a cursor's provenances. Shards share few, so it lists their ballots, then the reigns
// of those that have one, and gives each place just the bits to pick one.
func appendProvenances(b []byte, places []Place) []byte {
	provenances := make([]peerproto.Provenance, 0, 16)
	for _, p := range places {
		if at, found := slices.BinarySearchFunc(provenances, p.Provenance, compareProvenances); !found {
			provenances = slices.Insert(provenances, at, peerproto.Provenance{Ballot: p.Provenance.Ballot, Reign: p.Provenance.Reign})
		}
	}
	b = codec.Uint(b, len(provenances))
	var epoch uint64
	var named []int
	for i, r := range provenances {
		b, epoch = codec.Uint(codec.Uint(b, r.Ballot.Epoch-epoch), r.Ballot.Round), r.Ballot.Epoch
		if r.Reign != (replication.Ballot{}) {
			named = append(named, i)
		}
	}
	b = codec.AppendList(b, named, func(b []byte, i int) []byte {
		return codec.Uint(codec.Uint(codec.Uint(b, i), provenances[i].Ballot.Epoch-provenances[i].Reign.Epoch), provenances[i].Reign.Round)
	})
	width := bits.Len(uint(len(provenances) - 1))
	picks := make([]byte, (len(places)*width+7)/8)
	for i, p := range places {
		pick, _ := slices.BinarySearchFunc(provenances, p.Provenance, compareProvenances)
		for bit := range width {
			at := i*width + bit
			picks[at/8] |= byte(pick>>bit&1) << (at % 8)
		}
	}
	return append(b, picks...)
}

// readProvenances undoes appendProvenances. A cursor of format 3 has no reigns.
func readProvenances(r *codec.Reader, places []Place, hasReigns bool) {
	var epoch uint64
	provenances := codec.ReadList(r, func(r *codec.Reader) peerproto.Provenance {
		epoch += r.Uint()
		return peerproto.Provenance{Ballot: replication.Ballot{Epoch: epoch, Round: r.Uint()}}
	})
	if hasReigns && len(provenances) > 0 {
		for range r.Below(len(provenances) + 1) {
			named := &provenances[r.Below(len(provenances))]
			named.Reign = replication.Ballot{Epoch: named.Ballot.Epoch - r.Uint(), Round: r.Uint()}
		}
	}
	width := bits.Len(uint(max(len(provenances), 1) - 1))
	picks := r.Take((len(places)*width + 7) / 8)
	for i := 0; i < len(places) && r.Err() == nil; i++ {
		pick := 0
		for bit := range width {
			at := i*width + bit
			pick |= int(picks[at/8]>>(at%8)&1) << bit
		}
		if pick >= len(provenances) {
			r.Fail()
			return
		}
		places[i].Provenance = provenances[pick]
	}
}

// appendEnds writes the rest of the provenances.
func appendEnds(b []byte, places []Place) []byte {
	return appendSpots(b, len(places), func(shard int) []peerproto.Spot {
		if places[shard].Provenance.Ends == "" { // as most are, and collecting allocates
			return nil
		}
		return slices.Collect(places[shard].Provenance.Ends.All)
	})
}

func readEnds(r *codec.Reader, places []Place) {
	for shard, ends := range readSpots(r, len(places)) {
		for _, end := range ends {
			places[shard].Provenance.Ends = places[shard].Provenance.Ends.With(end)
		}
	}
}
