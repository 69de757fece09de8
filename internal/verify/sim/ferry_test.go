package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/short"
)

// ferryStage has two hosts without seats, which have been advised to ferry events of the types a and b.
func ferryStage(t *testing.T) (s *stage, x, y *Node) {
	t.Helper()
	w := New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: Timeouts, Sizes: env.Sizes{AlwaysFerry: true}})
	x, y = w.AddNode(false), w.AddNode(false)
	s = stageOn(t, w)
	s.Deferrable, s.SyncTime = 1, 20*time.Microsecond
	for _, host := range []*Node{x, y} {
		s.ack(host, ev(host.Name, "a", "p", 1), ev(host.Name, "b", "p", 2))
	}
	s.missBeat()
	return s, x, y
}

func after(last *Node, e event.Event) event.Event {
	e.Hint = uint32(last.Core.Control().Self())
	return e
}

func TestNobodyWaitsForTheFerry(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(s *stage, x, y *Node){
		"its sender":                func(_ *stage, x, _ *Node) { x.Hurry() },
		"a verdict here":            func(s *stage, x, _ *Node) { s.submit(x, ev("k", "c", "p", 2)) },
		"a verdict at another host": func(s *stage, x, y *Node) { s.submit(y, after(x, ev("k", "c", "p", 2))) },
		"a verdict two hosts on": func(s *stage, x, y *Node) {
			s.submit(y, after(x, ev("k", "b", "p", 2)))
			s.submit(s.backup, after(y, ev("k", "c", "p", 3)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, x, y := ferryStage(t)
			s.Net.Blocked = func(_, _ *Node, frame []byte) bool { return frame[0] == peerproto.Routed }
			first := s.submit(x, ev("k", "a", "p", 1))
			s.wantAnswered(limits.LongestDeferral+10*ms, false, first)
			interrupt(s, x, y)
			s.wantAnswered(5*ms, true, first)
		})
	}
}

func TestAnEventThatIsAwaitedBeforeItComesTakesNoFerry(t *testing.T) {
	t.Parallel()
	s, x, y := ferryStage(t)
	s.submit(y, after(x, ev("k", "c", "p", 2)))
	s.Run(5 * ms)
	s.wantAnswered(5*ms, true, s.submit(x, ev("k", "a", "p", 1)))
}

func TestAFerriedRepeatBlocksNoKey(t *testing.T) {
	t.Parallel()
	s, x, y := ferryStage(t)
	release := s.hold(func(_, _ *Node, frame []byte) bool { return frame[0] == peerproto.Routed })
	s.ack(x, ev("k", "a", "p", 1))
	s.ack(y, ev("k", "c", "p", 2))
	release()
	s.Run(3 * limits.FerryRound)
	s.wantAnswered(5*ms, true, s.submit(y, ev("k", "c", "p", 3)))
}

// ferryTrial has parcels whose events are far enough apart for the ferry. Run checks every verdict.
func ferryTrial() Trial {
	return Trial{Seed: *firstSeed, Nodes: 36, Holders: 36, Shards: 144, Rate: 36 * 250, Life: 10 * time.Second, For: time.Second, Deferrable: 1}
}

func runTrial(t *testing.T, trial Trial) (f Figures, framesAnEvent float64) {
	t.Helper()
	f, err := trial.Run()
	if err != nil {
		t.Fatal(err)
	}
	framesAnEvent = f.Loaded.Sum(func(c Counts) uint64 { return c.Frames }) / f.Loaded.Sum(func(c Counts) uint64 { return c.Events })
	t.Logf("%.2f frames an event, p99 %v, slowest %v, %d hubs, %d missed, %d late", framesAnEvent, f.Latency(0.99), f.Latency(1), f.Hubs, f.Missed, f.Late)
	return f, framesAnEvent
}

func bundlesInARound(f *Figures) float64 {
	return f.Loaded.Sum(func(c Counts) uint64 { return c.ByCause[forBundle] }) / float64(len(f.Loaded.Nodes)) / float64(f.Loaded.Length/limits.FerryRound)
}

func TestTheFerryRunsOnlyWhereItPays(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*Trial)
		runs   bool
	}{
		"events far apart":   {func(*Trial) {}, true},
		"chains of calls":    {func(c *Trial) { c.Life, c.For = 60*ms, 2*time.Second }, false},
		"a quiet cluster":    {func(c *Trial) { c.Rate /= 10 }, false},
		"a few busy holders": {func(c *Trial) { c.Holders, c.Life = 5, 60*ms }, false},
		"a small cluster":    {func(c *Trial) { c.Nodes, c.Holders, c.Rate = 9, 9, c.Rate/4 }, false},
		"senders that wait":  {func(c *Trial) { c.Deferrable, c.Rate = 0, c.Rate/3 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := ferryTrial()
			trial.Skew = new(0.0)
			c.change(&trial)
			f, frames := runTrial(t, trial)
			onTheBeat := time.Duration(trial.Deferrable) * limits.Beat
			if bundles := bundlesInARound(&f); c.runs != (bundles > 0.1) || c.runs && frames > 1.7 || f.Latency(0.99) > onTheBeat+15*ms {
				t.Errorf("a node sent %.2f bundles in a round", bundles)
			}
		})
	}
}

func TestLatenessDoesNotMultiplyTheFerrysFrames(t *testing.T) {
	t.Parallel()
	trial := ferryTrial()
	trial.Prepare = func(w *World) {
		w.Net.Blocked = func(_, to *Node, frame []byte) bool {
			late := frame[0] == peerproto.Routed && w.chance(0.2)
			if late {
				frame = slices.Clone(frame)
				w.After(w.Between(30*ms, 50*ms), func() { to.Do(func(c *core.Core) { _ = c.Receive(frame) }) })
			}
			return late
		}
	}
	if f, _ := runTrial(t, trial); bundlesInARound(&f) < 2 || bundlesInARound(&f) > 3 {
		t.Errorf("a node sent %.2f bundles in a round", bundlesInARound(&f))
	}
}

// The sick machines hold no shards and take no events, so they can harm others only as carriers.
func TestASickCarrierLeavesVerdictsPrompt(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for name, fault := range map[string]func(*Node){
		"dead":       (*Node).PowerOff,
		"deaf":       func(n *Node) { n.Cut(false, true) },
		"stuttering": func(n *Node) { n.Stutter(50*ms, 100*ms) },
		"late link":  func(n *Node) { n.Sick.Delay = 40 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := ferryTrial()
			trial.Prepare = func(w *World) {
				well, from := map[*Node]bool{w.AddNode(false): true, w.AddNode(false): true}, w.Now+trial.Life*5/4
				w.Net.Blocked = func(_, to *Node, frame []byte) bool {
					if well[to] && w.Now >= from && frame[0] == peerproto.Routed { // its turn begins
						well[to] = false
						w.After(0, func() { fault(to) })
					}
					return false
				}
			}
			f, frames := runTrial(t, trial)
			if f.Latency(0.99) > limits.Beat+10*ms || f.Latency(1) > limits.Beat+20*ms || frames > 2.5 || f.Late+f.Missed == 0 {
				t.Error("a limit is missed, or the ferry met no fault")
			}
		})
	}
}

// Packets cost so much here that direct frames would fill every node several times.
func TestTheFerryCarriesWhatDirectFramesCannot(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		rate, deferrable float64
		p99              time.Duration
	}{{100_000, 0, 150 * ms}, {100_000, 1, 150 * ms}, {300_000, 1, 400 * ms}} {
		t.Run(fmt.Sprint(c.rate, c.deferrable), func(t *testing.T) {
			t.Parallel()
			f, frames := runTrial(t, Trial{
				Seed: *firstSeed, Nodes: 48, Holders: 48, Shards: 192, Rate: c.rate, Life: 300 * ms, For: 300 * ms, Skew: new(0.0),
				Deferrable: c.deferrable, Costs: Costs{Frame: 100 * time.Microsecond, Event: 50 * time.Microsecond},
			})
			if f.Hubs < 24 || frames > 1.5 || len(f.Latencies) == 0 || f.Latency(0.99) > c.p99 {
				t.Error("a limit is missed")
			}
		})
	}
}

// Direct frames would fill these nodes, so all become hubs until the homes have learnt what may wait. Few should stay so.
func TestASuddenLoadSettlesOnTheFerry(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const nodes = 100
	f, _ := runTrial(t, Trial{
		Seed: *firstSeed, Nodes: nodes, Holders: nodes, Shards: 4 * nodes, Rate: 1000 * nodes, Life: 10 * time.Second, Warmup: 2 * time.Second, For: 400 * ms,
		Skew: new(0.4), Deferrable: 1, RoundTrip: ms, Costs: Costs{Frame: 100 * time.Microsecond, Event: 50 * time.Microsecond},
	})
	if p99 := f.Seconds[0].Latency(0.99); f.Hubs > nodes/4 || p99 > 150*ms {
		t.Errorf("the p99 is %v, with the verdicts that came after the load", p99)
	}
}
