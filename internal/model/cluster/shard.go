package cluster

import (
	"slices"
	"time"
)

// Level is how much of a shard a member keeps in its tables.
type Level uint8

// The levels, each including the one before. A member that wants more than Nothing is a keeper.
const (
	Nothing Level = iota // a spare, which keeps only the entries that a keeper may still lack
	Keys                 // every monitor's key and version, and the verdicts: a witness
	States               // the monitors' states too: a holder
)

// Member is one node's seat in a shard.
type Member struct {
	Node  NodeID `proto:"1"`
	Wants Level  `proto:"2"` // its role
	Has   Level  `proto:"3"` // what its tables are known to have, of all that it has applied
	// Stale means that the keeper has been down or has restarted since Has was established. It may be behind, and its disk old or empty.
	Stale bool `proto:"4"`
	// Away means that the member was down when the epoch began, or is catching up. It counts in no quorum, and the others keep the log for a keeper.
	Away bool `proto:"5"`
}

// Trusted reports whether the member knows every version, once it has the entries that are kept for it.
func (m Member) Trusted() bool { return m.Has >= Keys && !m.Stale }

// Mode says what a shard's first member has to do.
type Mode uint8

// The modes of a shard. Their numbers are stored.
const (
	// Normal: the first member is the home, and leads unless another holder has taken over.
	Normal Mode = 0
	// Fresh: nothing was ever committed, so any node may be the home. The
	// first Started report turns the shard Normal, and only then it serves.
	Fresh Mode = 1
	// Force: an operator has accepted a loss. The first member compares the disks at hand, and reports the Newest.
	Force Mode = 3
)

// Shard is the placement of one shard.
type Shard struct {
	// Epoch grows whenever Members' nodes, order, Wants or Away change, a member restarts, or Force begins or ends.
	Epoch uint64 `proto:"1"`
	Mode  Mode   `proto:"2"`
	// Members has the home first, then the other keepers, and then the spares.
	Members []Member `proto:"3"`
	// Former lists members that were removed since a leader last found the shard
	// Whole. They keep their data, since it may hold the only copy of a state.
	Former []NodeID `proto:"4"`
	// Lost means that the disks in reach may all lack a commit.
	Lost bool `proto:"5"`
	// Resets counts the Force rounds that ended and the declared restores, and ResetAt is the cluster time of the last.
	Resets  uint64        `proto:"6"`
	ResetAt time.Duration `proto:"7"`
	// Past has the earlier epochs whose commits may not have reached a quorum of Members. A new leader must hear from each.
	Past []Epoch `proto:"8"`
	// Resumed is where the log last went on without a disk that may have had more.
	Resumed Resumption `proto:"9"`
	// History is the number of the history that the log is in.
	History uint64 `proto:"12"`
	// ResetEpoch is the first epoch of the last reset. Earlier commits that its leader lacked were given up.
	ResetEpoch uint64 `proto:"16"`
	// OneCopy means that no second holder has been verified since a Force round. The shard answers nobody meanwhile.
	OneCopy bool `proto:"17"`
	// Seal is what the election before a state recovery has found out about Past. It outlasts the process that won it.
	Seal Seal `proto:"18"`
	// Interim means that a holder has a successor only for the huge keys that are written during its grace. Nothing else is copied.
	Interim bool `proto:"19"`
	// LossAccepted means that an operator has given up the missing machines, so no state recovery waits for them.
	// It lasts until the shard has a leader, and is set from format 5 on.
	LossAccepted bool `proto:"400"`
}

// Seal says that nothing more can commit in the first so many past epochs, and that a log which reaches End has all that did.
type Seal struct {
	Epochs int    `proto:"1"`
	End    LogEnd `proto:"2"`
}

// LogEnd is the index of a log's last entry, with the epoch and the round of its ballot.
type LogEnd struct {
	Epoch uint64 `proto:"1"`
	Round uint64 `proto:"2"`
	Index uint64 `proto:"3"`
}

// Epoch is who could commit in one epoch of a shard: any Quorum of its acceptors.
type Epoch struct {
	Acceptors []Acceptor `proto:"1"`
	Quorum    int        `proto:"2"`
}

// Acceptor is a member whose answers counted.
type Acceptor struct {
	Node NodeID `proto:"1"`
	// Restarted means that another process runs there now, whose disk may be old or empty.
	Restarted bool `proto:"2"`
	// Replaced means that it is: the process that was the acceptor has never run on that disk.
	Replaced bool `proto:"3"`
}

// Resumption says that the leaders from an epoch on know of no earlier commit past an index.
type Resumption struct {
	Epoch uint64 `proto:"1"`
	Index uint64 `proto:"2"`
}

// An entry is committed once it is on FullQuorum disks, so that it outlives any two. If only two machines are up, it takes both.
const (
	FullQuorum = 3
	MinQuorum  = 2
)

// AskAll is the quorum of the past epoch that the end of a Force round makes up. Nothing was committed in it, and it has the home hear from every acceptor.
const AskAll = 1

// Resetting reports whether the home that a Force round chose has yet to start its log.
func (s *Shard) Resetting() bool { return len(s.Past) > 0 && s.Past[0].Quorum == AskAll }

// Unsealed returns the past epochs that Seal says nothing about.
func (s *Shard) Unsealed() []Epoch { return s.Past[min(s.Seal.Epochs, len(s.Past)):] }

// Present is who can commit in the present epoch.
func (s *Shard) Present() (e Epoch) {
	for _, m := range s.Members {
		if !m.Away {
			e.Acceptors = append(e.Acceptors, Acceptor{Node: m.Node})
		}
	}
	e.Quorum = min(max(len(e.Acceptors), MinQuorum), FullQuorum)
	return e
}

// Acceptors lists those of the present epoch and the past ones, each once.
func (s *Shard) Acceptors() (nodes []NodeID) {
	for _, e := range append(slices.Clip(s.Past), s.Present()) {
		for _, a := range e.Acceptors {
			if !slices.Contains(nodes, a.Node) {
				nodes = append(nodes, a.Node)
			}
		}
	}
	return nodes
}

// Involves reports whether the node is a member, or an acceptor of a past epoch.
func (s *Shard) Involves(id NodeID) bool {
	return s.Member(id) != nil || slices.ContainsFunc(s.Past, func(e Epoch) bool {
		return slices.ContainsFunc(e.Acceptors, func(a Acceptor) bool { return a.Node == id })
	})
}

// MayHideCommit reports whether a quorum may consist of silent acceptors and bad disks. Among the restarted acceptors,
// the bad disks are those that are known to be, or else any one.
func (e Epoch) MayHideCommit(silent, restarted, knownBad int) bool {
	return silent+max(knownBad, min(restarted, 1)) >= e.Quorum
}

// Equal reports whether both say the same.
func (e Epoch) Equal(other Epoch) bool {
	return e.Quorum == other.Quorum && slices.Equal(e.Acceptors, other.Acceptors)
}

// Home is the shard's first member, or 0.
func (s *Shard) Home() NodeID {
	if len(s.Members) == 0 {
		return 0
	}
	return s.Members[0].Node
}

// Member returns the node's seat, or nil.
func (s *Shard) Member(id NodeID) *Member {
	for i := range s.Members {
		if s.Members[i].Node == id {
			return &s.Members[i]
		}
	}
	return nil
}

// Holders lists the members that store states.
func (s *Shard) Holders() []NodeID { return s.WithRole(States) }

// WithRole lists the members that want a level.
func (s *Shard) WithRole(role Level) (ids []NodeID) {
	for _, m := range s.Members {
		if m.Wants == role {
			ids = append(ids, m.Node)
		}
	}
	return ids
}
