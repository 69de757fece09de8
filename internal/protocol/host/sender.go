package host

import (
	"math"
	"time"

	"rove.example/rove/internal/model/request"
)

const (
	// A sender may save up the credit for creditLasts at its usual rate, and lightBurst events more.
	lightBurst  = request.SmallBatch
	creditLasts = 500 * time.Millisecond
	// One with a backlog spends its credit only once in a round. With less than several rounds' worth, it would never catch up.
	backlogCreditLasts = 8 * roundTime
	// A sender's usual rate is its mean over about usualOver of calm. Calm begins calmAfter the queue was last backed up.
	usualOver, calmAfter = 2 * time.Second, 2 * time.Second
	// A sender is steady once it has seen steadyAfter of calm.
	steadyAfter = time.Second
	// A sender earns up to usualFactor times its usual rate, as long as all that comes to at most usualShare of the throughput.
	usualFactor, usualShare = 2, 0.8
)

// sender is what the queue knows of one. Its credit buys places ahead of all backlogs. It earns that by its usual
// rate, and while it has no backlog by the share that it would get anyway. So an overload stays with the senders that are new or have grown.
type sender struct {
	seenAt  time.Duration
	firstAt time.Duration // the queue's calmTime when it came
	usual   calmRate
	credit  float64 // in events
	earned  earnings

	quota           int
	queued          int     // its batches that are paced
	weight, counted float64 // its weight now, and as the queue's sum has it
}

// earnings are two totals that only grow. A sender earns by how far they have moved since it last looked.
type earnings struct {
	share float64 // the events that a backlogged sender of weight 1 would have had
	usual float64 // seconds at a sender's usual rate
}

func (s *sender) earn(now earnings, backlogged bool) {
	most := s.usual.perSecond * backlogCreditLasts.Seconds()
	s.credit += s.usual.perSecond * (now.usual - s.earned.usual)
	if !backlogged {
		s.credit, most = s.credit+now.share-s.earned.share, s.usual.perSecond*creditLasts.Seconds()+lightBurst
	}
	s.credit, s.earned = min(s.credit, most), now
}

// spend reports whether the credit was enough.
func (s *sender) spend(events int) bool {
	enough := s.credit >= float64(events)
	s.credit = max(0, s.credit-float64(events))
	return enough
}

// calmRate is a mean rate of events, on a clock that runs only in calm.
type calmRate struct {
	perSecond float64
	at        time.Duration
}

func (r *calmRate) add(events int, calmTime time.Duration) {
	if calmTime != r.at {
		r.perSecond, r.at = r.perSecond*math.Exp(-float64(calmTime-r.at)/float64(usualOver)), calmTime
	}
	r.perSecond += float64(events) / usualOver.Seconds()
}
