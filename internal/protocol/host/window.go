package host

import (
	"math"
	"time"

	"rove.example/rove/internal/model/cluster"
)

const (
	// The window never shrinks below minWindow.
	minWindow = 8
	// An idle host's window is firstWindow where every node holds shards. Where few do
	// it is smaller, since all hosts may fill theirs at once.
	firstWindow = 256
	// calmAllowance is the least that may wait for a place while commits are quick.
	calmAllowance = 1024
	// promptGrowth is how many places a prompt answer adds. It outgrows the visits
	// that stall even when a failed node has a seat in three shards of four.
	promptGrowth = 3

	// A commit is late after a time between these. It is targetScale over the root of the window's size, but grows more slowly past longTarget.
	minTarget, maxTarget    = 60 * time.Millisecond, time.Second
	targetScale, longTarget = 6 * time.Second, 300 * time.Millisecond
	// A round is late if lateCommits of its commits are, and one in lateShare. A few slow keys can't make it so.
	lateCommits, lateShare = 4, 32
	// crowdedFor is how long the cluster counts as crowded after a late round.
	crowdedFor = time.Second
	// A visit gives up its place once a commit that was sent this much later has been answered in time.
	// It then waits for a stalled shard, and not in a queue that others share. After a very quick commit, overtakenTimes its time is enough.
	overtakenAfter, overtakenTimes = 100 * time.Millisecond, 10
	// probes is how many places are added to a full window in a round without answers, to find shards that work.
	// Unless the cluster is crowded, each tick without answers adds some too: as many, where every node holds shards.
	probes = 4
	// maxLag bounds how far slow answers put off sending again.
	maxLag = 500 * time.Millisecond
)

// window limits the visits that a host has in flight, by how long commits take. A cluster that is
// offered too much thus has short queues, and the excess waits with its senders. See journal/overload.md.
type window struct {
	size, used int
	// Visits to silent shards are counted apart, so that they take no place from other keys.
	usedBySilent int
	// The size runs ahead of the use by no more than idle and proven, which is how many commits were in time in the last round.
	idle, proven int
	// lag is how long commits have lately taken.
	lag time.Duration

	target time.Duration
	calmAt time.Duration
	// The last answer came at heardAt, and took so long.
	heardAt, took time.Duration
	cutAt         time.Duration
	// Visits that started before this, and are still in flight, have been overtaken.
	overtakenUntil time.Duration
	round          round
	arrears        arrears
}

// round is what a window has seen since it last took stock.
type round struct {
	ends      time.Duration
	all, late timings
	afterCut  int  // late commits that were sent since the window last shrank
	filled    bool // a visit had to wait
}

type timings struct {
	count int
	total time.Duration
}

func (t *timings) add(took time.Duration) { t.count, t.total = t.count+1, t.total+took }

// mean is 0 for too few timings to go by.
func (t *timings) mean() time.Duration {
	if t.count < lateCommits {
		return 0
	}
	return t.total / time.Duration(t.count)
}

func newWindow() window { return window{size: minWindow, idle: minWindow, target: longTarget} }

// fit sets the idle size by the share of nodes that hold shards.
func (w *window) fit(view *cluster.View, now time.Duration) {
	hosts, holders := 0, 0
	for i := range view.Nodes {
		if n := &view.Nodes[i]; n.Working() {
			if hosts++; n.Holds {
				holders++
			}
		}
	}
	if w.idle = max(minWindow, firstWindow*holders/max(hosts, 1)); !w.crowded(now) {
		w.size = max(w.size, w.idle)
	}
}

func (w *window) crowded(now time.Duration) bool { return now < w.calmAt }

// silentAfter is how long a shard may owe an answer before it counts as silent.
func (w *window) silentAfter(now time.Duration) time.Duration {
	if w.crowded(now) {
		return overtakenAfter + 3*maxLag
	}
	return overtakenAfter + 2*min(w.took, maxLag)
}

// hasRoom is asked for a visit that is waiting.
func (w *window) hasRoom() bool {
	w.round.filled = w.round.filled || w.used >= w.size
	return w.used < w.size
}

// hasRoomForSilent is the same for a visit to a silent shard. Overload makes shards silent too, so a full window admits none.
func (w *window) hasRoomForSilent() bool { return w.hasRoom() && w.used+2*w.usedBySilent < w.size }

// lose takes a place away, since its visit was never answered.
func (w *window) lose() { w.size = max(minWindow, w.size-1) }

// allowance is how many events may wait for a place, so that they wait about as long as a commit takes.
func (w *window) allowance(now time.Duration) int {
	if w.crowded(now) {
		return w.size / 2
	}
	return max(w.size, calmAllowance)
}

// answered notes the end of a commit, while so many visits wait for a place.
func (w *window) answered(sentAt, now time.Duration, waiting int) {
	took, r := now-sentAt, &w.round
	w.heardAt, w.took = now, took
	switch r.all.add(took); {
	case took > w.target:
		if r.late.add(took); sentAt >= w.cutAt {
			r.afterCut++
		}
	case !w.crowded(now):
		// A visit may also have to send for its monitor, and to commit twice.
		w.overtakenUntil = max(w.overtakenUntil, sentAt-2*took-min(overtakenTimes*took, overtakenAfter))
		if took <= w.target/4 {
			w.size = min(w.size+promptGrowth, w.used+waiting+w.idle+w.proven)
		}
	}
}

// tick probes, and takes stock when a round is over. A commit may be later by what resting adds.
func (w *window) tick(now time.Duration, waiting int, resting time.Duration) {
	r := &w.round
	if waiting > 0 && w.used >= w.size && now-w.heardAt >= overtakenAfter && !w.crowded(now) {
		w.size += max(1, probes*w.idle/firstWindow)
	}
	if now < r.ends {
		return
	}
	switch w.proven = r.all.count - r.late.count; {
	case r.late.count >= lateCommits && r.late.count*lateShare >= r.all.count:
		w.calmAt, w.lag = now+crowdedFor, min(r.late.mean(), maxLag)
		if r.afterCut >= lateCommits {
			keep := min(max(float64(w.target)/float64(r.late.mean()), 0.25), 0.8)
			w.size, w.cutAt = max(minWindow, int(keep*float64(w.size))), now
		}
	case r.filled && r.all.count == 0:
		w.size, w.lag = w.size+probes, min(w.lag+w.target, maxLag)
	case r.all.count == 0 && w.used == 0 && !w.crowded(now): // what the cluster once took says nothing of the next flood
		w.size, w.lag = w.idle, 0
	case !w.crowded(now):
		w.size, w.lag = max(w.size, w.idle+w.proven), min(r.all.mean(), w.target, maxLag)
		fallthrough
	default:
		if r.filled && w.proven > 0 {
			w.size += max(1, w.size/8)
		}
	}
	w.target = min(targetFor(w.size, w.arrears.endRound())+resting, maxTarget)
	*r = round{ends: now + w.target}
}

// targetFor is longer for a smaller window and for a greater weight. So among hosts that meet the same delay, none is squeezed
// out and the weightier get more. And a delay that no window can shorten, such as a slow disk's, stops the shrinking early.
func targetFor(size int, weight float64) time.Duration {
	target := max(float64(targetScale)/math.Sqrt(float64(size)), float64(minTarget))
	target = min(target, math.Sqrt(target*float64(longTarget)))
	return time.Duration(target * math.Sqrt(weight))
}
