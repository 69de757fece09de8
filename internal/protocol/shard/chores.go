package shard

import (
	"time"

	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/replication"
)

const (
	// sliceLength is about how long chores hold the loop at a time, and so how long they hold up an event at one node.
	sliceLength = time.Millisecond
	// restFactor is how many times as long as a slice took the loop is then left to live traffic.
	restFactor = 3
	// A node that has had no traffic for quietAfter takes no rests, and its slices are quietFactor times as long.
	quietAfter, quietFactor = time.Second, 5
	// stepsPerTurn is how often a home goes on with a chore before the next one does. The store resumes a recent scan cheaply.
	stepsPerTurn = 16
)

// choreTurns passes one chore round the homes. That is work which nobody's commit waits for, and which reads much of their tables.
type choreTurns struct {
	budget *int
	step   func(*home) // spends some of the budget, unless the home has nothing to do
	// inOrder has the first homes finish before the others begin. It is for work that has an end, and waits for answers.
	inOrder bool
	next    int // counts the homes that have had their turn
	steps   int // in this turn
}

// chores runs them in slices. The budgets bound how much is done in a tick, but what that costs
// depends on the disk and the caches, so a slice ends by the clock. See journal/yielding-to-live-traffic.md.
type chores struct {
	marks  choreTurns
	losses choreTurns
	others []choreTurns
	turn   int
	// surveys are the repairs that late ticks have left behind with theirs, and surveyBudget is what those have taken.
	surveys      []*repair
	surveyBudget int

	sliceOver func() bool // that of the Set
	pending   bool        // there may be work, and budget for it
	restUntil time.Duration
	sliceEnd  time.Time // zero between slices
	traffic   uint64
	busyUntil time.Duration
}

// budget gives one of the budgets to a chore.
func (s *Set) budget(left *int) chore.Budget {
	return chore.Budget{Left: left, SliceOver: s.chores.sliceOver}
}

func (s *Set) listChores() {
	s.chores.sliceOver = s.sliceOver
	s.chores.marks = choreTurns{budget: &s.lateMarkBudget, step: (*home).markLate}
	s.chores.losses = choreTurns{budget: &s.indexBudget, step: (*home).reviewFirst, inOrder: true}
	s.chores.others = []choreTurns{
		{budget: &s.indexBudget, step: (*home).checkPieces},
		{budget: &s.indexBudget, step: (*home).review},
		{budget: &s.indexBudget, step: (*home).shortenDeadlines},
		{budget: &s.copyBudget, step: (*home).sendKeyChunks, inOrder: true},
		{budget: &s.sweepBudget, step: (*home).pruneCatalog},
		{budget: &s.findBudget, step: (*home).tendCatalog},
		{budget: &s.sweepBudget, step: (*home).walkSuspects},
		{budget: &s.sweepBudget, step: (*home).sweep},
		{budget: &s.sweepBudget, step: (*home).shed},
		{budget: &s.pruneBudget, step: (*home).prune},
	}
}

// choresDue is when the next slice should begin, or else later.
func (s *Set) choresDue(later time.Duration) time.Duration {
	if !s.chores.pending {
		return later
	}
	return min(s.chores.restUntil, later)
}

// Rest has the chores rest until a time at least, since another lane's have held the same goroutine. It returns when their rest ends.
func (s *Set) Rest(until time.Duration) time.Duration {
	s.chores.restUntil = max(s.chores.restUntil, until)
	return s.chores.restUntil
}

// doChores runs a slice, if one is due. Overdue marks, the search for lost states and the building of indexes go first, and the other chores take turns.
func (s *Set) doChores() {
	c, now := &s.chores, s.env.Now
	if !c.pending || now < c.restUntil {
		return
	}
	if traffic := s.env.Traffic(); traffic != c.traffic {
		c.traffic, c.busyUntil = traffic, now+quietAfter
	}
	length, rests := sliceLength, time.Duration(restFactor)
	if now >= c.busyUntil {
		length, rests = quietFactor*sliceLength, 0
	}
	began, unspent := s.env.Wall(), s.indexBudget
	// Marks are promised by a time. Where iterations are long, a slice of the usual length would leave them a tiny share.
	c.sliceEnd = began.Add(max(length, min(now-c.restUntil, lateTick)))
	over := s.runChore(&c.marks) || s.runChore(&c.losses) || s.surveyLate()
	if over {
		rests = min(rests, 1)
	}
	c.sliceEnd = began.Add(length)
	over = over || s.sliceOver() || s.buildIndexes()
	s.sweepBudget -= unspent - s.indexBudget
	for i := 0; i < len(c.others) && !over; i++ {
		c.turn++
		over = s.runChore(&c.others[c.turn%len(c.others)])
	}
	over = over || s.runChore(&c.marks) // those that the review has just found
	took := s.env.Wall().Sub(began)
	if !over && took < sliceLength/4 { // the other lanes would wake the node again for slices that are as empty
		took = 0
	}
	c.pending, c.sliceEnd, c.restUntil = over, time.Time{}, now+took+min(rests*took, lateTick)
}

// surveyLate makes up for what late ticks have taken from the repairs' surveys, and reports whether the slice is over.
func (s *Set) surveyLate() (over bool) {
	c, kept := &s.chores, s.indexBudget
	s.indexBudget = c.surveyBudget
	for len(c.surveys) > 0 && s.indexBudget > 0 && !over {
		if p := c.surveys[0]; p.over() || p.seat.log.State() != replication.Elected || !p.surveyFurther() {
			c.surveys, p.late = c.surveys[1:], false
		}
		over = s.sliceOver()
	}
	c.surveyBudget, s.indexBudget = s.indexBudget, kept
	return over
}

// runChore goes round the homes until none has work or the budget is spent, or else reports that the slice is over.
func (s *Set) runChore(c *choreTurns) (over bool) {
	if c.inOrder {
		c.next = 0
	}
	for idle := 0; idle < len(s.awakeHomes) && *c.budget > 0; {
		unspent := *c.budget
		c.step(s.awakeHomes[c.next%len(s.awakeHomes)])
		if *c.budget == unspent {
			idle, c.next, c.steps = idle+1, c.next+1, 0
			continue
		}
		idle, c.steps = 0, c.steps+1
		if c.steps == stepsPerTurn {
			c.next, c.steps = c.next+1, 0
		}
		if s.sliceOver() {
			return true
		}
	}
	return false
}

// sliceOver reports whether the chore that is running should stop.
func (s *Set) sliceOver() bool {
	return !s.chores.sliceEnd.IsZero() && s.env.Wall().After(s.chores.sliceEnd)
}
