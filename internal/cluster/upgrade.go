package cluster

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
