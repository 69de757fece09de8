package scenario

import (
	"fmt"
	"slices"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
)

const (
	noDrops    audit.Promise = "A burst drops nothing"
	overflowed audit.Promise = "The buffer did overflow, for a key's only event too"
	drainLimit               = 5 * time.Second
	mebibyte                 = 1 << 20
)

func prepareBurst(s *stage) {
	if s.Rate == 0 {
		s.config.Rate = pick(s, 1000.0, 25_000.0)
	}
	s.config.Live = int(s.config.Rate * pick(s, 0.15, 0.7))
	s.config.Burst = audit.Burst(pick(s, 3*time.Second, 18*time.Second), pick(s, 2*time.Second, 10*time.Second))
}

// burst compares other keys' waits in the burst with those just before. The hub is the first node.
func burst(s *stage) {
	plan, hub := s.config.Burst, s.equipped()[0]
	until := func(t time.Duration) { s.sleep(s.LoadBegan + t - s.Now()) }
	defer s.countFailovers()()
	until(plan.At - plan.For*2/3)
	c := s.releaseCanaries(hub)
	until(plan.At)
	before, hops, memory := c.nextRound(), s.metric(hub, "rove_hops_total"), s.metric(hub, residentBytes)
	peak := memory
	for s.Now() < s.LoadBegan+plan.At+plan.For && s.ctx.Err() == nil {
		peak = max(peak, s.metric(hub, residentBytes))
		s.sleep(200 * time.Millisecond)
	}
	during, ended := c.nextRound(), time.Now()
	backlog := map[*audit.History]int{}
	for _, h := range s.Histories() {
		if sent, acked := h.Progress(); acked < sent {
			backlog[h] = sent
		}
	}
	s.await(patience, func() bool {
		for h, sent := range backlog {
			if _, acked := h.Progress(); acked >= sent {
				delete(backlog, h)
			}
		}
		return len(backlog) == 0
	})
	drained := time.Since(ended)
	c.stop()
	s.Assert(noDrops, s.countDrops() == 0, "%d events were dropped", s.countDrops())
	calm, busy := before.all.Percentile(99), during.all.Percentile(99)
	s.measure(
		atLeast("hops to the hub in the burst", int(s.metric(hub, "rove_hops_total")-hops), pick(s, 100, plan.Parcels)),
		audit.Wait("time to drain after the burst", drained, drainLimit),
		audit.Wait("other keys' p99 before the burst", calm, 0),
		audit.Wait("other keys' p99 in the burst", busy, 2*calm),
		audit.Figure{Name: "the hub's memory before the burst, and at its peak", Value: fmt.Sprintf("%.0f MiB, %.0f MiB", memory/mebibyte, peak/mebibyte)})
}

const residentBytes = "process_resident_memory_bytes"

func (s *stage) metric(n *local.Node, name string) float64 {
	metrics, err := n.Client().Metrics(s.ctx)
	s.must("reading the metrics of "+n.Name, err)
	return metrics[name]
}

func (s *stage) countDrops() int {
	drops := 0
	for _, h := range s.Histories() {
		drops += h.Dropped()
	}
	return drops
}

// prepareOverflow ties the first machine's clients to its node, and gives them small buffers.
func prepareOverflow(s *stage) {
	s.config.LibraryShare, s.config.PendingTimeout = 1, pick(s, 4*time.Second, 15*time.Second)
	s.config.Tune = func(machine int, o *client.Options) {
		if machine == 0 {
			o.Nodes, o.BufferBytes = o.Nodes[:1], 256<<10
			if s.config.Tolerance.Unlisted {
				o.DropBytes = 4 << 10
			}
		}
	}
}

func prepareFilter(s *stage) {
	prepareOverflow(s)
	s.config.Tolerance.Unlisted = true
}

func overflowUnder(b breakage) func(*stage) {
	return func(s *stage) {
		victim := s.equipped()[0]
		b.start(s, victim)
		s.sleep(pick(s, 500*time.Millisecond, 4*time.Second))
		// Each of these keys has one event, and there are more than the buffer holds.
		keys := s.newKeys(1000)
		for _, e := range steps(keys, "scanned") {
			e.Attrs = fmt.Appendf(nil, `{"note":"%0600d"}`, 0)
			s.Emit(0, e)
		}
		s.sleep(pick(s, time.Second, 2*time.Second))
		b.end(s, victim)
		s.awaitHealth()
		s.rest()
		s.StopLoad()

		dropped := slices.DeleteFunc(keys, func(key string) bool { return s.History(key).Dropped() == 0 })
		s.Assert(overflowed, len(dropped) > 0, "none of 1,000 events was dropped")
		if s.config.Tolerance.Unlisted {
			s.send(s.anyNode().Client(), steps(dropped, "pinged")...) // a filter marks a monitor at its birth
		}
		s.awaitMarks(dropped, verdict.Dropped, patience)
		counted := func() bool { return int(s.metric(victim, "rove_events_dropped_total")) == s.countDrops() }
		s.Assert(audit.Counted, s.await(patience/4, counted), "%s counts %v drops, not %d",
			victim.Name, s.metric(victim, "rove_events_dropped_total"), s.countDrops())
	}
}

// stalledSubscriber makes more verdicts than the sockets of readers that never read can hold.
func stalledSubscriber(s *stage) {
	for _, n := range s.nodes() {
		if stream, err := n.Client().Verdicts(s.ctx, apiclient.Query{Follow: true}); s.must("subscribing", err) {
			defer stream.Close()
		}
	}
	sender, watched := s.anyNode(), s.anyNode()
	memory := s.metric(watched, residentBytes)
	c, keys := s.releaseCanaries(sender), s.newKeys(pick(s, 3000, 15_000))
	for seq := 1; seq <= 10; seq++ {
		events := steps(keys, "released")
		for i := range events {
			events[i].Seq = uint64(seq)
		}
		s.send(sender.Client(), events...)
	}
	s.rest()
	waits := c.nextRound()
	c.stop()
	s.measure(
		audit.Wait("longest wait of other keys", waits.all.Longest(), affectedLimit),
		audit.Figure{Name: "a node's memory before and after", Value: fmt.Sprintf("%.0f MiB, %.0f MiB", memory/mebibyte, s.metric(watched, residentBytes)/mebibyte)})
}
