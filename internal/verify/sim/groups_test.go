package sim

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// company is senders of very uneven rates, whose keys pass from one to another.
type company struct {
	*stage
	name   string
	random *rand.Rand
	boxes  []*outbox
	rate   int // events a second
	live   []event.ID
	sent   int
	paused bool // its busiest sender is
	unsent []parcel
	// waits has, by the second in which each event was emitted, how long it and its past took to be acknowledged.
	waits map[time.Duration][]time.Duration
	tails []*link
}

// link is an event whose successor is judged no sooner than itself.
type link struct {
	emitted       time.Duration
	acked, judged bool
	before, next  *link
}

const companySteps = 6

func (s *stage) startCompany(name string, firstSender, senders, live, rate int) *company {
	c := &company{stage: s, name: name, random: rand.New(rand.NewPCG(s.Rand.Uint64(), 0)), rate: rate, waits: map[time.Duration][]time.Duration{}}
	c.live, c.tails = make([]event.ID, live), make([]*link, live)
	for i := range senders {
		c.boxes = append(c.boxes, &outbox{node: s.Nodes[i%len(s.Nodes)], sender: request.Sender(firstSender + i)})
	}
	owed := 0
	var tick func()
	tick = func() {
		for owed += c.rate; owed >= 200; owed -= 200 {
			c.emit()
		}
		s.After(5*ms, tick)
	}
	tick()
	return c
}

func (c *company) emit() {
	slot := c.sent % len(c.live)
	step := c.sent/len(c.live) + slot
	sender := int(math.Pow(c.random.Float64(), 2) * float64(len(c.boxes)))
	e, l := ev(fmt.Sprint(c.name, slot, "-", step/companySteps), "scanned", fmt.Sprint(c.name, sender, "#", step%companySteps), 1), &link{emitted: c.Now}
	if step%companySteps > 0 && c.tails[slot] != nil {
		e.After, l.before = []event.ID{c.live[slot]}, c.tails[slot]
		l.before.next = l
	}
	c.sent, c.live[slot], c.tails[slot] = c.sent+1, e.ID, l
	p := parcel{e, func() {
		for l.acked = true; l != nil && l.acked && (l.before == nil || l.before.judged); l = l.next {
			second := l.emitted.Truncate(time.Second)
			l.judged, c.waits[second] = true, append(c.waits[second], c.Now-l.emitted)
		}
	}}
	if sender != 0 {
		c.boxes[sender].add(p)
	} else if c.unsent = append(c.unsent, p); !c.paused {
		for _, p := range c.unsent {
			c.boxes[0].add(p)
		}
		c.unsent = nil
	}
}

func (c *company) done() bool {
	judged := 0
	for _, waits := range c.waits {
		judged += len(waits)
	}
	return judged == c.sent
}

// waited returns a percentile for the events of some seconds.
func (c *company) waited(percent int, from, to time.Duration) time.Duration {
	var all []time.Duration
	for second := from.Truncate(time.Second); second < to; second += time.Second {
		all = append(all, c.waits[second]...)
	}
	slices.Sort(all)
	return all[(len(all)-1)*percent/100].Truncate(ms)
}

// The small company's busiest sender needs more than an equal share, and its pause makes the others early. The times here are simulated.
func TestASmallGroupOfSendersIsSparedAnothersPeak(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	known.InFewDraws(t, 100, "has waited with the large one", func(draw uint64) error {
		s := drawnSlowStage(t, draw, 5, 5)
		s.ByteTime = 4 * time.Microsecond
		large, small := s.startCompany("large", 100, 200, 5000, 2000), s.startCompany("small", 1, 10, 100, 250)
		s.Run(3 * time.Second)
		large.rate = 4700
		s.Run(3 * time.Second)
		small.paused = true
		s.Run(600 * ms)
		small.paused = false
		s.Run(1400 * ms)
		began := s.Now
		s.Run(4 * time.Second)
		ended := s.Now
		large.rate, small.rate = 0, 0
		s.await(time.Minute, "all events are acknowledged", func() bool { return large.done() && small.done() })
		t.Logf("the p99 is %v for the small company, and %v for the large", small.waited(99, began, ended), large.waited(99, began, ended))
		if large.waited(50, began, ended) < 2*time.Second {
			t.Fatal("the peak was no overload")
		}
		if small.waited(99, began, ended) > time.Second {
			t.Fatal("the small company has waited longer than the known bug makes it")
		}
		if small.waited(99, began, ended) > 500*ms {
			return errors.New("the small company has waited with the large one")
		}
		return nil
	})
}
