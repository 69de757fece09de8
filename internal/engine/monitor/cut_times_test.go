package monitor

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

// delivery is a try of an event, and when it is folded.
type delivery struct {
	event.Event
	at       time.Duration
	happened time.Duration // which only a backlog's event states
}

// timedRule waits for seconds, so that the delays of a history decide.
func (g *generator) timedRule() string {
	if g.chance(60) {
		return fmt.Sprintf("when: %s as t; expect: %s as x; order: any; within: %s%s",
			g.oneOf("a", "c", "c"), g.oneOf("b", "b", "(a | b)"), g.oneOf("2s", "10s"), g.oneOf("", "; where: x.n == t.n", "; where: x.n == t.n"))
	}
	spec := g.ruleWith(g.oneOf("order", "order", "until", "expr"), 2)
	return strings.NewReplacer("1h", "10s", "0.03125d", "3s", "1800", "2", "30m", "5s").Replace(spec)
}

// deliveries gives a history its emit times. Some sources lag, some tries state no age, and some events are a connector's backlog.
func (g *generator) deliveries(history []event.Event, start time.Duration, retries int) (all []delivery) {
	upTo := func(d time.Duration) time.Duration { return time.Duration(g.Int64N(int64(d) + 1)) }
	pace, lags := time.Duration(g.oneOfInts(300, 1000, 3000))*time.Millisecond, map[string]time.Duration{}
	ageless, repeats, backlog := retries+g.oneOfInts(0, 20, 50), retries+g.oneOfInts(0, 50), g.oneOfInts(0, 0, 0, 40)
	founded, undated := time.Unix(1_700_000_000, 0), g.chance(30) // a replay does not say when it sent an event
	for _, e := range history {
		start += upTo(pace)
		if _, known := lags[e.Source]; !known {
			lags[e.Source] = upTo(time.Duration(g.oneOfInts(0, 0, 5, 28, 60)) * time.Second)
		}
		e.Emitted, e.Replayed, e.Time = start, false, nil
		if g.chance(backlog) {
			e.Emitted += lags[e.Source]
			if e.Backdate(founded.Add(start), founded.Add(e.Emitted)); undated {
				e.Time = fmt.Append(nil, founded.Add(start).Unix())
			}
		}
		for at := start + lags[e.Source]; ; at += upTo(8 * time.Second) {
			try := delivery{sealed(e), at, start}
			if g.chance(ageless) {
				try.Emitted = at
			}
			if all = append(all, try); !g.chance(repeats) {
				break
			}
		}
	}
	slices.SortStableFunc(all, func(a, b delivery) int { return int(a.at - b.at) })
	return all
}

// deliver returns the verdicts once all deadlines have passed. They fire late, as they do while events may be on their way.
func (l *live) deliver(all []delivery, holdBack time.Duration) []verdict.Verdict {
	var due time.Duration
	for _, d := range all {
		if l.now = d.at; due != 0 && due <= d.at-holdBack {
			l.step(func(m *Monitor) { m.Expire(d.at - holdBack) })
		}
		due = l.step(func(m *Monitor) { m.Fold(&d.Event, d.at, timeout) }).Deadline
	}
	l.pass(time.Hour)
	return l.verdicts
}

// timedCase is random rules and tries, and two monitors for them, of which one makes cuts.
type timedCase struct {
	*generator
	seed       int
	text       []byte
	events     []event.Event // each after its past
	tries      []delivery
	holdBack   time.Duration
	whole, cut *live
}

// newTimedCase makes one to three times so many events. retries adds to the percentages of tries that state no age, and that are repeated.
func newTimedCase(t *testing.T, seed, events, retries int) *timedCase {
	g := &generator{Rand: rand.New(rand.NewPCG(uint64(seed), 9))}
	g.values = g.oneOfInts(2, 5, 10)
	text := document([]string{g.timedRule(), g.oneOf(g.timedRule(), g.rule(2))}[:1+g.IntN(2)]...)
	c := &timedCase{generator: g, seed: seed, text: text, whole: newLive(t, text), cut: newLive(t, text)}
	c.cut.pieces.cuts = CutSizes{Recent: 1 + g.IntN(10), Idle: g.oneOfInts(0, 3, 20), Facts: g.oneOfInts(4, 1000, 1000, 1000), Open: 1000}
	c.events = g.history(events+g.IntN(2*events), false)
	if seed%2 == 0 {
		c.events = g.soManyFlows(2+g.IntN(4), len(c.events), 0)
	}
	c.tries, c.holdBack = g.deliveries(c.events, c.whole.now, retries), time.Duration(g.oneOfInts(0, 6))*time.Second
	return c
}

func (c *timedCase) String() string {
	lines := fmt.Appendf(nil, "seed %d, %+v, held back by %v\n%s", c.seed, c.cut.pieces.cuts, c.holdBack, c.text)
	for _, d := range c.tries {
		lines = append(event.AppendJSON(fmt.Appendf(lines, "at %v, emitted at %v: ", d.at, d.Emitted), &d.Event), '\n')
	}
	return string(lines)
}

// The same tries at the same times give the same verdicts with and without cuts, or else "limit".
func TestNoCutChangesWhetherAnAnswerWasInTime(t *testing.T) {
	t.Parallel()
	seen, limited, total := map[verdict.Reason]int{}, 0, 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/3; seed++ {
		c := newTimedCase(t, seed, 20, 0)
		truth := c.whole.deliver(c.tries, c.holdBack)
		problem, n := c.misjudged(c.whole.rules, c.cut.deliver(c.tries, c.holdBack), truth)
		if problem != "" {
			t.Fatalf("%s\n%v", problem, c)
		}
		for _, v := range truth {
			seen[v.Reason]++
		}
		limited, total = limited+n, total+len(truth)
	}
	t.Logf("%d of %d verdicts were limited; without cuts they were %v", limited, total, seen)
	if *seeds > 100 && (limited > total/4 || min(seen[verdict.Match], seen[verdict.Overdue]) < total/10) {
		t.Error("that tests too little")
	}
}

// Both answers are timely, and the trigger is read long after its time has run out.
func TestACompactionKeepsTheTimeOfALiveAnswerToABacklog(t *testing.T) {
	l, founded := newLive(t, document(`when: t; until: count("a") >= 2; within: 10s`)), time.Unix(1_700_000_000, 0)
	events, asked := script("log:1 t; x:1 a log:1; x:2 a"), l.now
	l.now += time.Minute
	events[0].Emitted, events[1].Emitted, events[2].Emitted = l.now, asked+time.Second, asked+2*time.Second
	events[0].Backdate(founded.Add(asked), founded.Add(l.now))
	l.fold(events[:2]...)
	l.step((*Monitor).compact)
	l.fold(events[2])
	l.want("r0 log:1 satisfied")
}

// The first try states no age, and so is late. The timely one comes after cuts have taken the event.
func TestATimelyTryOfACutAnswerIsNeverCalledOverdue(t *testing.T) {
	l := newLive(t, document("when: t; expect: a; within: 10s"))
	l.pieces.cuts = CutSizes{Recent: 4, Facts: 100, Open: 100}
	events, asked := script("asker:1 t; x:1 a asker:1"), l.now
	l.fold(events[0])
	l.now += 12 * time.Second
	events[1].Emitted = l.now
	l.fold(events[1])
	for seq := 1; seq <= 40; seq++ {
		l.fold(newEvent("busy", seq, "b", ""))
	}
	events[1].Emitted = asked + time.Second
	l.fold(events[1])
	l.pass(time.Minute)
	l.want("*", "r0 asker:1 limit")
}
