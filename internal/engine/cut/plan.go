package cut

import (
	"slices"
	"time"

	"rove.example/rove/internal/engine/bitset"
	"rove.example/rove/internal/engine/effort"
	"rove.example/rove/internal/engine/order"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/engine/search"
)

// Sizes says how much a cut leaves. Tests make it small.
type Sizes struct {
	// Recent is how many of the latest events no cut takes. One is made after each half as many.
	Recent int
	// Idle is how many sources with no recent event keep their last step as a border, for each kind that likelySources knows.
	Idle int
	// Facts bounds the old facts that the rules of one share keep, and Open their old triggers with open instances.
	Facts, Open int
	// Gaps bounds the borders of the events that wait past their timeout, and sets the rest of their allowance. 0 stands for the usual number.
	Gaps int
}

// Request asks for a cut.
type Request struct {
	Sizes
	// Old is how many steps it takes, with step 0.
	Old     int
	Steps   []Step
	Sources []Source
	// MostSteps and MostSources bound what it leaves of the old ones, as far as it can.
	MostSteps, MostSources int
}

// Step is a step's place among those of its source.
type Step struct {
	Source, Previous int32
	// Detached says that it is old, and that no event can name it. Linked says that it follows more than the previous one.
	Detached, Linked bool
}

// Source says how likely one is to go on.
type Source struct {
	Last    int32  // its latest step
	Process string // of which it is a generation, if any
	Idle    byte   // how many cuts in a row have found no new event
	// Active says that it must keep a border, and Stays only that it must not be retired.
	Active, Stays bool
	// Waits says that it has an event which is not ready, Regular that it has several ready ones, and Retired that it stands for retired generations.
	Waits, Regular, Retired bool
}

// Pending is what a monitor still waits for, which a cut must leave possible.
type Pending interface {
	// Open yields the open instances that have triggers, and CountOpen counts all.
	Open(yield func(Instance) bool)
	CountOpen() int
	// Evict ends one for lack of room, and owes its verdict. Pay gives those that the portion has room for.
	Evict(Instance)
	Pay()
	// Owed yields the sources of the triggers whose verdicts are still to come.
	Owed(yield func(source int) bool)
	// Needed yields what the events that are not ready follow, those of the newest first.
	Needed(yield func(Need) bool)
	// Missed reports whether a fact came too late to count for an instance. Late has those that an earlier try may yet make count.
	Missed(in Instance, f int) bool
	Late() bitset.Set
	// Emitted returns when an answer was, or 0 if the monitor has not kept that.
	Emitted(f int) time.Duration

	// LeavesOut reports whether a rule is withdrawn, and sees to it that it stays so.
	LeavesOut(rule *rules.Rule) bool
	// AppendValues appends bytes that are equal only for facts with equal values in a role. It reads no piece.
	AppendValues(b []byte, f int, role *rules.Role) []byte
	// Stamp returns a fact's own time, or zero if that is not at hand.
	Stamp(f int) time.Time
}

// Instance is an open one.
type Instance struct {
	Number, Trigger int
	Rule            *rules.Rule
	Awaits          bool // it has no answer yet
}

// Need is an event that another waits for or follows.
type Need struct {
	Source int
	Step   int32 // that holds for it
	Closed bool  // the other has timed out
}

// Plan returns the cut that a request leads to, or nil if the work is stopped. The past changes only when that is applied.
func (p *Past) Plan(r Request, pending Pending) *Plan {
	c := &cutter{past: p, Request: r, pending: pending, facts: p.g.FactsBelow(r.Old), key: p.key, rules: p.rules, g: p.g, search: p.search, work: p.work}
	for _, stage := range []func(){c.evictOldest, c.findParents, c.findViews, c.divideAndKeep, c.findCovers} {
		if stage(); c.work.Stopped() {
			return nil
		}
	}
	return newPlan(c)
}

// cutter works out one cut. All its numbers are those from before that.
type cutter struct {
	Request
	past    *Past
	pending Pending
	facts   int // those below are old

	key    Key
	rules  *rules.Entity
	g      *order.Graph
	search *search.Search
	work   *effort.Meter

	parents [][]int32 // for each step, those that it directly follows
	owners  owners
	changes []shareSet // for each step, the shares that can tell it from its source's previous one
	// pinning has the shares whose open triggers are borders, unpinned those whose may not be, and crowded those that are short of room.
	pinning, unpinned, crowded shareSet
	// lavish has those with a rule that keepsWhole, and frugal those that have no room for that.
	lavish, frugal shareSet

	stays   bitset.Set // the sources that are not retired
	borders bitset.Set // of steps
	// futures has one for each old step, in forest. Its row is a set of its borders, which takes borderWords, and then one of its facts.
	futures            []future
	forest             bitset.Forest
	lastRow            bitset.Set
	borderWords, width int

	cohorts  []cohort
	cohortOf []int32   // by fact
	covers   [][]cover // for each old step

	kept     []bitset.Set // by term
	standIns map[member]search.StandIn
	losses   map[lossKey]loss
	doubted  []doubts
	markers  *blocking        // the last that markersOf gave
	numbers  map[string]int32 // see numberOf
	encoded  []byte           // scratch memory for kindOf
}

// evictOldest gives up the instances for whose triggers the cut has no room.
func (c *cutter) evictOldest() {
	triggers := make([]bitset.Set, len(c.rules.Shares))
	for in := range c.pending.Open {
		if in.Trigger < c.facts {
			triggers[in.Rule.Share].Add(in.Trigger)
		}
	}
	claims := make([]claim, len(triggers))
	for share, facts := range triggers {
		claims[share] = claim{share: share, facts: slices.Collect(facts.Members())}
	}
	c.ration(claims, c.Open)
	for in := range c.pending.Open {
		if x := &claims[in.Rule.Share]; x.granted < len(x.facts) && in.Trigger <= x.facts[x.granted] && in.Awaits {
			c.pending.Evict(in)
		}
	}
	c.pending.Pay()
	c.work.AllowAll()
}
