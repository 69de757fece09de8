package control

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	outside "rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/state"
)

// The bodies of the messages, in the order of their kinds.

type ping struct {
	Leader cluster.NodeID `proto:"1"`
	Term   uint64         `proto:"2"`
	Stamp  time.Duration  `proto:"3"`
	// Patience is what the leader gets, and Allowed is the most that any process does: see strain.
	Patience time.Duration `proto:"4"`
	Allowed  time.Duration `proto:"5"`

	Distances distances `proto:"6"`
	// Through is the third node that has passed this ping on, and takes the answer back, or "".
	Through string `proto:"7"`

	Drags  []dragOrder   `proto:"140"`
	Behind time.Duration `proto:"610"` // see cluster.Clock
	// Ahead is the leader's best guess at how far the receiver's clock is ahead of its own.
	Ahead time.Duration `proto:"611"`
}

// status is what a process says of itself.
type status struct {
	Node    cluster.Node `proto:"1"` // ID is 0 until it was first admitted
	Leaving bool         `proto:"3"`
	Stalled bool         `proto:"4"`
	// Term and Stamp repeat the ping that this answers, and are 0 if there was none.
	Term  uint64        `proto:"5"`
	Stamp time.Duration `proto:"6"`

	Clock clockStatus `proto:"140"`

	Restarting bool  `proto:"7"`
	Waits      waits `proto:"8"` // of the last round
	// Lineage is set by a process that asks to be admitted.
	Lineage []uint64 `proto:"9"`
	// Patience is how much longer than others it asks to be waited for: see strain.
	Patience time.Duration `proto:"30"`
	Usage    cluster.Usage `proto:"50"`
	// Unheard lists the nodes that it observes and does not hear.
	Unheard []cluster.NodeID `proto:"31"`
	Strays  Strays           `proto:"150"`
	// Parting goes with Lineage, and is that of Config.
	Parting uint64 `proto:"710"`
}

type clockStatus struct {
	Shown time.Duration `proto:"1"` // the process's time
	Drag  uint64        `proto:"2"`
}

type referral struct {
	Leader string `proto:"1"` // its address, or "" if none is heard
}

type blankFounder struct {
	Node  cluster.Node `proto:"1"`
	Seeds string       `proto:"2"`
}

type changeList struct {
	Changes []state.Change `proto:"1"`
	PassTo  []string       `proto:"4"` // the nodes to which the receiver passes them on
}

type raftMessage struct {
	Data []byte `proto:"1"`
}

type abdication struct {
	Term uint64 `proto:"1"`
}

type diskQuestion struct {
	Asker  uint64 `proto:"1"`   // its incarnation
	Founds uint64 `proto:"600"` // the new identity for which it wants a pledge, or 0
}

// diskAnswer carries a consensus.Disk.
type diskAnswer struct {
	Asker uint64              `proto:"1"`
	Voter uint64              `proto:"2"` // the sender's Raft id, or 0
	LogID uint64              `proto:"3"` // the id under which the log was written
	Live  bool                `proto:"4"`
	Led   bool                `proto:"5"`
	Leads bool                `proto:"6"`
	Log   consensus.StoredLog `proto:"7"`
	Name  string              `proto:"8"`

	Lineage lineage  `proto:"9"`
	Askers  []string `proto:"10"` // the others that compare, so that voters who have moved can meet at a seed

	// These answer a founder. The release before sends none.
	Node     cluster.Node `proto:"600"`
	Pledge   uint64       `proto:"601"`
	Visitors []string     `proto:"602"`
	Prepared prepared     `proto:"603"`
}

type reportList struct {
	Reports []cluster.Report `proto:"1"`
}

// request is something that a node wants of the leader. It is sent until it is answered.
type request struct {
	ID      uint64        `proto:"1"`
	Op      op            `proto:"2"`
	Expires time.Duration `proto:"3"` // cluster time
	Data    []byte        `proto:"4"` // the rules, or the name of a rule
	From    string        `proto:"7"`
	Entity  string        `proto:"8"` // of the rule, or the set that is confirmed
	Missed  missed        `proto:"9"`
	Known   uint64        `proto:"39"` // the last restore, for one that is declared, or else the view's Losses
	Twin    uint64        `proto:"40"` // the cluster for whose sake a restore is declared, or 0

	Incarnation uint64 `proto:"60"` // of the node that is to be removed

	Connector rulebook.Connector `proto:"75"`
	Cursors   []cluster.Cursor   `proto:"169"`

	Signature  cluster.Signature   `proto:"630"` // of a withdrawal
	Retentions []cluster.Retention `proto:"20"`  // of the rules
	After      outside.ChangeID    `proto:"21"`  // the change of the rules that this one must directly follow
	Unused     []uint64            `proto:"25"`  // versions of the rules, or IDs of StoredDrops
}

type answer struct {
	Request uint64 `proto:"1"`
	Version uint64 `proto:"2"` // of the rules, if it stored some
}
