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

// Emitted is the time from which an answer counts, if it had an age when it arrived. An age includes the time in which the cluster was down,
// so it shows no answer to be from before such a time.
func (c *Clock) Emitted(arrived, age time.Duration) time.Duration {
	return max(arrived-age, min(arrived, max(c.SteadySince, 1))) + c.Behind
}

// Earlier is how much sooner than that a trigger counts, if its sender's word puts it at a time. It may be from before an outage,
// by as much of its age as that did not take.
func (c *Clock) Earlier(outages Outages, emitted, stated time.Duration) time.Duration {
	return max(emitted-max(outages.Earliest(stated), 1)+c.Ahead, 0)
}
