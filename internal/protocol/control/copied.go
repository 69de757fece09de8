package control

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Each change of the view holds every node up for some milliseconds, and a repair can finish hundreds of copies a second.
// So their reports go with the next change that has another cause, or once no more has come for copiesQuiet, or after copiesGather.
const copiesQuiet, copiesGather = 100 * ms, 2 * time.Second

// finishedCopies describes the leader's reports that can wait.
type finishedCopies struct {
	known       map[cluster.Report]bool
	first, last time.Duration
}

// add reports whether it is news.
func (f *finishedCopies) add(r cluster.Report, now time.Duration) bool {
	if f.known[r] {
		return false
	}
	if f.known == nil {
		f.known, f.first = map[cluster.Report]bool{}, now
	}
	f.known[r], f.last = true, now
	return true
}

func (f *finishedCopies) due(now time.Duration) bool {
	return f.known != nil && (now-f.last >= copiesQuiet || now-f.first >= copiesGather)
}
