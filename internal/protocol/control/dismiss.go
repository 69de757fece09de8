package control

import (
	"math"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// AnswerUnfinalized returns what to tell a node of release 5a0151f3 that has dialled this finalized one, or nil. msg is nil at first.
// That release takes a refusal for silence, so enough of its old disks would go on as a second cluster. One of this very identity
// is therefore told the format, at which it ends and asks to be upgraded. See journal/leaving-format-4.md.
func (c *Control) AnswerUnfinalized(msg []byte) []byte {
	own := message{Cluster: c.cluster, From: c.cfg.Addr}
	if c.state.Format < cluster.SixthFormat || c.fatal != nil {
		return nil
	}
	if msg == nil { // what it says unasked may be from before a recovery. No node is in this line, so none takes an index or a time from it
		own.Kind, own.Index, own.Line = kindCompare, roster.FoundingIndex+1, line{Declared: 1}
		own.Body = protostruct.Append(nil, diskQuestion{Asker: c.incarnation})
		return seal(cluster.SixthFormat-1, &own)
	}
	m, err := openMessage(msg)
	if err != nil || m.Kind != kindDisk || m.Index == 0 || !c.isOwn(&m) || m.Line != lineOf(c.state) {
		return nil
	}
	least := state.Delta{
		To: math.MaxUint64, Cluster: c.cluster, ShardCount: 1, Nodes: []cluster.Node{{ID: 1}}, Voters: []state.Voter{{ID: 1, Node: 1}},
		Settings: &cluster.Settings{Format: cluster.SixthFormat},
	}
	own.Kind, own.Body = kindChanges, protostruct.Append(nil, changeList{Changes: []state.Change{least.Encode()}})
	return seal(cluster.SixthFormat-1, &own)
}
