package disk

// Strain says what a node's events leave for work in the background.
type Strain uint8

// The strains.
const (
	Idle   Strain = iota // no events come
	Busy                 // they keep up
	Behind               // they queue, here or at another node
)
