package request

import (
	"math/bits"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Internals is the part of a node's counts that shows where its time goes.
type Internals struct {
	// CommitTimes is how long this node's hosts waited for commits that were not deferred.
	CommitTimes Histogram
	// A commit with verdicts waited so long for its turn at its host, then for its monitor and the fold, and then for its shard.
	VerdictQueueTimes, VerdictMonitorTimes, VerdictCommitTimes Histogram

	Appeals   uint64 // sent by its hosts and readers, against leaders that were late
	Elections uint64
	Takeovers uint64
	// SpareEntries and CatchUpBytes were sent to spares, and to keepers that had missed them.
	SpareEntries, CatchUpBytes uint64
	CopyBytes                  uint64 // of tables, sent to new keepers
	Copies                     uint64 // under way, from this node
	Uncommitted                uint64 // entries in its logs
	ParkedBytes                uint64 // of messages that wait for a view, an election or the disk
	Lags                       []Lag

	// Questions counts the references that this node has asked about. LateAnswers came after their
	// events had been stored, and UnsureAnswers made theirs unsure.
	Questions, LateAnswers, UnsureAnswers uint64

	// BeatStep is how long a step of the beat is. ClockError is the most by which a node's cluster time is off, as the control group's leader measures it.
	BeatStep, ClockError time.Duration
	Iterations           uint64
	// EventsHeld waited at this node for a beat, and the senders of EventsAwaited took it off the beat.
	EventsHeld, EventsAwaited uint64
	// LateFrames came between two waves, and LateSyncs began after their step.
	LateFrames, LateSyncs uint64

	// Lanes is how many the node has, and SpreadLanes how many now have a goroutine of their own.
	Lanes, SpreadLanes uint64

	// EventsKept are on their way to a commit, though their senders have been told to try again.
	EventsKept uint64
	// Unserved counts the messages that a shard dropped for want of room or of a leader.
	Unserved uint64
	// FramesUnsent never reached a connection, and FramesUnread came while the disk was too far behind.
	FramesUnsent, FramesUnread uint64
	DiskBacklog                uint64 // bytes

	// FramesSent and FramesReceived went between nodes. Senders' packets are not among them.
	FramesSent, FramesReceived uint64
	Forwarded                  uint64 // frames that it passed on for other nodes
	Detours                    uint64 // peers that it reaches only through a third node
	Dense                      uint64 // 1 while it has so many frames that they go through gateways
	Bypasses                   uint64 // times that it went direct to a peer, since both ways through gateways had failed
	Relayed                    uint64 // frames of its own that went so
}

// Lag is how far behind one node is with this one's entries. It may be this node, for its own disk.
type Lag struct {
	Node cluster.NodeID
	Owed time.Duration
}

// Histogram counts times in buckets whose bounds double, from a quarter of a millisecond.
type Histogram struct {
	Buckets [16]uint64 // the last has no bound
	Sum     time.Duration
}

const firstBound = 250 * time.Microsecond

// Add counts one time.
func (h *Histogram) Add(took time.Duration) {
	h.Buckets[min(bits.Len64(uint64(max(took-1, 0)/firstBound)), len(h.Buckets)-1)]++
	h.Sum += took
}

// Bound is the longest time in a bucket.
func (h *Histogram) Bound(bucket int) time.Duration { return firstBound << bucket }
