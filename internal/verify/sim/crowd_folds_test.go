package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

func TestHomeFoldsForACrowdAndNotForOneHost(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 20, 1)
	c.keepCrowded()
	c.Run(time.Second)
	c.wantServed(c.writers, 7*c.Net.Delay, 0.75) // two round trips, and a third for a host that comes alone
	c.stopped = true
	c.Run(200 * ms)
	commits := c.count(peerproto.KindCommit)
	c.ack(c.writers[0].node, ev("shared", "e", "alone", 1))
	if *commits != 1 {
		t.Errorf("a host that was alone sent %d commits", *commits)
	}
}

func TestHomeFoldsForACrowdAfterARestore(t *testing.T) {
	t.Parallel()
	for _, marking := range []bool{true, false} {
		c := newCrowd(t, 20, 1)
		c.restoreInPlace()
		c.await(time.Minute, "the cluster is whole", c.Healthy)
		if !marking {
			(&Workload{world: c.World}).stopMarking()
		}
		c.Net.Delay = 10 * ms
		for _, w := range c.writers {
			c.After(c.Between(0, 40*ms), func() { c.write(w) })
		}
		c.Run(time.Second)
		for _, w := range c.writers {
			w.longest = 0
		}
		c.Run(time.Second)
		c.wantServed(c.writers, 7*c.Net.Delay, 0.75)
	}
}

// Every verdict is a portion, and in half of the runs every value is a piece.
func TestRandomFaultsWithCrowdsOnLargeKeys(t *testing.T) {
	t.Parallel()
	eachSeed(t, max(1, *seeds/20), func(seed uint64) error {
		sizes := env.Sizes{Portion: 1}
		if seed%2 == 0 {
			sizes.Encoding = monitor.EverythingApart
		}
		return playCrowds(Rules, Options{Seed: seed, Sizes: sizes})
	})
}

func TestHomeLeavesCostlyFoldsToHosts(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 10, 1)
	rule := "  - {name: slow, when: t as t, require: x as x, where: string(t.blob + x.blob + t.blob + x.blob + t.blob + x.blob + t.blob + x.blob) == x.blob}\n"
	if err := c.PutRules(crowdRules + rule); err != nil {
		t.Fatal(err)
	}
	const facts = 9000
	for i := range uint64(facts) {
		e := ev("shared", "x", "s", i+1)
		e.Attrs = fmt.Appendf(nil, `{"blob":"%d"}`, i)
		c.home.Submit(e, func(request.Result) {})
	}
	c.Run(2 * time.Second)
	c.Net.Delay = 10 * ms
	commits, answers := c.count(peerproto.KindCommit), []*answer{}
	for _, w := range c.writers {
		c.Run(5 * ms)
		e := ev("shared", "t", w.node.Name, 1, ev("shared", "x", "s", facts).ID)
		e.Attrs = fmt.Appendf(nil, `{"blob":%q}`, w.node.Name)
		answers = append(answers, c.submit(w.node, e))
	}
	for _, a := range answers {
		c.expect(a, request.Acked)
	}
	m, err := c.lookup(c.home, "shared")
	if err != nil || m.Events != facts+uint64(len(c.writers)) || len(m.Verdicts) != len(c.writers) || *commits < 2 {
		t.Errorf("after %d commits of hosts, the monitor has %d events and %d verdicts (%v)", *commits, m.Events, len(m.Verdicts), err)
	}
}

// keepCrowded has all writers write, so far from the home that it always folds for them.
func (c *crowd) keepCrowded() {
	c.Net.Delay = 10 * ms
	for _, w := range c.writers {
		c.After(c.Between(0, 40*ms), func() { c.write(w) })
	}
	c.Run(500 * ms)
	for _, w := range c.writers {
		w.longest = 0
	}
}

// Each answer is refused in time, and tried again too late at a host that knows nothing of that.
func TestADelegatedRetryCountsFromItsEmit(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 20, 1)
	c.putRules(crowdRules + "  - {name: prompt, when: ask, expect: answer, within: 2s}\n")
	var answers []event.Event
	quiet := c.writers[10:]
	c.writers = c.writers[:10]
	for _, w := range quiet {
		c.ack(c.home, ev("shared", "ask", "asker-"+w.node.Name, 1))
		answers = append(answers, ev("shared", "answer", "asker-"+w.node.Name, 2))
	}
	c.keepCrowded()
	c.spares[0].Refuse(0, answers...)
	c.Run(2 * time.Second)
	for i, w := range quiet {
		c.Run(13 * ms)
		c.submit(w.node, answers[i])
	}
	c.stopped = true
	c.Run(2 * limits.RefusedLease)
	c.wantVerdicts(slices.Repeat([]string{"shared prompt satisfied"}, len(answers))...)
}

func TestACrowdedKeyTakesAPutForExistingKeys(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 20, 1)
	put := func(text string, existingKeys bool) {
		had := len(c.View().Rules)
		(&Workload{world: c.World}).putSet(rulebook.Default, text, existingKeys)
		c.await(time.Second, "the set is stored", func() bool { return len(c.View().Rules) > had })
		c.Run(200 * ms)
	}
	put(crowdRules, false)
	c.keepCrowded()
	put(crowdRules+"  - {name: added, never: \"f[attrs.n == 1]\"}\n", true)
	c.ack(c.writers[0].node, ev("shared", "f", "s", 1))
	c.wantVerdicts("shared added violated")
	c.wantServed(c.writers, 15*c.Net.Delay, 0.75) // a lease for each would take 40
}
