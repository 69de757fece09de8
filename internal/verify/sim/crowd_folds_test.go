package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
)

func TestHomeFoldsForACrowdAndNotForOneHost(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 20, 1)
	c.Net.Delay = 10 * ms
	for _, w := range c.writers {
		c.After(c.Between(0, 40*ms), func() { c.write(w) })
	}
	c.Run(500 * ms)
	for _, w := range c.writers {
		w.longest = 0
	}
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
