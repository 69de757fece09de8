package cluster

import "slices"

// Release says which messages and stored forms a process understands.
type Release uint8

// The releases, oldest first.
const (
	FirstRelease  Release = iota
	SecondRelease         // reads packed rules and abridged states
	ThirdRelease          // reads condensed values, and relays verdicts
	FourthRelease
)

// A process gives its release in the top bits of its incarnation, which every version of the program
// passes on unread. Later tags begin with the second release's, so that it admits them. A program takes
// such a tag that it does not know for the second release's.
const (
	secondTag = 0x7a31
	thirdTag  = secondTag<<16 | 0xc5e3
	fourthTag = secondTag<<16 | 0xc5e4
)

// NewIncarnation makes the name of this process from a random number.
func NewIncarnation(random uint64) uint64 { return fourthTag<<32 | uint64(uint32(random^random>>32)) }

// Release is that of the node's latest process.
func (n Node) Release() Release {
	switch {
	case n.Incarnation>>32 == fourthTag:
		return FourthRelease
	case n.Incarnation>>32 == thirdTag:
		return ThirdRelease
	case n.Incarnation>>48 == secondTag:
		return SecondRelease
	}
	return FirstRelease
}

// OldestRelease is the oldest that any listed node runs, up or down. Nothing newer may be sent or stored.
// It goes back if an older process joins.
func (v *View) OldestRelease() Release {
	oldest := FourthRelease
	for i := range v.Nodes {
		oldest = min(oldest, v.Nodes[i].Release())
	}
	return oldest
}

// FourthForms is in a view's Seen once a state has been written that needs the fourth release. No event type is spelt like it.
const FourthForms = "release 4"

// HasSeen reports whether a name is in Seen.
func (v *View) HasSeen(name string) bool {
	_, seen := slices.BinarySearch(v.Seen, name)
	return seen
}

// OldestAdmitted is the oldest release that can read all that the cluster may have stored.
// An older one would take a state for a lost one, and the first would also take packed rules for none.
func (v *View) OldestAdmitted() Release {
	if v.HasSeen(FourthForms) {
		return FourthRelease
	}
	return min(v.OldestRelease(), SecondRelease)
}
