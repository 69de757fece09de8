package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// A home offers a copy to each keeper that lacks older data, and the keeper pulls it at its own pace. See pulls.go.

const (
	copyResend = 500 * time.Millisecond
	// copyPatience is how long either end of a copy waits for a word from the other.
	copyPatience = 10 * time.Second
	// maxExports bounds a node's open snapshots. Each holds under a MiB of rows, and those that were cached.
	maxExports = 128
	// exportStep is about how many bytes a node sends in a short iteration. Larger frames would outgrow the buffers that are used again.
	// A busy node has few iterations, so a longer one gets a step for each stepEvery, up to mostSteps.
	exportStep, stepEvery, mostSteps = 64 << 10, 250 * time.Microsecond, 16
)

// export is a snapshot of a shard that another member is pulling. It is committed data, so it outlasts the home.
type export struct {
	to      cluster.NodeID
	route   peerproto.Route
	chunk   peerproto.Chunk // the next, without its rows
	head    []byte
	rows    disk.Export
	owed    bool // an answer, since even an empty one shows that the copy goes on
	until   int  // the offset that the receiver has asked up to
	heardAt time.Duration
}

// offered is the members that have had an offer lately.
type offered struct {
	nodes []cluster.NodeID
	until time.Duration
}

// offerCopies is due in each tick.
func (h *home) offerCopies() {
	o := &h.offered
	if h.env.Now >= o.until {
		o.nodes, o.until = o.nodes[:0], h.env.Now+copyResend
	}
	for m := range h.log.Members() {
		if lacksCopy(m) && !h.placement.Interim && !h.copiesKeyTo(m.Node) && !slices.Contains(o.nodes, m.Node) {
			o.nodes = append(o.nodes, m.Node)
			h.env.Out.Send(m.Node, codec.Uint(h.Append(h.env.Out.Scratch(), peerproto.KindOffer), h.ballot.Round))
		}
	}
}

// heardPull needs no seat, since this node may have left the shard since the copy began.
func (s *Set) heardPull(from cluster.NodeID, route peerproto.Route, in *codec.Reader) {
	var m peerproto.Pull
	if m.Read(in); in.Err() != nil {
		return
	}
	i := slices.IndexFunc(s.exports, func(x *export) bool { return x.to == from && x.chunk.ID == m.ID })
	if i < 0 && !m.Over && m.From == 0 && s.beginExport(from, route, &m) {
		i = len(s.exports) - 1
	}
	switch {
	case i >= 0 && m.Over:
		s.exports[i].rows.Close()
		s.exports = slices.Delete(s.exports, i, i+1)
	case i >= 0:
		x := s.exports[i]
		x.rows.Discard(m.From)
		x.chunk.From, x.until, x.heardAt, x.owed = m.From, m.From+m.Bytes, s.env.Now, true
	case !m.Over:
		s.env.Out.Send(from, (&peerproto.Chunk{ID: m.ID}).Append(s.env.Out.Scratch(), route))
	}
}

func (s *Set) beginExport(to cluster.NodeID, route peerproto.Route, m *peerproto.Pull) bool {
	if route.Shard >= len(s.seats) || len(s.exports) >= s.env.Share(maxExports) {
		return false
	}
	st := s.seats[route.Shard]
	if st == nil || st.home == nil || !st.log.AppliedInherited() || st.log.Applied() < m.Applied {
		return false
	}
	x := &export{to: to, route: route, chunk: peerproto.Chunk{ID: m.ID, Snapshot: s.env.NewVersion()}}
	x.head, x.rows = st.replica.Export(m.Role)
	s.exports = append(s.exports, x)
	return true
}

// sendChunk sends some of the rows that are asked for and ready, and returns their size.
func (s *Set) sendChunk(x *export) int {
	m := x.chunk
	m.Rows, m.Last = x.rows.Peek(m.From)
	if asked := x.until - m.From; len(m.Rows) > asked {
		m.Rows, m.Last = m.Rows[:asked], false
	}
	if len(m.Rows) == 0 && !x.owed {
		return 0
	}
	if m.Last {
		m.Head = x.head
	}
	s.chunk = m.Append(s.chunk[:0], x.route)
	s.env.Out.Send(x.to, s.chunk)
	s.env.Stats.CopyBytes += uint64(len(m.Rows))
	x.chunk.From, x.owed = m.From+len(m.Rows), false
	return len(m.Rows)
}

// serveExports is due in each iteration. It reports whether it has left rows for the next.
func (s *Set) serveExports() (more bool) {
	room := s.env.Share(exportStep) * int(min(max(1, (s.env.Now-s.exportedAt)/stepEvery), mostSteps))
	s.exportedAt = s.env.Now
	s.exports = slices.DeleteFunc(s.exports, func(x *export) bool {
		for sent := 1; sent > 0 && room > 0 && (x.owed || x.chunk.From < x.until); room -= sent {
			sent = s.sendChunk(x)
		}
		lapsed := s.env.Now-x.heardAt > copyPatience
		if lapsed {
			x.rows.Close()
		}
		return lapsed
	})
	return room <= 0
}

// noteSecondCopies looks whether this node sends or takes a copy that a reset shard needs before it can serve. It is due in each tick.
func (s *Set) noteSecondCopies() {
	s.makesSecondCopies = slices.ContainsFunc(s.exports, func(x *export) bool { return s.env.View.Shards[x.route.Shard].OneCopy }) ||
		slices.ContainsFunc(s.pulls.running, func(p *pull) bool { return p.placement.OneCopy })
}

// Repairs reports whether this node sends or takes a copy of a shard that has too few.
func (s *Set) Repairs() bool {
	short := func(shard int) bool { return !s.env.View.FullyCopied(&s.env.View.Shards[shard]) }
	return slices.ContainsFunc(s.exports, func(x *export) bool { return short(x.route.Shard) }) ||
		slices.ContainsFunc(s.pulls.running, func(p *pull) bool { return short(p.Shard) })
}
