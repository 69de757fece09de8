package logmodel

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/replication"
)

// With several bad disks, commits may be lost. No node may panic even then, and once an operator
// has accepted the loss, the shard must become whole again, with the same tables on every keeper.

// restore restarts machines from their backups, however many disks are bad already.
func (w *World) restore(nodes nodeSet) {
	w.lossy = true
	w.restart(nodes, 0, func(p *process) image { return p.backup })
}

// acceptLoss is `rove recover`.
func (w *World) acceptLoss() {
	if w.lossy {
		w.plan(false, placement.Force)
	}
}

// endReset lets a home that has won after a reset go on from its own log.
func (p *seat) endReset() {
	if blank := p.group.EndReset(); blank {
		p.world.tracef("%d jumps", p.id)
		p.assumeStates()
	}
}

// lossReports returns what the process has to say about a loss.
func (p *seat) lossReports(among nodeSet) []cluster.Report {
	s := p.placement()
	r := cluster.Report{Shard: p.world.number, Epoch: s.Epoch, Node: p.id}
	switch {
	case s.Mode == cluster.Force && s.Home() == p.id:
		best := p.newestDisk(among)
		r.Kind, r.Node, r.Has = cluster.Newest, best.id, cmp.Or(best.level, cluster.States)
	case p.is(replication.Following) && p.group.Diverged() && s.Mode == cluster.Normal:
		r.Kind = cluster.Diverged
	case p.is(replication.Campaigning) && p.group.Stuck() && !s.Lost:
		r.Kind = cluster.Lost
	default:
		return nil
	}
	return []cluster.Report{r}
}

func (p *seat) newestDisk(among nodeSet) *seat {
	s, best := p.placement(), p
	trusted := func(q *seat) cluster.Level {
		if m := s.Member(q.id); m != nil && m.Trusted() {
			return q.level
		}
		return cluster.Nothing
	}
	for _, q := range p.world.seats() {
		order := cmp.Or(
			cmp.Compare(min(q.level, cluster.Keys), min(best.level, cluster.Keys)), cmp.Compare(trusted(q), trusted(best)),
			q.position().Compare(best.position()), cmp.Compare(q.level, best.level),
		)
		if order > 0 && among.Has(q.id) && (s.Member(q.id) != nil || slices.Contains(s.Former, q.id)) {
			best = q
		}
	}
	return best
}
