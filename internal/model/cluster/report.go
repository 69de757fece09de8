package cluster

// ReportKind is what a shard's first member tells the control group.
type ReportKind uint8

// The kinds of report.
const (
	// Verified: Node's disk has this epoch's start and is at level Has. The
	// seat's Has becomes exactly that, and Restarted is cleared.
	Verified ReportKind = iota
	// Stalled: Node has kept a commit waiting too long, and should be replaced in this shard.
	Stalled
	// Newest ends Compare or Force: Node, a member or a former one, has the
	// newest disk, at level Has. It becomes the trusted home in a new epoch.
	Newest
	// Lost: comparing cannot end without a missing machine or an operator's word.
	Lost
)

// Report is repeated until the view shows its effect. It counts only in the epoch that it names.
type Report struct {
	Kind  ReportKind `proto:"1"`
	Shard int        `proto:"2"`
	Epoch uint64     `proto:"3"`
	Node  NodeID     `proto:"4"`
	Has   Level      `proto:"5"`
	End   uint64     `proto:"9"` // for Newest: the last index of Node's log
}
