package cluster

import (
	"time"

	"rove.example/rove/internal/model/rulebook"
)

// Settings is the part of a view that is small and seldom changes. A change carries it whole.
type Settings struct {
	// Format is the active one.
	Format      uint64       `proto:"1"`
	Timeouts    Timeouts     `proto:"2"`
	Histories   []History    `proto:"8"`
	Gaps        []Gap        `proto:"12"`
	Outages     Outages      `proto:"210"`
	Branches    []Branch     `proto:"41"`
	Withdrawals []Withdrawal `proto:"20"`
	Retentions  []Retention  `proto:"21"`
	Amendments  []Amendment  `proto:"70"` // by entity
	// Connectors hold for every version of the rules.
	Connectors []rulebook.Connector `proto:"75"`
	// LongestWithin is among all versions of the rules, since monitors keep theirs.
	LongestWithin time.Duration `proto:"22"`
	// MarkingStoppedAt is when an operator last said that new keys need not be marked for the resets so far.
	MarkingStoppedAt time.Duration `proto:"9"`
	// LapsedResetAt is the last reset whose marking an earlier release has ended by itself.
	LapsedResetAt time.Duration `proto:"24"`
	// CursorSecret is drawn at random in format 5, and signs cursors. No client is told it.
	CursorSecret string `proto:"301"`
	// ContextSecret is drawn at random. Clients seal their tokens for outsiders with it, unless they have one of their own.
	ContextSecret string `proto:"30"`
	// Seeds is a digest of the last list of seeds that were all members.
	Seeds uint64 `proto:"40"`
	// Holders is how many the load and the data have called for, or 0. It never falls.
	Holders int `proto:"160"`
	// RanFormat2 says that Format has been 2. Only nodes of format 5 read it.
	RanFormat2 bool `proto:"60"`
	// RefoundedIn is the index at which the control group was last founded anew. Every shard is reset after that.
	// In release bb9736ec its number is that of Amendments.
	RefoundedIn uint64 `proto:"150" was:"70"`
	// Predecessor is the identity from whose disks this one was founded, and Ancestor the first of all those. Both are 0 in the first.
	Predecessor uint64 `proto:"600"`
	Ancestor    uint64 `proto:"601"`
	// Unconfirmed lists the rule sets that a restore or recovery has gone on from, and that nobody has put or confirmed since.
	Unconfirmed []string `proto:"602"`
	// RulesTag is drawn with each such loss, or is 0. Versions of the rules come again after one, so their ETags have it.
	RulesTag uint64 `proto:"603"`
	// RulesDoubtedAt is the cluster time of that draw. Evidence of an earlier loss asks for no second confirmation.
	RulesDoubtedAt time.Duration `proto:"605"`
	// SetsAwaitedUntil is the cluster time until which rule sets that the loss has taken whole may yet be put, or 0. It is set from format 7 on.
	SetsAwaitedUntil time.Duration `proto:"751"`
	// PreparedBefore is the index of the last founding from a backup of a running cluster, or 0. Tables of earlier epochs are copies of that backup.
	PreparedBefore uint64 `proto:"604"`
	// LoneZone means that an operator has let the one zone whose holders work commit by itself. It ends when another's do. It is set from format 7 on.
	LoneZone bool `proto:"750"`
}

// MaxTimeout stands for any longer timeout or retention, whose sum with a cluster time could overflow.
const MaxTimeout = 100 * 365 * 24 * time.Hour

// Timeouts are the values of --pending-timeout, --retain and --retain-idle.
type Timeouts struct {
	Pending    time.Duration `proto:"1"`
	Retain     time.Duration `proto:"2"`
	RetainIdle time.Duration `proto:"3"`
}

// Gap is the indexes that the control group skipped when it went on without some voters. A view with such an index has changes that were lost.
type Gap struct {
	After  uint64        `proto:"1"`
	Before uint64        `proto:"2"`
	At     time.Duration `proto:"3"` // cluster time
}
