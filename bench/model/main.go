// Command model runs the Kestrel workload on a simulated cluster, counts what
// each node does, and prices the counts. The prices are flags. Their defaults
// fit runs on real machines (journal/thousand-nodes.md); set others for your own.
//
// With no flags it has 1,000 nodes and a million events a second, and takes a few minutes.
// With -packet, each node has one core on which work takes time, which shows what gateways are for:
//
//	go run ./bench/model -nodes 400 -rate 100000 -packet 50us -round-trip 2ms -life 1500ms
package main

import (
	"cmp"
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/kestrel"
	"rove.example/rove/internal/verify/sim"
)

// prices is the CPU time of each thing that the simulator counts.
type prices struct{ send, receive, iteration, sync, event, verdict, kiB time.Duration }

// cores is the CPU that a node needs to do so much in so long.
func (p prices) cores(c sim.Counts, span time.Duration) float64 {
	total := p.send*time.Duration(c.Frames) + p.receive*time.Duration(c.FramesIn) + p.iteration*time.Duration(c.Iterations) +
		p.sync*time.Duration(c.Syncs) + p.event*time.Duration(c.Events) + p.verdict*time.Duration(c.Verdicts) +
		p.kiB*time.Duration(c.Bytes+c.BytesIn)/1024
	return float64(total) / float64(span)
}

// fleet is what a short run cannot count.
type fleet struct {
	live              float64
	retain            time.Duration
	sweepRate, copyMB float64
	connectionKiB     float64
}

func main() {
	var (
		t sim.Trial
		p prices
		f fleet
	)
	flag.Uint64Var(&t.Seed, "seed", 1, "of the workload and the simulation")
	flag.IntVar(&t.Nodes, "nodes", 1000, "nodes")
	flag.IntVar(&t.Holders, "holders", 0, "nodes that hold shards; 0 for all")
	flag.IntVar(&t.Shards, "shards", cluster.DefaultShards, "shards")
	flag.StringVar((*string)(&t.Shape), "shape", "returning", "how parcels travel: returning, onward or deciding")
	flag.Float64Var(&t.Rate, "rate", 1e6, "events a second")
	flag.DurationVar(&t.Life, "life", 800*time.Millisecond, "of a simulated parcel")
	flag.DurationVar(&t.Warmup, "warmup", 0, "begin the load all at once, so long before measuring; 0 lets it grow for a parcel's life")
	flag.DurationVar(&t.For, "for", 300*time.Millisecond, "how long to measure")
	flag.DurationVar(&t.Pace.Every, "pace", 250*time.Microsecond, "the least time between a busy node's iterations")
	flag.Float64Var(&t.Pace.Above, "busy", 3000, "inputs a second from which a node is busy")
	flag.Float64Var(&t.Deferrable, "deferrable", 1, "the share of events whose senders do not wait for the answer")
	flag.Float64Var(&t.Steal, "steal", 0, "the share of its time that the usual machine stands still, as on a crowded host")
	flag.IntVar(&t.Starved, "starved", 0, "holders that stand still for half of each 100 ms, once the warm-up is over")
	flag.BoolVar(&t.Kill, "kill", false, "then cut the power of the control group's leader")
	flag.DurationVar(&t.ZoneLoss.For, "zone-loss", 0, "cut one of three zones off for so long, a second into the load")
	flag.DurationVar(&t.ZoneLoss.Over, "zone-loss-over", 0, "how long that cut takes to reach all its machines")
	flag.BoolVar(&t.ZoneLoss.BothEnds, "zone-loss-spreads", false, "it also reaches the other zones' machines one by one, so links break in pairs")
	flag.BoolVar(&t.ZoneLoss.WithLeader, "zone-leads", false, "that zone has the control group's leader")
	flag.DurationVar(&p.send, "send", 21*time.Microsecond, "CPU to send a frame")
	flag.DurationVar(&p.receive, "receive", 11*time.Microsecond, "CPU to read a frame")
	flag.DurationVar(&p.iteration, "iteration", 21*time.Microsecond, "CPU to wake for an iteration")
	flag.DurationVar(&p.sync, "sync", 108*time.Microsecond, "CPU for a sync")
	flag.DurationVar(&p.event, "event", 23*time.Microsecond, "CPU for an event, apart from frames and syncs")
	flag.DurationVar(&p.verdict, "verdict", 2*time.Microsecond, "CPU to give a subscriber a verdict")
	flag.DurationVar(&p.kiB, "kib", 2*time.Microsecond, "CPU for a KiB sent or read")
	flag.Float64Var(&f.live, "live", 1e7, "live monitors")
	flag.DurationVar(&f.retain, "retain", 24*time.Hour, "how long ended monitors are kept")
	flag.Float64Var(&f.sweepRate, "sweep", 500_000, "unfinished monitors that a node looks at in a second, after a failure")
	flag.Float64Var(&f.copyMB, "copy", 25, "MB that a node copies in a second")
	flag.Float64Var(&f.connectionKiB, "connection", 22, "KiB of memory for a peer connection")
	t.Skew = flag.Float64("skew", kestrel.Default().Skew, "how unevenly depots are busy; 0 makes them even")
	flag.DurationVar(&t.RoundTrip, "round-trip", 0, "between nodes; 0 for a quick network")
	flag.DurationVar(&t.Beat, "beat", 0, "if not the usual one; a negative one is none")
	flag.IntVar(&t.Zones, "zones", 0, "0 to 3")
	flag.DurationVar(&t.Apart, "apart", 0, "the round trip between the nearest two of three zones; with 70ms the others are 110 and 150 ms apart")
	packet := flag.Duration("packet", 0, "if set, each node has one core, of which a packet takes this long each way, and inputs wait for it")
	holderPacket := flag.Duration("holder-packet", 0, "in place of -packet on a holder, whose other cores bear a part")
	view := flag.Duration("view", 2*time.Millisecond, "with -packet, CPU to take up a new view")
	flag.Parse()
	if *packet > 0 {
		p.send, p.receive = *packet, *packet
		t.Costs = sim.Costs{Frame: *packet, HolderFrame: *holderPacket, Iteration: p.iteration, Sync: p.sync, Event: p.event, KiB: p.kiB, View: *view}
	}
	t.Holders = cmp.Or(t.Holders, t.Nodes)
	if t.Holders < 3 || t.Holders > t.Nodes {
		log.Fatal("from 3 nodes to all of them can hold shards")
	}
	figures, err := t.Run()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%v. Every verdict was right.\n", t)
	printCounts(&figures, t.Holders)
	printCPU(&figures, p)
	printStorage(t, &figures, f)
	if t.ZoneLoss.For > 0 || t.Steal > 0 || t.Starved > 0 {
		printSeconds(figures.Seconds, t.Shards)
	}
}

func printSeconds(seconds []sim.Second, shards int) {
	fmt.Println("\n| second | p50 | p99 | nodes down | views | epochs a shard | frames |\n|---|---|---|---|---|---|---|")
	for i, s := range seconds {
		fmt.Printf("| %d | %v | %v | %d | %d | %.2f | %d |\n", i, s.Latency(0.5), s.Latency(0.99), s.Down, s.Views, float64(s.Epochs)/float64(shards), s.Frames)
	}
}

var counts = []struct {
	name string
	of   func(sim.Counts) uint64
}{
	{"events", events},
	{"senders' packets", func(c sim.Counts) uint64 { return c.SenderPackets }},
	{"frames sent", func(c sim.Counts) uint64 { return c.Frames }},
	{"frames read", func(c sim.Counts) uint64 { return c.FramesIn }},
	{"bare ACKs", func(c sim.Counts) uint64 { return c.Acks / 2 }},
	{"bytes sent", func(c sim.Counts) uint64 { return c.Bytes }},
	{"syncs", func(c sim.Counts) uint64 { return c.Syncs }},
	{"iterations", func(c sim.Counts) uint64 { return c.Iterations }},
	{"control frames", func(c sim.Counts) uint64 { return c.ControlFrames }},
	{"control bytes", controlBytes},
}

func events(c sim.Counts) uint64       { return c.Events }
func controlBytes(c sim.Counts) uint64 { return c.ControlBytes }

// spread describes a figure over the nodes: its median, 99th percentile and largest.
func spread(s sim.Span, format string, of func(sim.Counts) float64) string {
	var values []float64
	for _, c := range s.Nodes {
		values = append(values, of(c))
	}
	slices.Sort(values)
	last := len(values) - 1
	return fmt.Sprintf(format+" / "+format+" / "+format, values[last/2], values[last*99/100], values[last])
}

func printCounts(f *sim.Figures, holders int) {
	fmt.Println("\n| count | an event | a node, each second: median / p99 / most | the same, idle | the subscriber's node |\n|---|---|---|---|---|")
	for _, count := range counts {
		rate := func(s sim.Span) func(sim.Counts) float64 {
			return func(c sim.Counts) float64 { return float64(count.of(c)) / s.Length.Seconds() }
		}
		fmt.Printf("| %s | %.2f | %s | %s | %.0f |\n", count.name, f.Loaded.Sum(count.of)/f.Loaded.Sum(events),
			spread(f.Loaded, "%.0f", rate(f.Loaded)), spread(f.Idle, "%.0f", rate(f.Idle)), rate(f.Loaded)(f.Loaded.Nodes[f.Subscriber]))
	}
	fmt.Print("\nFrames an event, by their first message:")
	for i, cause := range sim.Causes {
		fmt.Printf(" %s %.3f;", cause, f.Loaded.Sum(func(c sim.Counts) uint64 { return c.ByCause[i] })/f.Loaded.Sum(events))
	}
	fmt.Printf("\nHops: %.2f an event. Refused commits: %.4f an event. Simulated time to a verdict: p50 %v, p99 %v.\n",
		float64(f.Hops)/float64(f.AllEvents),
		float64(f.Refolds)/float64(f.AllEvents), f.Latency(0.5), f.Latency(0.99))
	fmt.Print("A verdict's mean wait:")
	for i, stage := range f.Stages {
		count := uint64(0)
		for _, n := range stage.Buckets {
			count += n
		}
		fmt.Printf(" %s %.1f ms;", [...]string{"its turn", "its monitor", "its commit"}[i], 1e3*stage.Sum.Seconds()/float64(count))
	}
	fmt.Println()
	for i, nodes := range [][]sim.Counts{f.Loaded.Nodes[:holders], f.Loaded.Nodes[holders:]} {
		if part, seconds := (sim.Span{Nodes: nodes}), f.Loaded.Length.Seconds(); len(nodes) > 0 {
			fmt.Printf("A %s, median / p99 / most: %s frames sent a second, %s of its core.\n", [...]string{"holder", "host"}[i],
				spread(part, "%.0f", func(c sim.Counts) float64 { return float64(c.Frames) / seconds }),
				spread(part, "%.2f", func(c sim.Counts) float64 { return c.Busy.Seconds() / seconds }))
		}
	}
	busiest := slices.MaxFunc(f.Loaded.Nodes, func(a, b sim.Counts) int { return cmp.Compare(a.Events, b.Events) })
	seconds := f.Loaded.Length.Seconds()
	fmt.Printf("The busiest host, each second: %.0f events, %.0f peer frames, %.0f acknowledgements and %.0f senders' packets, with %.2f of its core.\n",
		float64(busiest.Events)/seconds, float64(busiest.Frames+busiest.FramesIn)/seconds, float64(busiest.Acks)/seconds, float64(busiest.SenderPackets)/seconds, busiest.Busy.Seconds()/seconds)
	fmt.Printf("Dense: %d nodes. Appeals: %d. Takeovers: %d. Entries to spares: %.2f a commit.\n",
		f.Dense, f.Appeals, f.Takeovers, float64(f.SpareEntries)/float64(f.Commits))
	if f.Failover.Nodes != nil {
		fmt.Printf("After the kill: longest wait %v, fully copied in %v, control bytes a node %s.\n", f.LongestWait.Round(time.Millisecond),
			f.WholeAfter, spread(f.Failover, "%.0f", func(c sim.Counts) float64 { return float64(controlBytes(c)) }))
	}
}

func printCPU(f *sim.Figures, p prices) {
	cores := func(s sim.Span) func(sim.Counts) float64 {
		return func(c sim.Counts) float64 { return p.cores(c, s.Length) }
	}
	total := 0.0
	for _, c := range f.Loaded.Nodes {
		total += cores(f.Loaded)(c)
	}
	subscriber := f.Loaded.Nodes[f.Subscriber]
	fmt.Printf("\nCores a node (median / p99 / most): %s; idle %s. In all %.1f, or %.0f µs an event.\n", spread(f.Loaded, "%.3f", cores(f.Loaded)),
		spread(f.Idle, "%.4f", cores(f.Idle)), total, 1e6*total*f.Loaded.Length.Seconds()/f.Loaded.Sum(events))
	rendering := cores(f.Loaded)(sim.Counts{Verdicts: subscriber.Verdicts})
	fmt.Printf("The subscriber's node: %.3f cores for %.0f verdicts a second, of which %.3f render them off the core's thread.\n",
		cores(f.Loaded)(subscriber), float64(subscriber.Verdicts)/f.Loaded.Length.Seconds(), rendering)
}

func printStorage(t sim.Trial, figures *sim.Figures, f fleet) {
	const eventsPerParcel = 12
	stored := f.live + t.Rate/eventsPerParcel*f.retain.Seconds()
	homes := (t.Shards + t.Holders - 1) / t.Holders
	perHome := stored / float64(t.Shards) * float64(homes)
	bytes := perHome * figures.StoredBytes
	fmt.Printf("\nWith %.0f live monitors and --retain %v, the fullest home (%d shards) has %.0f monitors of %.0f bytes: %.1f MB.\n",
		f.live, f.retain, homes, perHome, figures.StoredBytes, bytes/1e6)
	fmt.Printf("When it fails, finding its deadlines takes %.2f s, and copying %.1f s.\n",
		perHome*f.live/stored/f.sweepRate, bytes/1e6/f.copyMB)
	fmt.Printf("A node sends to up to %d peers: %.1f MiB of connections.\n", figures.Peers, float64(figures.Peers)*f.connectionKiB/1024)
}
