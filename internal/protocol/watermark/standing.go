package watermark

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// longestGap is the most silence that one result shows. This node may itself have been away since the last.
const longestGap = 2 * time.Second

// standing is the least of all nodes' latest watermarks.
//
// A result may lack some nodes, so this merges all results back to the last that had the node which is longest unheard.
// A node lapses once it has been silent for limits.RefusedLease, by when its senders have tried others.
type standing struct {
	mark
	results []*Word
	oldest  time.Duration // the first round in mark
	newest  time.Duration
	voices  map[cluster.NodeID]voice
	hearing time.Duration // for how long this node has been getting results
	lease   []heard       // the latest rounds, back to the one that limits.RefusedLease of them have followed
	holds   *Holds        // as of the round holdsOf
	holdsOf time.Duration
	passed  time.Duration // how far the deadlines of all other keys had got then
}

// heard is a round, and what standing.hearing was then.
type heard struct{ round, total time.Duration }

// leaseStart is the time before which events that no node has seen hold nothing back, or 0. No sender can get through while there are no rounds, so that time does not count.
func (s *standing) leaseStart() time.Duration {
	if s.hearing < limits.RefusedLease {
		return 0
	}
	return s.lease[0].round
}

func (s *standing) advanceLease(gap time.Duration) {
	s.hearing += gap
	if gap > 0 || len(s.lease) == 0 {
		s.lease = append(s.lease, heard{s.newest, s.hearing})
	}
	for len(s.lease) > 1 && s.hearing-s.lease[1].total >= limits.RefusedLease {
		s.lease = s.lease[1:]
	}
}

// voice is when a node was last heard.
type voice struct {
	round  time.Duration // or 0 if it never was
	silent time.Duration
	down   bool // in the view
	// excused says that it has left or is restarting, and that the senders which it refused last have had their time.
	excused bool
}

func (v voice) lapsed() bool { return v.excused || v.silent >= limits.RefusedLease }

func (s *standing) hasLapsed(id cluster.NodeID) bool { return s.voices[id].lapsed() }

func (s *standing) take(w *Word, view *cluster.View) {
	if w.round < s.oldest {
		return
	}
	oldest := s.listen(w, view)
	s.results = append(s.results, &Word{mark: w.mark, round: w.round})
	switch {
	case oldest == 0: // some node has yet to speak to this new one, so the watermark stays
		s.results = slices.DeleteFunc(s.results, func(r *Word) bool { return r.round < s.newest-2*limits.RefusedLease })
	case oldest <= s.oldest:
		s.merge(&w.mark)
	default:
		s.results = slices.DeleteFunc(s.results, func(r *Word) bool { return r.round < oldest })
		s.oldest, s.mark = oldest, mark{through: never, unread: never, shardCount: len(view.Shards)}
		for _, r := range s.results {
			s.merge(&r.mark)
		}
	}
}

// listen notes who has spoken in a result. It returns the round in which the node that is longest unheard last did, unless that has lapsed.
func (s *standing) listen(w *Word, view *cluster.View) (oldest time.Duration) {
	var gap time.Duration
	if s.voices == nil {
		s.voices = map[cluster.NodeID]voice{}
	} else {
		gap = min(max(w.round-s.newest, 0), longestGap)
	}
	s.newest = max(s.newest, w.round)
	s.advanceLease(gap)
	oldest = s.newest
	for i := range view.Nodes {
		n := &view.Nodes[i]
		v, down := s.voices[n.ID], !n.Working()
		switch {
		case w.has(n.ID) && w.round > v.round:
			v.round, v.silent = w.round, s.newest-w.round
		case down:
			v.silent = max(v.silent+gap, s.newest-max(v.round, n.GoneAt))
		case v.down && v.lapsed():
			v.round, v.silent = 0, 0
		default:
			v.silent += gap
		}
		v.down, v.excused = down, (n.State == cluster.Left || down && n.Restarting) && s.newest-n.GoneAt >= limits.DeadlineGrace
		s.voices[n.ID] = v
		if !v.lapsed() {
			oldest = min(oldest, cmp.Or(v.round, s.leaseStart()))
		}
	}
	if len(s.voices) > len(view.Nodes) {
		maps.DeleteFunc(s.voices, func(id cluster.NodeID, _ voice) bool { return view.Node(id) == nil })
	}
	return oldest
}
