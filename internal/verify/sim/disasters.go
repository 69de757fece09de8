package sim

import (
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"

	"rove.example/rove/internal/model/cluster"
)

// RunDisasters runs one random cluster through restores and recovers, and a storm after each. That must lose nothing more.
func RunDisasters(seed uint64, log io.Writer) error {
	r := rand.New(rand.NewPCG(seed, 2))
	o := Options{Seed: seed, Nodes: pick(r, 3, 4, 5, 5, 6, 8), Shards: pick(r, 1, 2, 4, 12), Log: log, Timeouts: Timeouts}
	o.Files = filesForAll || seed%13 == fileSeeds
	w := New(o)
	defer w.Close()
	w.SyncTime = pick(r, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond)
	if err := w.Found(Rules); err != nil {
		return err
	}
	l, mix := NewWorkload(w), Mix{Keys: 20, MaxEvents: 11, Hot: 0.05, Gaps: 0.15}
	var backup *fullBackup
	var versions int // of the rules in the backup
	for range pick(r, 1, 1, 2) {
		l.Add(mix, faultSpan)
		switch recovers := w.Options.Nodes >= 5 && backup == nil; {
		case recovers && w.chance(0.25):
			l.loseThree()
		case recovers && w.chance(0.35):
			l.loseVoters()
		case recovers && w.chance(0.4):
			l.recoverInVain()
		default:
			if backup == nil {
				versions = len(w.View().Rules)
				take := w.stopAndBackUp
				if !o.Files && w.chance(0.5) {
					take = w.backUpRunning
				}
				backup = take()
			}
			l.restore(backup, versions)
		}
		if err := l.outlastStorm(mix); err != nil {
			return err
		}
	}
	return nil
}

// fullBackup is a disk for each node, with its last view.
type fullBackup struct {
	published []verdict.Verdict // before it began
	prepared  bool              // its disks need no mark
	disks     map[*Node]Image
	view      *cluster.View
}

// stopAndBackUp takes a backup as the manual says.
func (w *World) stopAndBackUp() *fullBackup {
	w.Run(w.Between(0, faultSpan/2))
	w.RunUntil(time.Minute, w.Healthy)
	nodes, backup := w.running(), &fullBackup{view: w.View()}
	backup.published, _ = w.ReadAll()
	for _, n := range nodes {
		n.Kill()
	}
	backup.disks = w.backUp()
	for _, n := range nodes {
		n.Start()
	}
	return backup
}

func (w *World) running() []*Node {
	return slices.DeleteFunc(slices.Clone(w.Nodes), func(n *Node) bool { return n.Core == nil })
}

// loseThree gives any three members of a shard old or empty disks, and has an operator recover the cluster.
func (l *Workload) loseThree() {
	w := l.world
	old := w.stopAndBackUp()
	lost := shuffled(w.Rand, w.victims())[:3]
	l.expectLoss(lost)
	for _, n := range lost {
		n.PowerOff()
		if n.Disk = (Image{}); pick(w.Rand, false, true) {
			n.Disk = old.disks[n]
		}
		w.After(w.Between(0, 5*time.Second), n.Start)
	}
	l.acceptLoss()
}

// restore lets the cluster grow and get other rules, and then puts a backup back. The power may fail at any step of the founding.
// The nodes that the backup lacks start at any time, and an operator later empties the disks of those with shards.
func (l *Workload) restore(backup *fullBackup, versions int) {
	w := l.world
	for range w.Rand.IntN(3) {
		w.AddNode(w.chance(0.5))
	}
	w.Run(w.Between(0, faultSpan))
	w.RunUntil(time.Minute, w.Healthy)
	_ = w.PutRules(Rules + "# lost in a restore\n")
	nodes, before := w.running(), w.View().Cluster
	l.forsakeAll()
	var restored, outsiders []*Node
	for _, n := range nodes {
		n.PowerOff()
	}
	for _, n := range nodes {
		late := w.Between(0, pick(w.Rand, time.Millisecond, time.Second, 3*time.Second))
		if _, inBackup := backup.disks[n]; inBackup {
			n.Disk = backup.disks[n]
			if !backup.prepared {
				n.MarkRestored()
			}
			restored = append(restored, n)
		} else if late = w.Between(0, pick(w.Rand, time.Millisecond, 8*time.Second)); n.holds {
			n.missFounding(before)
			outsiders = append(outsiders, n)
		}
		w.After(late, n.Start)
	}
	w.crashDuring(restored, backup.view.Cluster)
	w.Run(15 * time.Second)
	for _, n := range outsiders {
		n.startEmpty()
	}
	if !w.RunUntil(time.Minute, w.Healthy) {
		w.Failf("the restored cluster does not serve: %s", w.describe())
	}
	listed, _ := w.ReadAll()
	if i := slices.IndexFunc(backup.published, func(v verdict.Verdict) bool { return !slices.Contains(listed, v) }); i >= 0 {
		w.Failf("the restore lacks %+v", backup.published[i])
	}
	for _, n := range w.running() {
		if w.Err() == nil && (len(n.Core.View().Rules) != versions || n.Core.View().Cluster == before || n.Core.View().Cluster == backup.view.Cluster) {
			w.Failf("%s has the identity or the rules that the restore took away", n.Name)
		}
	}
}

// outlastStorm follows a reset. Every key that lacks an event must be marked, and a storm must take no verdict and cause no other reset.
func (l *Workload) outlastStorm(mix Mix) error {
	w := l.world
	clear(l.final)
	if err := l.Check(); err != nil {
		return err
	}
	for _, k := range l.keys {
		w.AnyReady().Lookup(Entity, k.name, func(m request.Monitor, err error) {
			if err == nil && m.Events < uint64(len(k.acked)) && m.Status != request.Inconclusive {
				w.Failf("%s has %d of %d acknowledged events, and is %s", k.name, m.Events, len(k.acked), m.Status)
			}
		})
	}
	l.stopMarking()
	shards := w.View().Shards
	published, _ := w.ReadAll()
	l.Add(mix, faultSpan)
	(&storm{world: w}).blow()
	if err := l.Check(); err != nil {
		return err
	}
	kept, _ := w.ReadAll()
	if i := slices.IndexFunc(published, func(v verdict.Verdict) bool { return !slices.Contains(kept, v) }); i >= 0 {
		w.Failf("a storm has taken %+v", published[i])
	}
	for i, s := range w.View().Shards {
		if s.Resets != shards[i].Resets {
			w.Failf("a storm has reset shard %d", i)
		}
	}
	return w.Err()
}
