package watermark

import (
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
}

// voice is when a node was last heard.
type voice struct {
	round  time.Duration // or 0 if it never was
	silent time.Duration
	down   bool // in the view
}

func (v voice) lapsed() bool { return v.silent >= limits.RefusedLease }

func (s *standing) hasLapsed(id cluster.NodeID) bool { return s.voices[id].lapsed() }

func (s *standing) take(w *Word, view *cluster.View) {
	if w.round < s.oldest {
		return
	}
	oldest := s.listen(w, view)
	s.results = append(s.results, &Word{mark: w.mark, round: w.round})
	switch {
	case oldest == 0: // some node has yet to speak, so the watermark stays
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
	oldest = s.newest
	for i := range view.Nodes {
		n := &view.Nodes[i]
		v, down := s.voices[n.ID], !n.Working()
		switch {
		case w.has(n.ID) && w.round > v.round:
			v.round, v.silent = w.round, s.newest-w.round
		case n.State == cluster.Left || down && n.Restarting: // it has answered all its events
			v.silent = limits.RefusedLease
		case down:
			v.silent = max(v.silent+gap, s.newest-max(v.round, n.GoneAt))
		case v.down && v.lapsed():
			v.round, v.silent = 0, 0
		default:
			v.silent += gap
		}
		v.down = down
		s.voices[n.ID] = v
		if !v.lapsed() {
			oldest = min(oldest, v.round)
		}
	}
	if len(s.voices) > len(view.Nodes) {
		maps.DeleteFunc(s.voices, func(id cluster.NodeID, _ voice) bool { return view.Node(id) == nil })
	}
	return oldest
}
