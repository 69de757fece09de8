package sim

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/env"
)

const (
	// faultSpan is how long the load and the faults of a random run last.
	faultSpan = 10 * time.Second
	// markWithin is how long after the pending timeout a lost monitor must have its verdict.
	markWithin = 15 * time.Second
)

// Timeouts are long enough that no storm should make a verdict inconclusive.
var Timeouts = cluster.Timeouts{Pending: 40 * time.Second, Retain: 10 * time.Minute, RetainIdle: 20 * time.Minute}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

func shuffled[T any](r *rand.Rand, list []T) []T {
	list = slices.Clone(list)
	r.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	return list
}

// Keys are cut after a few events in the runs whose seed leaves this by 7.
const cutSeeds = 5

// Machines have the production store in the runs whose seed leaves this by 13.
const fileSeeds = 1

// filesForAll gives every random run Options.Files. Only the tests' -files flag sets it.
var filesForAll bool

// RunSeed runs one random cluster under load and faults, heals it, and checks every promise.
func RunSeed(seed uint64, log io.Writer) error { return runRules(Rules, seed, log) }

func runRules(rules string, seed uint64, log io.Writer) error {
	r := rand.New(rand.NewPCG(seed, 1))
	o := Options{Seed: seed, Nodes: pick(r, 3, 3, 4, 5, 5, 5, 6, 8), Shards: pick(r, 1, 2, 4, 12), Log: log, Timeouts: Timeouts}
	mix := Mix{Keys: 40, MaxEvents: 11, Hot: 0.05, Gaps: 0.15}
	switch r.IntN(24) {
	case 0: // a repair takes several stretches
		o.Shards, mix.Keys, mix.MaxEvents, mix.Hot = 1, 900, 2, 0
	case 1, 2, 3: // a copy does
		o.Shards, mix.Padding = pick(r, 1, 2), 4000
	}
	if seed%5 == 2 {
		o.Sizes = env.Sizes{Encoding: monitor.EverythingApart, Portion: int(seed % 2)}
	}
	if seed%7 == 3 {
		o.KeptBytes = 2000
	}
	if seed%11 < 6 {
		o.Lanes = 4
	}
	if seed%7 == cutSeeds {
		o.Cuts = monitor.CutSizes{Recent: 2 + int(seed%3), Idle: int(seed % 2), Facts: 100, Open: 100}
	}
	o.ForwardByTurns = seed%6 == 5
	o.CheckResting = seed%2 == 0
	if seed%3 == 1 {
		o.LeastHolders = 5
	}
	plot := r.IntN(24)
	if plot == 14 || plot == 15 {
		o.Zones = min(o.Nodes, pick(r, 3, 3, 4))
	}
	o.Files = filesForAll || seed%13 == fileSeeds
	w := New(o)
	defer w.Close()
	w.SyncTime = pick(r, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond)
	w.LateIterations = pick(r, 0, 0.05, 0.5)
	w.LongestTurn = time.Duration(seed%7) * 2 * time.Millisecond
	if seed%4 == 3 {
		w.ColdReads = 0.4
	}
	if seed%3 == 2 {
		w.Deferrable = 0.9
	}
	w.Pace.Every = pick(r, 0, 600*time.Microsecond, 5*time.Millisecond)
	w.Takeovers = pick(r, 0, 0, 0.03, 0.3)
	if err := w.Found(rules); err != nil {
		return err
	}
	l := NewWorkload(w)
	l.amends = rules == amendedRules()
	switch {
	case (plot < 4 || plot >= 18) && o.Nodes >= 5:
		l.Add(mix, faultSpan)
		l.amend()
		l.loseTwo(plot != 2 && plot != 3)
	case (plot == 4 || plot == 16) && o.Nodes >= 5:
		l.Add(mix, faultSpan)
		l.loseShard()
		l.stopMarking()
		l.Add(mix, time.Second)
	case plot <= 4:
		l.weather(mix)
	case plot == 5 || plot == 17:
		l.weather(mix)
		return l.outliveRetention(mix)
	case plot < 8:
		l.Add(mix, faultSpan)
		l.restoreDisks(pick(r, 1, 1, 2))
	case plot == 14:
		l.loseZone(mix)
	default:
		l.weather(mix)
	}
	return l.Check()
}

// Found runs until the cluster is whole and has the rules.
func (w *World) Found(rules string) error {
	if !w.RunUntil(2*time.Minute, w.Healthy) {
		w.Failf("the cluster was not founded: %s", w.describe())
		return w.Err()
	}
	return w.PutRules(rules)
}

// weather sends load, conflicts, new rules and drop filters through a storm.
func (l *Workload) weather(mix Mix) {
	w := l.world
	mix.Conflicts = 0.1
	l.Add(mix, faultSpan)
	l.amend()
	for n := range pick(w.Rand, 0, 0, 1, 4) {
		if !l.amends {
			w.After(w.Between(0, faultSpan), func() { l.ChangeRules(n) })
		}
	}
	for range pick(w.Rand, 0, 0, 0, 0, 0, 0, 1, 2) {
		w.After(w.Between(0, faultSpan), func() { l.ReportDrops(0.3) })
	}
	if w.Seed%7 == 6 {
		w.crowdDisks()
	}
	(&storm{world: w}).blow()
}

// backUp waits a little, and returns a copy of every disk.
func (w *World) backUp() map[*Node]Image {
	w.Run(w.Between(0, time.Second))
	old := map[*Node]Image{}
	for _, n := range w.Nodes {
		old[n] = n.Snapshot()
	}
	return old
}

// victims waits for a random moment at which the cluster is whole, and returns the members of one shard.
func (w *World) victims() (nodes []*Node) {
	w.Run(w.Between(time.Second, faultSpan))
	w.RunUntil(time.Minute, func() bool { return w.Healthy() && w.votersAtLeast(5) })
	members := slices.Clone(pick(w.Rand, w.View().Shards...).Members)
	slices.SortStableFunc(members, func(a, b cluster.Member) int { return int(b.Wants) - int(a.Wants) })
	for _, m := range members {
		nodes = append(nodes, w.Node(m.Node))
	}
	return nodes
}

func (w *World) votersAtLeast(want int) bool {
	for _, node := range w.View().Nodes {
		if node.Voter && node.Working() {
			want--
		}
	}
	return want <= 0
}

// loseTwo takes two members of a shard away at about the same time: its holders, or any two. Each
// comes back with a whole, old or empty disk, before or after the pending timeout, or never.
func (l *Workload) loseTwo(holders bool) {
	w := l.world
	old, members := w.backUp(), w.victims()
	if !holders {
		members = shuffled(w.Rand, members)
	}
	victims, gap := members[:2], pick(w.Rand, 0, w.Between(0, time.Second))
	exposed, wholeInTime := make([]bool, w.Shards), 0
	for i, n := range victims {
		w.Run(gap * time.Duration(i))
		// A shard is exposed if, when either machine goes, it has no other complete holder.
		for shard, s := range w.View().Shards {
			exposed[shard] = exposed[shard] || !slices.ContainsFunc(s.Members, func(m cluster.Member) bool {
				return m.Has == cluster.States && !slices.Contains(victims, w.Node(m.Node))
			})
		}
		n.PowerOff()
		whole := w.chance(0.4)
		if !whole {
			n.Disk = pick(w.Rand, Image{}, old[n])
		}
		away := pick(w.Rand, w.Between(0, 5*time.Second), w.Between(0, w.Pending-5*time.Second), w.Pending+w.Between(-time.Second, 10*time.Second), time.Hour)
		w.After(away, n.Start)
		if whole && away < w.Pending-5*time.Second {
			wholeInTime++
		}
		w.Notef("%s will be back in %v, with a whole disk: %v", n.Name, away, whole)
	}
	if wholeInTime == 2 {
		return
	}
	for _, k := range l.keys {
		if exposed[w.ShardOf(k.name)] && k.first <= w.Now {
			k.fate = mayLose
		}
	}
	w.Run(w.Pending + markWithin)
	l.followers[0].OnVerdict = func(v verdict.Verdict) {
		if v.Reason == verdict.StateLost {
			w.Failf("a lost state was reported late: %+v", v)
		}
	}
}

// restoreDisks cuts the power of the whole cluster, perhaps while one machine is down already. So many
// machines come back with old disks, and others are late. No verdict may be lost, and no state without a mark.
func (l *Workload) restoreDisks(restored int) {
	w := l.world
	old := w.backUp()
	w.Run(w.Between(0, faultSpan/2))
	w.RunUntil(time.Minute, func() bool { return w.Healthy() && w.votersAtLeast(min(len(w.Nodes)-1, 4)|1) })
	nodes, oneDown, latest := shuffled(w.Rand, w.Nodes), w.chance(0.6), 25*time.Second
	if len(nodes) < 5 {
		restored = 1
	}
	if restored > 1 { // the contract asks a shard to wait out only one old disk
		oneDown, latest = false, 5*time.Second
	}
	if oneDown {
		nodes[len(nodes)-1].PowerOff()
		w.Run(w.Between(0, faultSpan/2))
	}
	for i, n := range nodes {
		n.PowerOff()
		late := w.Between(0, time.Second)
		if i < restored {
			n.Disk = old[n]
		} else if w.chance(0.4) {
			late = w.Between(0, latest)
		}
		w.Notef("%s will be back in %v, with an old disk: %v", n.Name, late, i < restored)
		w.After(late, n.Start)
	}
	for _, k := range l.keys {
		if oneDown || restored > 1 {
			k.fate = mayLose
		}
	}
	w.Run(latest)
}

// loseZone takes a whole zone away. The others must answer every event without it, and nothing may be lost.
func (l *Workload) loseZone(mix Mix) {
	w := l.world
	for index := uint64(0); index != w.View().Index; w.Run(3 * time.Second) { // until the voters and the shards have spread
		index = w.View().Index
	}
	l.Add(mix, faultSpan)
	w.Run(w.Between(0, faultSpan))
	zone, cut, wiped := pick(w.Rand, w.Nodes...).Zone, w.chance(0.4), w.chance(0.5)
	w.Notef("zone %s is lost: cut off %v, wiped %v", zone, cut, wiped && !cut)
	lost := slices.DeleteFunc(slices.Clone(w.Nodes), func(n *Node) bool { return n.Zone != zone })
	if cut {
		w.Net.Cut = func(from, to *Node) bool { return (from.Zone == zone) != (to.Zone == zone) }
		lost = nil
	}
	for _, n := range lost {
		n.PowerOff()
		if wiped {
			n.Disk = Image{}
		}
	}
	if !w.RunUntil(2*time.Minute, l.Done) {
		w.Failf("%d events are unanswered without zone %s: %s", l.open, zone, w.describe())
	}
	w.Run(w.Between(0, w.Pending+markWithin))
	w.Net.Cut = nil
	for _, n := range lost {
		w.After(w.Between(0, time.Second), n.Start)
	}
	w.Run(time.Second)
}

// loseShard destroys all three keepers of a shard, and has an operator recover the cluster.
func (l *Workload) loseShard() {
	w := l.world
	lost := w.victims()[:3]
	l.expectLoss(lost)
	for _, n := range lost {
		n.PowerOff()
		n.Disk = (Image{})
		if w.chance(0.5) {
			w.After(w.Between(0, 5*time.Second), n.Start)
		} else {
			w.After(w.Between(0, 5*time.Second), func() { w.AddNode(true) })
		}
	}
	l.acceptLoss()
}

// acceptLoss has an operator recover the cluster, after a while.
func (l *Workload) acceptLoss() {
	w := l.world
	l.lostLogs, l.recoveredAt = true, never
	w.Run(w.Between(5*time.Second, 15*time.Second))
	for range 3 {
		// No node is ready while the control group itself waits for the operator.
		running := w.Nodes[slices.IndexFunc(w.Nodes, func(n *Node) bool { return n.Core != nil })]
		cmp.Or(w.AnyReady(), running).Recover()
		if w.RunUntil(w.Pending+markWithin, w.Healthy) {
			l.recoveredAt = w.Now
			w.Run(time.Second)
			return
		}
	}
	w.Failf("the cluster does not recover: %s", w.describe())
}

// stopMarking has an operator say that keys from now on are new.
func (l *Workload) stopMarking() {
	w := l.world
	stopped := false
	w.AnyReady().Do(func(c *core.Core) { c.Control().StopMarking(func(err error) { stopped = err == nil }) })
	if !w.RunUntil(clientTimeout, func() bool { return stopped }) {
		w.Failf("the marking of new keys does not stop: %s", w.describe())
	}
	w.Run(time.Second)
}

// outliveRetention lets the monitors so far expire in a second storm, and checks what remains.
func (l *Workload) outliveRetention(mix Mix) error {
	w := l.world
	if err := l.Check(); err != nil {
		return err
	}
	behind := w.NewReader(verdict.AllOutcomes, w.chance(0.5))
	behind.Begin(w.AnyReady())
	// Only a monitor that has ended may expire before RetainIdle, and the status "inconclusive" hides whether it has.
	age := pick(w.Rand, w.Retain, w.RetainIdle)
	var due []*key
	open := map[string]bool{} // which keeps a key for as long as an idle one
	for _, v := range l.final {
		open[v.Key] = open[v.Key] || v.Open() && !v.Shadow
	}
	for _, k := range l.keys {
		k.sheds = w.Cuts.Recent > 0 && len(k.acked) > w.Cuts.Recent
		if age == w.RetainIdle || k.status != request.Live && !open[k.name] || k.sheds {
			k.fate = mayExpire
		}
		if age == w.RetainIdle || k.status == request.Ended && !open[k.name] {
			due = append(due, k)
		}
	}
	w.Run(5 * time.Second)
	// A commit still in a node's backlog would arrive after its monitor's expiry, and rightly count as a late event.
	for _, n := range w.Nodes {
		w.Run(max(0, n.workEnd-w.Now))
	}
	w.JumpClocks(age)
	dueAt := w.AnyReady().clusterTime()
	w.Run(time.Second)
	l.Add(mix, faultSpan)
	(&storm{world: w}).blow()
	if err := l.Check(); err != nil {
		return err
	}
	if err := l.checkExpired(due, dueAt); err != nil {
		return err
	}
	behind.Connect(w.AnyReady())
	w.RunUntil(10*time.Second, func() bool { return behind.Ended != nil })
	if len(behind.Verdicts) < len(l.final) && !errors.Is(behind.Ended, request.ErrGone) {
		w.Failf("a cursor behind the horizon gave %d of %d verdicts, and ended with: %v", len(behind.Verdicts), len(l.final), behind.Ended)
	}
	l.sendLate(due)
	return w.Err()
}
