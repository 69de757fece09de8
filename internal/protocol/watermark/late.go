package watermark

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
)

// A letter races the retry of its event, and loses if it is cut off or queued. So a commit that takes an answer for late settles only
// the tries that came no earlier. Its host keeps a copy, and its word says which stamp it went by. A node that knows or
// learns an earlier one holds the key back, and tells whoever it had that word from. The host then folds the copy again.
// See journal/a-late-commit-settles-no-earlier-try.md.

// The copies take up to maxLateBytes, each with about lateOverhead beside its bytes.
const maxLateBytes, lateOverhead = 16 << 20, 320

// judgement is the last commit that has taken an event for late, if one has.
type judgement struct {
	stamp time.Duration
	from  cluster.NodeID // 0 if it was this node's
}

// LateAnswer is an event that this node has committed as late.
type LateAnswer struct {
	Event   event.Event
	TriedAt time.Duration // when its sender last sent it
}

func (a *LateAnswer) size() int { return lateOverhead + a.Event.Size() }

// misjudged reports whether an event came before the time that it was judged by. limits.AnswerSlack covers a small difference.
func (a arrival) misjudged() bool { return a.first < a.judged.stamp-quickRound }

// CommittedLate is Committed for an answer that has missed a deadline which is yet to fire.
func (n *Node) CommittedLate(key string, e *event.Event, triedAt, now time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	k := keyDigest(key)
	digest := eventDigest(k, e)
	n.news = append(n.news, news{digest, k, true})
	n.settle(digest, k, judgement{stamp: e.Arrived}, now)
	n.takeCopy(digest)
	if _, known := n.events[digest]; known && n.lateBytes < maxLateBytes {
		n.late[digest] = &LateAnswer{e.Clone(), triedAt}
		n.lateBytes += n.late[digest].size()
	}
}

// settle takes in word that an event was committed at a time, and passes it on to the node that has told of the event.
func (n *Node) settle(digest, key uint64, by judgement, at time.Duration) {
	a, known := n.events[digest]
	switch {
	case !known && by.stamp != 0:
		n.note(digest, arrival{key: key, first: by.stamp, last: at, committed: true, judged: by}, at)
		return
	case !known || a.committed:
		return
	}
	isNews := a.judged.stamp == 0 || by.stamp < a.judged.stamp || by.from == 0
	if a.judged = by; !a.misjudged() {
		n.cameBack(a, at)
		a.last, a.committed = at, true
		if a.toldBy != by.from {
			n.letters.tell(a.toldBy, digest, true)
		}
	} else if isNews {
		n.appeals = append(n.appeals, digest)
	}
	n.events[digest] = a
}

func (s *arrivals) takeCopy(digest uint64) *LateAnswer {
	kept := s.late[digest]
	if kept != nil {
		delete(s.late, digest)
		s.lateBytes -= kept.size()
	}
	return kept
}

// appeal takes the first arrivals of misjudged events a step towards their hosts.
func (n *Node) appeal() {
	appeals := n.appeals
	n.appeals = nil
	for _, digest := range appeals {
		if !n.awaits(digest) {
			continue
		}
		if kept := n.takeCopy(digest); kept != nil {
			kept.Event.Arrived = n.events[digest].first
			n.FoldAgain(kept)
		} else {
			n.letters.tell(n.events[digest].judged.from, digest, false)
		}
	}
}
