package node

import "sync/atomic"

// subscribers counts the memory of a node's subscriptions. Any goroutine may use it.
type subscribers struct{ count, bytes atomic.Int64 }

// room returns how much more one of them may hold. Half of the budget goes to whoever needs it first.
// The other half is in equal shares, so that slow readers can't starve a quick one.
func (s *subscribers) room(budget, held int) int {
	left, share := budget-int(s.bytes.Load()), budget/2/int(max(s.count.Load(), 1))
	return max(left-budget/2, min(share-held, left))
}
