package cluster

import "time"

// ReportKind is what a shard's member tells the control group.
type ReportKind uint8

// The kinds of report.
const (
	// Verified: Node has caught up with this epoch's leader, or is that leader, and its tables
	// are at level Has. The seat's Has becomes exactly that, and Stale is cleared.
	Verified ReportKind = iota
	// Started: a quorum of this epoch has the whole log, so no past epoch need be asked again.
	Started
	// Resumed is Started, by a leader that went on after index End without a disk that may have had more.
	Resumed
	// Needed: commits wait for a second holder, so Node, which is away, is not to be waited for.
	Needed
	// Diverged: Node has commits that the shard has gone on without. That is a loss, as after Force.
	Diverged
	// Newest ends Force: Node, a member or a former one, has the newest disk, at level Has. It becomes the home in a new epoch.
	Newest
	// Lost: no leader can be elected without a missing machine or an operator's word.
	Lost
	// Lagging: the keeper Node is so far behind that the log is no longer to be kept for it.
	Lagging
	// Sealed: a log that reaches Log has every commit of the past epochs. Its node can't lead until it has recovered the states.
	Sealed
	// Outpaced: Node, a learner, won't catch up unless commits wait for it. It becomes an acceptor, and is verified later.
	Outpaced
	// Whole: every keeper has all commits of earlier epochs, so no former member has a copy that counts.
	Whole
	// Served is sent only by nodes of format 5, and changes nothing.
	Served
)

// Report is repeated until the view shows its effect. It counts only in the epoch that it names.
type Report struct {
	Kind  ReportKind    `proto:"1"`
	Shard int           `proto:"2"`
	Epoch uint64        `proto:"3"`
	Node  NodeID        `proto:"4"`
	Has   Level         `proto:"5"`
	End   uint64        `proto:"9"`
	Log   LogEnd        `proto:"10"`
	At    time.Duration `proto:"12"`
}
