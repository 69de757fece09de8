package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/known"
	"rove.example/rove/internal/verify/short"
)

// busyTrial has hosts with too many frames to send them direct. Run checks every verdict.
func busyTrial() Trial {
	return Trial{Seed: *firstSeed, Nodes: 48, Holders: 14, Shards: 56, Rate: 48 * 3000, Life: 300 * ms, For: 200 * ms, Deferrable: 1, Skew: new(0.0)}
}

func runTrial(t *testing.T, trial Trial) (f Figures, framesAnEvent float64) {
	t.Helper()
	f, err := trial.Run()
	if err != nil {
		t.Fatal(err)
	}
	framesAnEvent = f.Loaded.Sum(func(c Counts) uint64 { return c.Frames }) / f.Loaded.Sum(func(c Counts) uint64 { return c.Events })
	t.Logf("%.2f frames an event, p99 %v, slowest %v, %d nodes dense", framesAnEvent, f.Latency(0.99), f.Latency(1), f.Dense)
	return f, framesAnEvent
}

func bundlesAnEvent(f *Figures) float64 {
	return f.Loaded.Sum(func(c Counts) uint64 { return c.ByCause[forBundle] }) / f.Loaded.Sum(func(c Counts) uint64 { return c.Events })
}

func TestFramesAreForwardedOnlyWhereTheyAreMany(t *testing.T) {
	t.Parallel()
	allHold := func(c *Trial) { c.Nodes, c.Holders, c.Shards, c.Rate, c.For = 36, 36, 144, 36*250, time.Second }
	for name, c := range map[string]struct {
		change    func(*Trial)
		forwarded bool
	}{
		"busy hosts":         {func(*Trial) {}, true},
		"senders that wait":  {func(c *Trial) { c.Deferrable = 0 }, true},
		"events far apart":   {func(c *Trial) { allHold(c); c.Life = 10 * time.Second }, false},
		"chains of calls":    {func(c *Trial) { allHold(c); c.Life, c.For = 60*ms, 2*time.Second }, false},
		"a quiet cluster":    {func(c *Trial) { c.Rate /= 10 }, false},
		"a few busy holders": {func(c *Trial) { c.Holders, c.Rate = 5, c.Rate/4 }, false},
		"a small cluster":    {func(c *Trial) { c.Nodes, c.Holders, c.Rate = 9, 9, c.Rate/4 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := busyTrial()
			c.change(&trial)
			f, frames := runTrial(t, trial)
			limit := time.Duration(trial.Deferrable)*limits.Beat + 15*ms
			if c.forwarded {
				limit += 20 * ms
			}
			if bundles := bundlesAnEvent(&f); c.forwarded != (bundles > 0.01) || c.forwarded && frames > 1.7 || f.Latency(0.99) > limit {
				t.Errorf("an event took %.2f bundles", bundles)
			}
		})
	}
}

func TestLatenessDoesNotMultiplyBundles(t *testing.T) {
	t.Parallel()
	trial := busyTrial()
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
	if f, frames := runTrial(t, trial); bundlesAnEvent(&f) < 0.1 || frames > 1.7 {
		t.Errorf("an event took %.2f bundles", bundlesAnEvent(&f))
	}
}

// dearPackets are those of one-core machines. Holders have other cores too.
var dearPackets = Costs{Frame: 100 * time.Microsecond, HolderFrame: 30 * time.Microsecond, Event: 50 * time.Microsecond}

// A host sends two bundles in a stride, and direct frames until it is dense. Where all nodes are as weak as the hosts, their gateways are full too, and only just keep up.
func TestGatewaysCarryWhatDirectFramesCannot(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	for _, c := range []struct {
		holders          int
		rate, deferrable float64
		p99              time.Duration
	}{{16, 100_000, 0, 150 * ms}, {16, 100_000, 1, 150 * ms}, {16, 300_000, 1, 400 * ms}, {48, 100_000, 1, 400 * ms}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			costs := dearPackets
			if c.holders == 48 {
				costs.HolderFrame = 0
			}
			f, frames := runTrial(t, Trial{
				Seed: *firstSeed, Nodes: 48, Holders: c.holders, Shards: 192, Rate: c.rate, Life: 300 * ms, For: 300 * ms, Skew: new(0.0),
				Deferrable: c.deferrable, Costs: costs,
			})
			if f.Dense < 24 || c.holders == 48 && frames > 1.5 || len(f.Latencies) == 0 || f.Latency(0.99) > c.p99 {
				t.Error("a limit is missed")
			}
			const stride = 2 * ms
			for _, host := range f.Loaded.Nodes[c.holders:] {
				if bundles := host.ByCause[forBundle]; bundles > 2*uint64(f.Loaded.Length/stride+5) || host.Frames > 3*uint64(f.Loaded.Length/stride) {
					t.Errorf("a host has sent %d frames, and %d of them are bundles", host.Frames, bundles)
				}
			}
		})
	}
}

// All nodes are as weak as the hosts above. Their gateways are full, so verdicts are late but keep up.
func TestHoldersWithOneCoreCarryWhatDirectFramesCannot(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	steady := func(rate, deferrable float64) Trial {
		return Trial{Nodes: 48, Rate: rate, Life: 300 * ms, For: 300 * ms, Skew: new(0.0), Deferrable: deferrable}
	}
	for name, c := range map[string]struct {
		trial     Trial
		p99       time.Duration
		maxFrames float64
	}{
		"senders that wait": {steady(100_000, 0), 150 * ms, 1.5},
		"others":            {steady(100_000, 1), 150 * ms, 1.5},
		"thrice the rate":   {steady(300_000, 1), 400 * ms, 1.5},
		"a sudden load": {
			Trial{Nodes: 100, Rate: 100_000, Life: 10 * time.Second, Warmup: 2 * time.Second, For: 400 * ms, Skew: new(0.4), Deferrable: 1, RoundTrip: ms}, 150 * ms, 3,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := c.trial
			trial.Seed, trial.Holders, trial.Shards, trial.Costs = *firstSeed, trial.Nodes, 4*trial.Nodes, Costs{Frame: dearPackets.Frame, Event: dearPackets.Event}
			f, frames := runTrial(t, trial)
			if f.Dense < 24 || frames > c.maxFrames || len(f.Latencies) == 0 || f.Latency(0.99) > 2*time.Second {
				t.Error("a limit is missed")
			}
			var late error
			if f.Latency(0.99) > c.p99 {
				late = fmt.Errorf("the p99 is %v", f.Latency(0.99))
			}
			known.Bug(t, late, "the p99 is")
		})
	}
}

// Direct frames would fill the holders from the first moment.
func TestASuddenLoadSettlesOnGateways(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	const nodes = 100
	f, _ := runTrial(t, Trial{
		Seed: *firstSeed, Nodes: nodes, Holders: 12, Shards: nodes, Rate: 1500 * nodes, Life: 2 * time.Second, Warmup: 600 * ms, For: 300 * ms,
		Skew: new(0.4), Deferrable: 1, RoundTrip: ms, Costs: dearPackets,
	})
	if f.Dense < 12 || f.Latency(0.99) > 150*ms {
		t.Error("a limit is missed")
	}
}
