package query

import (
	"math/bits"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/replication"
)

// appendBallots writes a cursor's ballots. Shards share few, so it lists those, and gives each place just the bits to pick one.
func appendBallots(b []byte, places []Place) []byte {
	ballots := make([]replication.Ballot, len(places))
	for i, p := range places {
		ballots[i] = p.Ballot
	}
	slices.SortFunc(ballots, replication.Ballot.Compare)
	ballots = slices.Compact(ballots)
	b = codec.Uint(b, len(ballots))
	var epoch uint64
	for _, ballot := range ballots {
		b, epoch = codec.Uint(codec.Uint(b, ballot.Epoch-epoch), ballot.Round), ballot.Epoch
	}
	width := bits.Len(uint(len(ballots) - 1))
	picks := make([]byte, (len(places)*width+7)/8)
	for i, p := range places {
		pick, _ := slices.BinarySearchFunc(ballots, p.Ballot, replication.Ballot.Compare)
		for bit := range width {
			at := i*width + bit
			picks[at/8] |= byte(pick>>bit&1) << (at % 8)
		}
	}
	return append(b, picks...)
}

// readBallots undoes appendBallots.
func readBallots(r *codec.Reader, places []Place) {
	var epoch uint64
	ballots := codec.ReadList(r, func(r *codec.Reader) replication.Ballot {
		epoch += r.Uint()
		return replication.Ballot{Epoch: epoch, Round: r.Uint()}
	})
	width := bits.Len(uint(max(len(ballots), 1) - 1))
	picks := r.Take((len(places)*width + 7) / 8)
	for i := 0; i < len(places) && r.Err() == nil; i++ {
		pick := 0
		for bit := range width {
			at := i*width + bit
			pick |= int(picks[at/8]>>(at%8)&1) << bit
		}
		if pick >= len(ballots) {
			r.Fail()
			return
		}
		places[i].Ballot = ballots[pick]
	}
}
