package watermark

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// A host tells registrars of a commit only if a round has shown its key to be held. A node that stops or starts refuses events
// that their senders take elsewhere sooner than that. So meanwhile all hosts list their commits, and tell of those whose keys turn out to be held.

// quickRetries is that list.
type quickRetries struct {
	view      *cluster.View
	departure bool // some node stops in that view
	until     time.Duration
	commits   []listedCommit
}

type listedCommit struct {
	news
	at time.Duration
}

func departs(n cluster.Node) bool { return n.Restarting || n.State == cluster.Leaving }

func (q *quickRetries) tick(m Moment) {
	if q.view != m.View {
		q.view, q.departure = m.View, slices.ContainsFunc(m.View.Nodes, departs)
	}
	if q.departure {
		q.until = m.Now + limits.RefusedLease
	}
}

func (q *quickRetries) add(digest, key uint64, now time.Duration) {
	if now < q.until && len(q.commits) < maxArrivals {
		q.commits = append(q.commits, listedCommit{news{digest, key, true}, now})
	}
}

// tellQuickRetries is due after each round's result.
func (n *Node) tellQuickRetries(now time.Duration) {
	q, worthIt := &n.quickRetries, n.standing.retries && !n.Crowded(now)
	q.commits = slices.DeleteFunc(q.commits, func(c listedCommit) bool {
		held := worthIt && n.heldSince(c.key) <= c.at+clockDrift
		if held {
			n.news = append(n.news, c.news)
		}
		return held || now-c.at > longestGap
	})
	if len(q.commits) == 0 {
		q.commits = nil
	}
}
