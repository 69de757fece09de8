package env

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// After a bulk message has left, its receiver gets this long to store it and answer.
	bulkSettle       = 500 * time.Millisecond
	bulkSettlePerMiB = 40 * time.Millisecond
	// bulkMemory is how long after that the message is still remembered.
	bulkMemory = time.Second
	// A request that has waited in a queue is not repeated for restTimes as long again, up to longestRest.
	restTimes, longestRest = 3, 3 * time.Second
)

// TransferID says what a message carries, so that a repeat is known as one.
type TransferID struct {
	Kind peerproto.Kind
	peerproto.Route
	ID uint64
}

// bulkSend is a bulk message that was sent lately.
type bulkSend struct {
	to       cluster.NodeID
	transfer TransferID
	settle   time.Duration
	leftAt   time.Duration // it was last known to wait for the network then
	left     bool
}

// Admits reports whether a message of this size may be sent now. A bulk message has to wait while another
// is on its way to the same node, and a repeat of one until the node has had time to answer.
// Otherwise the repeats would delay the answer that ends them. The caller's own timer tries again.
func (e *Env) Admits(to cluster.NodeID, transfer TransferID, bytes int) bool {
	if bytes < peerproto.BulkBytes || to == e.Self() {
		return true
	}
	if !e.Away {
		e.WatchBulk()
	}
	return !e.OnItsWay(to, transfer) && !e.anyBulk(func(s bulkSend) bool { return s.to == to && !s.left })
}

// OnItsWay reports whether a bulk message with this id was sent, and the node has not had time to answer it.
func (e *Env) OnItsWay(to cluster.NodeID, transfer TransferID) bool {
	return e.anyBulk(func(s bulkSend) bool { return s.to == to && s.transfer == transfer && e.Now < s.leftAt+s.settle })
}

func (e *Env) anyBulk(matches func(bulkSend) bool) bool {
	node := e.lockShared()
	defer node.shared.Unlock()
	return slices.ContainsFunc(node.bulkSends, matches)
}

// SendLarge is Out.Build, and remembers the message if it is bulk.
func (e *Env) SendLarge(to cluster.NodeID, transfer TransferID, bytes int, encode func([]byte) []byte) {
	e.Out.Build(to, bytes, encode)
	if bytes >= peerproto.BulkBytes && to != e.Self() {
		settle := bulkSettle + bulkSettlePerMiB*time.Duration(bytes)>>20
		node := e.lockShared()
		defer node.shared.Unlock()
		node.bulkSends = append(node.bulkSends, bulkSend{to: to, transfer: transfer, settle: settle, leftAt: e.Now})
	}
}

// QueueTime is how long frames wait for a link, or have lately. Moving counts only the waits during which the link delivered.
type QueueTime struct{ Any, Moving time.Duration }

// RepeatDelay is how much longer than usual a request to a node must wait before it is repeated. So its last copy
// has left by then, and repeats leave most of a full link to the work that answers them.
func (e *Env) RepeatDelay(to cluster.NodeID) time.Duration { return withRest(e.QueueTimes[to].Any) }

// AppealDelay is the same for an appeal, since a takeover would only add to a full link's queue. The queue on a cut link delays none.
func (e *Env) AppealDelay(to cluster.NodeID) time.Duration { return withRest(e.QueueTimes[to].Moving) }

// OwnDelay is how long frames wait for the network whichever node they are for. One slow link does not count.
func (e *Env) OwnDelay() (delay time.Duration) {
	var longest time.Duration
	for _, q := range e.QueueTimes {
		longest, delay = max(longest, q.Moving), max(delay, min(longest, q.Moving))
	}
	return withRest(delay)
}

func withRest(queued time.Duration) time.Duration { return queued + min(restTimes*queued, longestRest) }

// Congested reports whether a node's answers may be late because of bulk that this one has sent it.
func (e *Env) Congested(node cluster.NodeID) bool {
	return e.anyBulk(func(s bulkSend) bool { return s.to == node })
}

// WatchBulk notes which bulk messages have left. It is due with each tick, and no lane may be away.
func (e *Env) WatchBulk() {
	e = e.lockShared()
	defer e.shared.Unlock()
	for i := range e.bulkSends {
		if s := &e.bulkSends[i]; !s.left {
			s.leftAt, s.left = e.Now, !e.Out.HoldsBulk(s.to) && !e.SendingBulk(s.to)
		}
	}
	e.bulkSends = slices.DeleteFunc(e.bulkSends, func(s bulkSend) bool { return e.Now >= s.leftAt+s.settle+bulkMemory })
}
