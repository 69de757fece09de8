package shard

import (
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/expiry"
)

const (
	// lateTick is the time between two ticks that shows a node to be behind. Far more gets it declared down.
	lateTick = limits.LateTick
	// fullShare is the number of steps between no background work and all that is allowed.
	fullShare = 16
	// maxMissed bounds the ticks whose work is made up for.
	maxMissed = 50
)

// budgets is the background work that a tick may still spend, shared by all homes. What that work costs
// depends on the disk and on the machine's load, so a late tick halves it, and each punctual one adds a step.
type budgets struct {
	copyBudget, sweepBudget, indexBudget, pruneBudget, settleBudget, markBudget, strayBudget, givenBudget, findBudget int

	lateMarkBudget int // see arrears

	missed    int // ticks before this one
	withheld  int // steps of the full share
	renewedAt time.Duration

	floods floods
}

func (b *budgets) renew(now time.Duration) {
	share := min(fullShare, fullShare-b.withheld+1)
	b.missed = 0
	if b.renewedAt != 0 && now-b.renewedAt > lateTick {
		share, b.missed = max(1, (fullShare-b.withheld)/2), min(int((now-b.renewedAt)/env.TickEvery)-1, maxMissed)
	}
	b.withheld, b.renewedAt = fullShare-share, now
	b.copyBudget, b.settleBudget = copyBytesPerTick*share/fullShare, settlesPerTick*share/fullShare
	b.markBudget, b.pruneBudget = marksPerTick*share/fullShare, expiry.PrunePerTick*share/fullShare
	b.strayBudget, b.givenBudget = straysPerTick*share/fullShare, givenPerTick*share/fullShare
	b.findBudget = findPerTick * share / fullShare
	b.sweepBudget, b.indexBudget = sweepPerTick*share/fullShare, sweepPerTick*share/fullShare
}

// arrears is what late ticks have taken from a budget. Marks are promised by a time, so the chores make up for it. Their slices keep the loop going.
func (b *budgets) arrears(perTick int) int { return perTick*b.missed + perTick*b.withheld/fullShare }

// inTurn returns which of n shards comes at a place in a tick's order. The start moves, so that all get a share of the budgets.
func inTurn(place, tick, n int) int {
	const stride = 7919 // a prime above cluster.MaxShards, so each comes first once in n ticks
	return (place + tick%n*stride) % n
}

// unspent adds up the budgets of the homes' chores.
func (b *budgets) unspent() int {
	return b.copyBudget + b.sweepBudget + b.indexBudget + b.pruneBudget + b.settleBudget + b.findBudget + b.lateMarkBudget
}
