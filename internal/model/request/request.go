// Package request holds what passes between a node's interfaces and its core.
package request

import (
	"errors"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// Errors that a call can end with.
var (
	ErrUnavailable = errors.New("part of the cluster is not answering")
	ErrNotFound    = errors.New("no such monitor")
	ErrGone        = errors.New("the cursor would skip verdicts")
	ErrBadCursor   = errors.New("the cursor is not from this cluster")
	ErrOvertaken   = errors.New("the rules were changed, or the cluster was restored, while this change was on its way, so it was not made")
	ErrNotLost     = errors.New("nothing was given up, since the missing machines are not all lost")
	ErrAlone       = errors.New("nothing was given up, since a new cluster needs a second node with shards")
)

// ChangeID names one put or withdrawal of the rules, also one that made no new version. It is 0 before the first.
type ChangeID uint64

// Result is how one submitted event ended.
type Result uint8

// The results.
const (
	Acked    Result = iota // its effect is on the disks of two machines
	Conflict               // refused for good: its identity was used with other content
	Retry                  // not known to be stored, though it may yet be: send it again, to any node
)

// Sink hears what became of a batch. The core calls it, so it must not block.
type Sink interface {
	// Sender says who has sent the batch, and whether that one's quota had kept it back.
	Sender() (_ Sender, backlogged bool)
	// Dequeued is called once, before the last Done, when none of the batch's events is in the core's queue any more.
	Dequeued(Quota)
	// Deferrable reports whether the answers may now come some tens of milliseconds late, since nobody waits for them.
	// It alone may be called while another method runs.
	Deferrable() bool
	// Done is called exactly once for each event, within 4 s. The core does not touch that event again.
	Done(index int, result Result)
	// Flush follows a run of Done calls, and is the moment to wake a writer.
	Flush()
}

// A Patient is a Sink whose events may wait for the beat.
type Patient interface {
	// Patient reports whether its sender now goes on without the answers.
	Patient() bool
}

// A Reassurer is a Sink whose sender leaves a node that is silent.
type Reassurer interface {
	// Reassure tells the sender that it would wait as long at any other node. It is called only while an event of the batch has no result.
	Reassure()
}

// Sender tells the sources of batches at one node apart. Each keeps to its Quota.
// 0 stands for all that post bodies. They share one quota, and batches of up to SmallBatch events have some room beyond it.
type Sender uint64

// Batch is valid events, with their digests, for entities that have rules. It has at least one.
type Batch struct {
	Events []event.Event
	Sink   Sink
	// Arrived is when the events reached this node. The loop turns it into Age as it submits them, since the process may freeze on the way.
	Arrived time.Time
	Age     time.Duration
	// PartOf is how many events were submitted together, if these are only one lane's.
	PartOf int
}

// Quota is how many events may be submitted and not yet dequeued. An event needs room under only one of them.
type Quota struct {
	Own    int // of one Sender
	Fresh  int // the least for any Sender that is new, or is not backlogged
	Shared int // of all Senders together
	Small  int // of the bodies of up to SmallBatch events, beyond Own
	Pace   Pace
}

// Pace says how much a sender's own wait counts against the cost of its writes.
type Pace uint8

// The paces.
const (
	Usual   Pace = iota
	Prompt       // it is one of a few that keep within their shares in an overload
	Lagging      // it has had a backlog for seconds
)

// The quotas that hold until the core has given others.
const (
	FirstQuota       = 16
	FirstSharedQuota = 1024
	FirstSmallQuota  = 4096
)

// SmallBatch is the most events of a batch that goes ahead of backlogs, whoever has sent it.
const SmallBatch = 2 * FirstQuota

// Unpaced has the methods of a Sink whose sender ignores quotas, and waits for every answer.
type Unpaced struct{}

// Sender implements Sink.
func (Unpaced) Sender() (Sender, bool) { return 0, false }

// Dequeued implements Sink.
func (Unpaced) Dequeued(Quota) {}

// Deferrable implements Sink.
func (Unpaced) Deferrable() bool { return false }

// Flush implements Sink.
func (Unpaced) Flush() {}

// Status is the summary of a monitor.
type Status string

// The statuses.
const (
	Live         Status = "live"
	Pending      Status = "pending"
	Inconclusive Status = "inconclusive"
	Ended        Status = "ended"
)

// Monitor is what its home knows of one monitor.
type Monitor struct {
	Status       Status
	Host         cluster.NodeID
	Holders      []cluster.NodeID
	Witnesses    []cluster.NodeID
	Hops, Events uint64
	// RulesVersion is the latest version in the Edition that it runs under.
	RulesVersion, Edition uint64
	WaitingFor            []event.ID
	Reach                 []byte // a monitor.Reach
	Verdicts              []verdict.Verdict
	// VerdictsTruncated says that the oldest were left out, for their size.
	VerdictsTruncated bool
}

// Stats counts what one node has done since it started.
type Stats struct {
	Internals
	EventsAcked   uint64
	EventsRetried uint64
	Conflicts     uint64
	EventsWaiting uint64 // taken in and not yet answered
	KeysInFlight  uint64 // monitors being summoned or committed
	Resident      uint64 // monitors staying at this node
	Births        uint64
	Hops          uint64 // arrivals at this node that changed a monitor's host
	HopsFrom      map[cluster.NodeID]uint64
	Refolds       uint64 // commits that lost the version check
	Commits       uint64 // as a home
	Homes         uint64 // shards of which this node is the home
	Seats         uint64 // shards of which it is a member
	Subscribers   uint64
	Verdicts      map[RuleReason]uint64 // published as a home
	BadMessages   uint64
	PeerSentBytes uint64
	Peers         uint64 // open peer connections
	Syncs         uint64
	SyncSeconds   float64
}

// RuleOutcome is the key of a count of verdicts.
type RuleOutcome struct {
	Entity, Rule string
	Outcome      verdict.Outcome
	Shadow       bool
}

// RuleReason is a RuleOutcome, with the reason if that is inconclusive.
type RuleReason struct {
	RuleOutcome
	Reason verdict.Reason
}

// Selection says which verdicts a subscriber wants.
type Selection struct {
	Outcomes verdict.Outcomes
	Part     cluster.Part
	Follow   bool // those to come, too
	LiveOnly bool // it drops those of rules on trial, and so is not owed them
}
