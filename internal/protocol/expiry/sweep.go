package expiry

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/chore"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// sweptKey is the catalog's record of the time at which the last sweep ended.
const sweptKey = "w"

const (
	// expiriesPerWalk keeps a walk within a slice or two, since each of them reads verdicts from the disk.
	expiriesPerWalk = 16
	// The end of a sweep is not logged for a shard of up to fewMonitors, since another would cost little more.
	fewMonitors = 1024

	longestSweepPeriod = time.Hour
	// firstSweepAfter spares a sweep to a holder that leads only while the other is away.
	firstSweepAfter = time.Minute
)

// sweep is a walk over the monitors that may be past their retention.
type sweep struct {
	at      time.Duration // when the next begins, or the present one was due
	running bool
	// urgent says that verdicts may be waiting for it.
	urgent bool
	// heldBack says that it has passed an old monitor during a grace, so the next follows when that ends.
	heldBack bool

	from string
	// byIndex is the present sweep, unless that reads all monitors.
	byIndex    *dueWalk
	linesSwept map[string]time.Duration
	// withdrawals is as of the present sweep, and sweptWithdrawals as of the last that has ended.
	withdrawals, sweptWithdrawals string
}

// SweepPeriod is the time between two sweeps of a shard.
func SweepPeriod(view *cluster.View) time.Duration { return sweepPeriodFor(view.ShortestRetention()) }

func sweepPeriodFor(retention time.Duration) time.Duration {
	return max(time.Second, min(retention/4, longestSweepPeriod))
}

// nextSweep returns the shard's first turn after a time. The turns go by cluster time, so a change of home adds none, and they are spread over the period.
func (x *Expiry) nextSweep(after time.Duration) time.Duration {
	period := SweepPeriod(x.env.View)
	offset := period / time.Duration(len(x.env.View.Shards)) * time.Duration(x.number)
	return (after + period - offset).Truncate(period) + offset
}

// MissedSweep reports whether a routine sweep has been due for so long that another leader may have made it.
func (x *Expiry) MissedSweep() bool {
	return !x.sweep.urgent && !x.sweep.running && x.env.Now > x.sweep.at+SweepPeriod(x.env.View)/2
}

// PlanSweep is for a new leader. An urgent sweep begins at once, and reads all monitors. Any other makes up only for a turn that the catalog does not show.
func (x *Expiry) PlanSweep(urgent bool) {
	s, now := &x.sweep, x.env.Now
	s.at, s.running, s.urgent = now, false, urgent
	if !urgent {
		swept := codec.NewReader(x.shard.CatalogRecord(sweptKey))
		last := min(peerproto.ReadTime(&swept), now)
		s.sweptWithdrawals = string(swept.Rest())
		s.at = max(x.nextSweep(last), now+min(SweepPeriod(x.env.View)/4, firstSweepAfter))
	}
}

// SweepDue reports whether a sweep is under way, or should be.
func (x *Expiry) SweepDue() bool { return x.sweep.running || x.env.Now >= x.sweep.at }

// Sweeping reports whether one is under way.
func (x *Expiry) Sweeping() bool { return x.sweep.running }

// BeginSweep goes by the index, unless a reset or a withdrawn rule may have left work that the index does not show.
// withdrawals stands for the latter, and is empty if there are none.
func (x *Expiry) BeginSweep(withdrawals string) {
	s := &x.sweep
	s.running, s.from, s.byIndex, s.withdrawals = true, "", nil, withdrawals
	if !s.urgent && x.shard.Indexed() && (withdrawals == "" || withdrawals == s.sweptWithdrawals) {
		s.byIndex = &dueWalk{from: replica.IdleQueue.Start()}
	}
}

// Visit is what a leader does with a committed monitor that a sweep comes to, such as to Offer it. It must not change the tables.
type Visit func(key string, rec *replica.Record) (more bool)

// SweepFurther visits some monitors, expires those that were offered, and reports whether the sweep has come to its end.
func (x *Expiry) SweepFurther(budget chore.Budget, visit Visit) (done bool) {
	s := &x.sweep
	if !s.urgent && !x.catalog.MayDelete() {
		return false
	}
	defer x.ExpireOffered()
	bounded := func(key string, rec *replica.Record) bool { return visit(key, rec) && len(x.offered) < expiriesPerWalk }
	if w := s.byIndex; w != nil {
		// A retention that is far shorter than the index's periods makes reading all monitors the cheaper way.
		if all, _ := replica.CountMonitors(x.shard.Counts()); w.early <= fetchedAhead+all/replica.LookupCost {
			return x.walkDue(w, budget, bounded)
		}
		s.byIndex = nil
	}
	look := chore.RoutineLook
	if s.urgent {
		look = 1
	}
	s.from = budget.Scan(x.shard.Monitors(s.from), look, bounded)
	return s.from == ""
}

// EndSweep plans the next sweep, and logs this one. The withdrawals are logged only once what the visits have found is
// settled, since another leader would lack that.
func (x *Expiry) EndSweep(settled bool) {
	s, now := &x.sweep, x.env.Now
	s.running, s.urgent, s.at, s.sweptWithdrawals = false, false, x.nextSweep(now), s.withdrawals
	if s.heldBack {
		s.heldBack, s.at, s.linesSwept = false, min(s.at, x.grace.nextLook(now)), nil
	}
	record := peerproto.AppendTime(nil, now)
	if settled {
		record = append(record, s.withdrawals...)
	}
	if all, _ := replica.CountMonitors(x.shard.Counts()); all > fewMonitors {
		x.record(sweptKey, record)
	}
}
