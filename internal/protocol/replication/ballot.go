package replication

import (
	"cmp"
	"fmt"

	"rove.example/rove/internal/base/codec"
)

// MaxMembers is the most members that a shard can have at one time.
const MaxMembers = 16

// Ballot names one attempt to lead a shard. Round 0 of an epoch is never used. Any other
// ends with its owner's position among the epoch's members, so no two use the same ballot.
type Ballot struct{ Epoch, Round uint64 }

// Compare orders ballots, the earliest first.
func (b Ballot) Compare(other Ballot) int {
	return cmp.Or(cmp.Compare(b.Epoch, other.Epoch), cmp.Compare(b.Round, other.Round))
}

// After reports whether b is the later one.
func (b Ballot) After(other Ballot) bool {
	return b.Epoch > other.Epoch || b.Epoch == other.Epoch && b.Round > other.Round
}

// Foreseen reports whether a view tells as much as the ballot: it is at most the home's first in its epoch.
func (b Ballot) Foreseen() bool { return b.Round <= MaxMembers }

// owner is the position of the member that the ballot belongs to.
func (b Ballot) owner() int { return int(b.Round % MaxMembers) }

// next is a later ballot in an epoch, which is not before b's, for the member at a position.
func (b Ballot) next(epoch uint64, position int) Ballot {
	if b.Epoch < epoch {
		b = Ballot{Epoch: epoch}
	}
	return Ballot{epoch, (b.Round/MaxMembers+1)*MaxMembers + uint64(position)}
}

func (b Ballot) String() string {
	return fmt.Sprintf("%d.%d%c", b.Epoch, b.Round/MaxMembers, 'a'+b.owner())
}

// Append encodes the ballot.
func (b Ballot) Append(to []byte) []byte { return codec.Uint(codec.Uint(to, b.Epoch), b.Round) }

// ReadBallot undoes Append.
func ReadBallot(r *codec.Reader) Ballot { return Ballot{r.Uint(), r.Uint()} }

// Position says how far one member's log has come.
type Position struct {
	Last         Ballot // of the entry at End
	Applied, End uint64
}

// Compare orders logs. Among those that a new leader hears of, the greatest has every committed entry.
func (p Position) Compare(other Position) int {
	return cmp.Or(p.Last.Compare(other.Last), cmp.Compare(p.End, other.End))
}

// Append encodes the position.
func (p Position) Append(b []byte) []byte {
	return codec.Uint(codec.Uint(p.Last.Append(b), p.Applied), p.End)
}

// ReadPosition undoes Append.
func ReadPosition(r *codec.Reader) Position {
	return Position{Last: ReadBallot(r), Applied: r.Uint(), End: r.Uint()}
}
