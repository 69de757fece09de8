package host

import (
	"math"
	"time"

	"rove.example/rove/internal/model/cluster"
)

const (
	// The limit never shrinks below minLimit.
	minLimit = 8
	// An idle host's limit is firstLimit where every node holds shards. Where few do
	// it is smaller, since all hosts may fill theirs at once.
	firstLimit = 256
	// Light senders may pass the limit by one part in lightShare, so that they need not wait for a place.
	lightShare = 4
	// promptGrowth is how many places a prompt answer adds. It outgrows the operations
	// that stall even when a failed node has a seat in three shards of four.
	promptGrowth = 3

	// A commit is late after a time between these. It is targetScale over the root of the limit, but grows more slowly past longTarget.
	minTarget, maxTarget    = 60 * time.Millisecond, time.Second
	targetScale, longTarget = 6 * time.Second, 200 * time.Millisecond
	// A large limit fills its batches anyway, and more would only queue. Its target is queueScale over the limit, at least minQueue,
	// and quickestTimes the last round's quickest commit more, which no limit can shorten.
	queueScale, minQueue = time.Minute, 30 * time.Millisecond
	quickestTimes        = 2
	// A commit takes two round trips. It is never late before three times that, or a distant cluster's jitter would pass for a queue.
	leastTrips = 6
	// Beside bystanders the limit has a ceiling: what the host commits in yieldingTime, and an allowance by its weight.
	// That is half its idle size, unless it would take over allowanceTime.
	yieldingTime, allowanceTime = 20 * time.Millisecond, 30 * time.Millisecond
	// A round is late if lateCommits of its commits are, and one in lateShare. A few slow keys can't make it so.
	lateCommits, lateShare = 4, 32
	// crowdedFor is how long the cluster counts as crowded after a late round, unless its commits took longer.
	crowdedFor = time.Second
	// An operation gives up its place once a later commit has been answered in time, and it has waited this much longer.
	// It then waits for a stalled shard, and not in a queue that others share. After a very quick commit, overtakenTimes its time is enough.
	overtakenAfter, overtakenTimes = 100 * time.Millisecond, 10
	// probes is how many places are added to a full limit in a round without answers, to find shards that work.
	// Unless the cluster is crowded, each tick without answers adds some too: as many, where every node holds shards.
	probes = 4
)

// limiter bounds the operations that a host has in flight, by how long commits take. A cluster that is
// offered too much thus has short queues, and the excess waits with its senders. See journal/overload.md.
type limiter struct {
	size, used int
	// The size runs ahead of the use by no more than idle and proven, which is how many commits were in time in the last round, or in overtakenAfter of it.
	idle, proven int

	target    time.Duration
	leastLate time.Duration
	weight    float64
	ceiling   int
	backlog   bool // senders are being held back
	quickest  time.Duration
	calmAt    time.Duration
	heardAt   time.Duration // of the last answer
	cutAt     time.Duration
	// Operations that started before this, and are still in flight, have been overtaken once they have that age.
	overtakenUntil, overtakenAge time.Duration
	round                        round
	lag                          lag
	// lateSince is, for each shard, when the first of its late answers in a row came, or 0. Only a large cluster has it.
	lateSince []time.Duration
}

// round is what a limiter has seen since it last took stock.
type round struct {
	began, ends time.Duration
	all, late   int           // commits
	lateTime    time.Duration // the sum for the late ones
	quickest    time.Duration
	standing    int  // late commits that were sent when their shard was known to be late
	brisk       int  // commits that took at most half the target
	afterCut    int  // late commits that were sent since the limit last shrank
	filled      bool // an operation had to wait
}

// showsQueue reports whether the round was late. In a large cluster some machine on the way always stalls,
// so while most commits are brisk, only a standing delay counts.
func (r *round) showsQueue() bool {
	counted := r.late
	if 2*r.brisk > r.all {
		counted = r.standing
	}
	return r.late >= lateCommits && counted*lateShare >= r.all
}

func newLimiter() limiter {
	return limiter{size: minLimit, idle: minLimit, target: longTarget, weight: 1, ceiling: math.MaxInt, quickest: maxTarget}
}

// fit sets the idle size by the share of nodes that hold shards.
func (l *limiter) fit(view *cluster.View, large bool, now time.Duration) {
	if !large {
		l.lateSince = nil
	} else if len(l.lateSince) != len(view.Shards) {
		l.lateSince = make([]time.Duration, len(view.Shards))
	}
	hosts, holders := 0, 0
	for i := range view.Nodes {
		if n := &view.Nodes[i]; n.Working() {
			hosts++
			if n.Stores() {
				holders++
			}
		}
	}
	l.idle = max(minLimit, firstLimit*holders/max(hosts, 1))
	if !l.crowded(now) {
		l.size = max(l.size, l.idle)
	}
}

func (l *limiter) crowded(now time.Duration) bool { return now < l.calmAt }

// hasRoom is asked for an operation that is waiting, and says whether a light sender waits for it to start.
func (l *limiter) hasRoom(light bool) bool {
	l.round.filled = l.round.filled || l.used >= l.size
	if light && l.ceiling < math.MaxInt { // the ceiling can fall by more than their share at once
		return l.used < 2*l.size
	}
	return l.used < l.size || light && l.used < l.size+l.size/lightShare
}

// hasStalled is asked of an operation that holds a place.
func (l *limiter) hasStalled(startedAt, now time.Duration) bool {
	return startedAt < l.overtakenUntil && now-startedAt >= l.overtakenAge || now-startedAt >= answerAfter
}

// answered notes the end of a commit, while so many operations wait for a place.
func (l *limiter) answered(shard int, sentAt, now time.Duration, waiting int) {
	took, r := now-sentAt, &l.round
	l.heardAt, l.quickest = now, min(l.quickest, took)
	if r.all == 0 || took < r.quickest {
		r.quickest = took
	}
	r.all++
	if took <= l.target/2 {
		r.brisk++
	}
	late := took > max(l.target, l.leastLate)
	if l.stands(shard, late, sentAt, now) {
		r.standing++
	}
	switch {
	case late:
		r.late, r.lateTime = r.late+1, r.lateTime+took
		if sentAt >= l.cutAt {
			r.afterCut++
		}
	case !l.crowded(now):
		// An operation may also have to send for its monitor, and to commit twice.
		if until := sentAt - 2*took; until > l.overtakenUntil {
			l.overtakenUntil, l.overtakenAge = until, 3*took+min(overtakenTimes*took, overtakenAfter)
		}
		if took <= l.target/4 || l.leastLate > longTarget && took <= l.leastLate/2 { // among distant nodes, that is no more than the way takes
			l.size = min(l.size+promptGrowth, l.used+waiting+l.idle+l.proven, l.ceiling)
		}
	}
}

// stands reports whether a commit met a standing delay. A stall ends with its first answer, but a queue delays the next commit too.
func (l *limiter) stands(shard int, late bool, sentAt, now time.Duration) bool {
	if shard >= len(l.lateSince) {
		return late
	}
	since := &l.lateSince[shard]
	if !late {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
	return late && sentAt >= *since
}

// tick probes, and takes stock when a round is over. A commit may be later by what resting adds.
func (l *limiter) tick(now time.Duration, waiting int, resting, roundTrip time.Duration) {
	r := &l.round
	if waiting > 0 && l.used >= l.size && now-l.heardAt >= overtakenAfter && !l.crowded(now) {
		l.size += max(1, probes*l.idle/firstLimit)
	}
	over := now >= r.ends
	if over {
		l.endRound(now)
	}
	l.target = min(time.Duration(float64(l.targetForSize())*math.Sqrt(l.weight))+resting, maxTarget)
	l.leastLate = min(leastTrips*roundTrip, maxTarget)
	if over {
		*r = round{began: now, ends: now + l.target}
	}
}

// yield is due after each tick, and is given the commits of a second and what gateways may add to a round trip, of which an operation has two.
// Under its ceiling a host's commits take a steady time, which late
// ones don't change. Cuts for those would make the batches smaller, and not the hiccups shorter. A host that hears nothing must still probe.
func (l *limiter) yield(toBystanders bool, rate float64, relayed, now time.Duration) {
	l.ceiling = math.MaxInt
	if toBystanders && now-l.heardAt < overtakenAfter {
		allowance := min(float64(l.idle/2), minLimit+rate*allowanceTime.Seconds())
		l.ceiling = max(minLimit, int(rate*(max(yieldingTime, l.quickest)+2*relayed).Seconds()+allowance*l.weight))
	}
	l.size = min(l.size, l.ceiling)
}

func (l *limiter) endRound(now time.Duration) {
	r := &l.round
	inTime := r.all - r.late
	l.proven = int(time.Duration(inTime) * overtakenAfter / max(now-r.began, overtakenAfter))
	switch {
	case r.showsQueue():
		mean := r.lateTime / time.Duration(r.late)
		l.calmAt = now + max(crowdedFor, min(mean, answerAfter))
		if r.afterCut >= lateCommits {
			keep := min(max(float64(l.target)/float64(mean), 0.25), 0.8)
			l.size, l.cutAt = max(minLimit, int(keep*float64(l.size))), now
		}
	case r.filled && r.all == 0:
		l.size += probes
	case r.all == 0 && l.used == 0 && !l.crowded(now): // what the cluster once took says nothing of the next flood
		l.size = l.idle
	case !l.crowded(now) && (!l.backlog || !r.filled): // a backlog would fill the room for bursts at once
		l.size = max(l.size, l.idle+l.proven)
		fallthrough
	default:
		if r.filled && inTime > 0 {
			l.size += max(1, int(float64(l.size/8)*max(1, math.Sqrt(l.weight)))) // its rounds are as much longer
		}
	}
	l.weight = l.lag.endRound()
	if r.all > 0 {
		l.quickest = r.quickest
	}
}

// targetForSize is longer for a smaller limit. So among hosts that meet the same delay, none is squeezed out.
// And a delay that no limit can shorten, such as a slow disk's, stops the shrinking early.
func (l *limiter) targetForSize() time.Duration {
	target := max(float64(targetScale)/math.Sqrt(float64(l.size)), float64(minTarget))
	target = min(target, math.Sqrt(target*float64(longTarget)))
	return min(time.Duration(target), max(queueScale/time.Duration(l.size), minQueue)+quickestTimes*l.quickest)
}
