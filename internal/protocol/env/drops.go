package env

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
)

// keepCopy is how long a node keeps a copy that none of its homes has wanted.
const keepCopy = time.Minute

// KeptCopy is this node's copy of a filter that one shard keeps for all. Homes ask for it, and package query fetches it.
// It changes only while no lane is away.
type KeptCopy struct {
	Name     dropfilter.Name
	Whole    dropfilter.Whole
	Load     dropfilter.Load // of Whole
	Revision uint64          // of Whole
	Wanted   uint64          // the highest revision that a home needs
	// Lost says that the keeper lacks a revision that it once had.
	Lost bool

	FetchAt  time.Duration
	Fetching bool
	wantedAt time.Duration
}

// KeptCopy returns nil if no home has wanted the filter lately.
func (e *Env) KeptCopy(name dropfilter.Name) *KeptCopy {
	node := e.lockShared()
	defer node.shared.Unlock()
	return node.keptCopy(name)
}

func (e *Env) keptCopy(name dropfilter.Name) *KeptCopy {
	for _, c := range e.keptCopies {
		if c.Name == name {
			return c
		}
	}
	return nil
}

// WantKept is KeptCopy, and has a revision fetched.
func (e *Env) WantKept(name dropfilter.Name, revision uint64) *KeptCopy {
	node := e.lockShared()
	defer node.shared.Unlock()
	c := node.keptCopy(name)
	if c == nil {
		c = &KeptCopy{Name: name}
		node.keptCopies = append(node.keptCopies, c)
	}
	c.Wanted, c.wantedAt = max(c.Wanted, revision), e.Now
	return c
}

// KeptCopies forgets the copies that have fallen out of use, and returns the others. It is for the loop, while no lane is away.
func (e *Env) KeptCopies() []*KeptCopy {
	e.keptCopies = slices.DeleteFunc(e.keptCopies, func(c *KeptCopy) bool { return e.Now-c.wantedAt > keepCopy })
	return e.keptCopies
}

// DropWait is how long a deadline of the newest rules can keep a monitor of an entity (of any, for ""). It is 0 while those compile.
func (e *Env) DropWait(entity string) time.Duration {
	set := e.Rules(e.NewestRules())
	if e.Compiling(e.NewestRules()) {
		return 0
	}
	var within time.Duration
	if entity == "" {
		within = set.LongestWithins()[""]
	} else if rules := set.Entity(entity); rules != nil {
		within = rules.LongestWithin()
	}
	return e.Pending + min(within, cluster.MaxTimeout)
}
