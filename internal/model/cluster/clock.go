package cluster

import "time"

// Clock says how a node's cluster time stands to that of the others. Time goes back only when the control group begins a new term.
type Clock struct {
	// ViewTerm is the term of the node's view, and CheckedTerm the latest in which its time has been found to agree with the others'.
	ViewTerm, CheckedTerm uint64
	// Lead is how far it is known to be ahead. It gives that up by running slowly.
	Lead time.Duration
	// Ahead and Behind are the most by which it may differ from the leader's, beyond what stamps may be off by.
	Ahead, Behind time.Duration
	// SteadySince is a time since which cluster time has neither stood still nor gone back. No age may date an event before it.
	SteadySince time.Duration
	// Led says that the node hears a leader, so that the voters' disks keep up with its time.
	Led bool
}
