package control

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Each change of the view holds every node up for some milliseconds, and a repair can finish hundreds of copies a second.
// So their reports wait for an urgent change, or until no more has come for copiesQuiet, or for copiesGather.
// They go with no other: they begin epochs, whose reports cause the next change, and so it would never end.
const copiesQuiet, copiesGather = 100 * ms, 2 * time.Second

// The reports that a change's new epochs have started come from several homes, and share the next one if they come within startsGather.
const startsGather = 50 * ms

// enoughMoves are worth a change at once, since only that lets further ones begin.
const enoughMoves = 48

// finishedCopies describes the leader's reports that can wait.
type finishedCopies struct {
	reports     []cluster.Report
	known       map[cluster.Report]bool
	moves       int
	first, last time.Duration
}

func (f *finishedCopies) add(v *cluster.View, r cluster.Report, now time.Duration) {
	if f.known[r] {
		return
	}
	if f.known == nil {
		f.known, f.first = map[cluster.Report]bool{}, now
	}
	f.reports, f.known[r], f.last = append(f.reports, r), true, now
	if r.Kind == cluster.Verified && v.FullyCopied(&v.Shards[r.Shard]) {
		f.moves++
	}
}

func (f *finishedCopies) due(now time.Duration) bool {
	return f.known != nil && (now-f.last >= copiesQuiet || now-f.first >= copiesGather || f.moves >= enoughMoves)
}

// awaitsStarts reports whether more shards have begun an epoch than have reports waiting.
func (l *leader) awaitsStarts() bool {
	begun := 0
	for i := range l.state.Shards {
		begun += min(1, len(l.state.Shards[i].Past))
	}
	return begun > len(l.reports)
}
