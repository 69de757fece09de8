package env

import "math/rand/v2"

// MaxLanes bounds the lanes of a node.
const MaxLanes = 64

// LaneOf says which of a node's lanes has a shard. Placement deals shards out in strides, so a remainder would load lanes unevenly.
func LaneOf(shard, lanes int) int {
	const goldenRatio = 0x9e3779b9
	return int(uint64(uint32(shard)*goldenRatio) * uint64(lanes) >> 32)
}

// lane says which of a node's lanes an Env is for. It is zero in the loop's own.
type lane struct {
	loop          *Env
	number, lanes int
	uses          [pools]int
	// Away is set while the lane runs on another goroutine than the loop's.
	Away bool
	// OthersTraffic is what the other lanes added to Traffic, as of the last tick.
	OthersTraffic uint64
}

// NewLane returns the Env for one of so many lanes. It is called on the loop's.
func (e *Env) NewLane(number, lanes int, random *rand.Rand) *Env {
	l := &Env{
		lane: lane{loop: e, number: number, lanes: lanes},
		Wall: e.Wall, Rand: random, Log: e.Log, Watermarks: e.Watermarks, Sizes: e.Sizes, Trace: e.Trace,
	}
	return l
}

// Owns reports whether a shard is this lane's.
func (l *lane) Owns(shard int) bool { return LaneOf(shard, l.lanes) == l.number }

// Share is this lane's part of a bound that holds for the whole node.
func (l *lane) Share(bound int) int { return bound / max(l.lanes, 1) }

// Pool is memory that a single key may need all of, so that even shares would not do.
type Pool int

// The pools.
const (
	KeptEvents Pool = iota
	HugeStates
	CachedPieces
	PiecesInMemory
	pools
)

// Room notes how much this lane uses of a pool. It returns how much of the pool's bound it may: its share, or all that the others leave.
func (l *lane) Room(p Pool, bound, uses int) int {
	if l.loop == nil {
		return bound
	}
	others := int(l.loop.pooled[p].Add(int64(uses-l.uses[p]))) - uses
	l.uses[p] = uses
	return max(bound-others, l.Share(bound))
}

// Traffic changes whenever the node takes an event or a commit.
func (e *Env) Traffic() uint64 { return e.Stats.EventsAcked + e.Stats.Commits + e.OthersTraffic }

// lockShared locks the loop's Env, and returns it. It has what all lanes share: compiled rules, bulk messages and kept filters.
func (e *Env) lockShared() *Env {
	if e.loop != nil {
		e = e.loop
	}
	e.shared.Lock()
	return e
}
