package watermark

import (
	"cmp"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// A deadline gives up on a silent node after seconds, and knows no senders. Whoever must know that no earlier event is left anywhere
// wants a time to be heard. Each node then calls the roll of its senders (roster.go), and says in its word how far all have answered.
//
// The invariant is that every event which a known node or sender had at a time that is AllHeard is committed. See journal/roll-call.md.

// A word has at most maxNames of each kind, and maxLost spans.
const maxNames, maxLost = 512, 8

// roll is a word's part in that. Its zero value, which format 5 sends, has heard nobody.
type roll struct {
	heard, wanted time.Duration
	// missing has the digests of senders that their nodes can't reach, and found those that another node has taken over.
	// alive has those that another hears, and can't take over until they answer a roll.
	missing, found, alive []uint64
	ended                 ends // only in format 7: see finished.go
	lost                  []cluster.Span
	proofs                map[uint64]time.Duration // see stores.go
	view                  uint64                   // the index of one that has every break from before the proofs
}

func (r *roll) merge(other *roll) {
	r.heard, r.wanted = min(r.heard, other.heard), max(r.wanted, other.wanted)
	r.missing, r.found, r.alive = append(r.missing, other.missing...), append(r.found, other.found...), append(r.alive, other.alive...)
	r.lost, r.view = withSpans(r.lost, other.lost...), max(r.view, other.view)
	r.ended.merge(other.ended)
	for digest, through := range other.proofs {
		r.prove(digest, through)
	}
}

// shorten keeps other names in each round, so that all get their turn.
func (r *roll) shorten(round time.Duration) {
	r.ended.shorten()
	start := uint64(round) * 0x9e3779b97f4a7c15
	for _, names := range []*[]uint64{&r.missing, &r.found, &r.alive} {
		slices.SortFunc(*names, func(a, b uint64) int { return cmp.Compare(a-start, b-start) })
		*names = slices.Compact(*names)
		*names = (*names)[:min(len(*names), maxNames)]
	}
}

func (r *roll) append(b []byte) []byte {
	if r.heard == 0 && r.wanted == 0 && len(r.missing)+len(r.found)+len(r.alive)+len(r.lost)+len(r.proofs)+len(r.ended) == 0 {
		return b
	}
	b = peerproto.AppendTime(peerproto.AppendTime(b, r.heard), r.wanted)
	b = appendSpans(codec.AppendList(codec.AppendList(b, r.missing, codec.Fixed64), r.found, codec.Fixed64), r.lost)
	if b = appendMap(b, r.proofs, appendDigestTime); len(r.proofs) > 0 {
		b = codec.Uint(b, r.view)
	}
	if b = codec.AppendList(b, r.alive, codec.Fixed64); len(r.ended) > 0 {
		b = appendMap(b, r.ended, appendDigestTime)
	}
	return b
}

func (r *roll) read(in *codec.Reader) {
	if in.Len() > 0 {
		r.heard, r.wanted = peerproto.ReadTime(in), peerproto.ReadTime(in)
		r.missing, r.found = codec.ReadList(in, (*codec.Reader).Fixed64), codec.ReadList(in, (*codec.Reader).Fixed64)
		r.lost = readSpans(in)
		for range in.Count() {
			r.prove(in.Fixed64(), peerproto.ReadTime(in))
		}
		if len(r.proofs) > 0 {
			r.view = in.Uint()
		}
		if r.alive = codec.ReadList(in, (*codec.Reader).Fixed64); in.Len() > 0 {
			r.ended = readEnds(in)
		}
	}
}

func readEnds(in *codec.Reader) (e ends) {
	for range in.Count() {
		e.add(in.Fixed64(), peerproto.ReadTime(in))
	}
	return e
}

func appendSpans(b []byte, spans []cluster.Span) []byte {
	return codec.AppendList(b, spans, func(b []byte, s cluster.Span) []byte {
		return peerproto.AppendTime(peerproto.AppendTime(b, s.From), s.To)
	})
}

func readSpans(in *codec.Reader) []cluster.Span {
	return codec.ReadList(in, func(in *codec.Reader) cluster.Span {
		return cluster.Span{From: peerproto.ReadTime(in), To: peerproto.ReadTime(in)}
	})
}

// withSpans returns the union in order, and changes neither list. Past maxLost, the oldest spans become one.
func withSpans(spans []cluster.Span, more ...cluster.Span) []cluster.Span {
	if len(more) == 0 || slices.Equal(spans, more) {
		return spans
	}
	all := slices.Concat(spans, more)
	slices.SortFunc(all, func(a, b cluster.Span) int { return cmp.Compare(a.From, b.From) })
	union := all[:1]
	for _, s := range all[1:] {
		if last := &union[len(union)-1]; s.From <= last.To {
			last.To = max(last.To, s.To)
		} else {
			union = append(union, s)
		}
	}
	excess := max(len(union)-maxLost, 0)
	union[excess].From = union[0].From
	return union[excess:]
}

// hearing is what the results of rounds have said of all nodes.
type hearing struct {
	wanted  time.Duration
	through time.Duration // the least of the nodes that count
	lost    []cluster.Span
	nodes   map[cluster.NodeID]heardNode
}

type heardNode struct {
	through, spoke time.Duration
	counts, left   bool
}

// Heard says who may still hold events of a key.
func (n *Node) Heard(key string) cluster.Heard {
	return cluster.Heard{Through: max(min(n.SendersHeard(key), n.storesThrough(key)-clockDrift), 0), Lost: n.hearing.lost}
}

// SendersHeard is the time through which a key has been heard, but for the stores whose senders are given up.
func (n *Node) SendersHeard(key string) time.Duration {
	return min(n.hearing.through-clockDrift, n.OfShard(n.standing.shardOf(keyDigest(key))), n.OfKey(key))
}

// WantHeard has everybody asked for their events from before a time. Lanes may call it at the same time.
func (n *Node) WantHeard(at time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hearing.wanted = max(n.hearing.wanted, at)
}

// lose gives up on somebody who may have run until a time. A node that has only just started can't know since when that has been unheard.
func (h *hearing) lose(heard, until, pending time.Duration) {
	h.lost = withSpans(h.lost, cluster.Span{From: min(cmp.Or(max(heard, h.through), max(until-2*pending, 0)), until), To: until})
}

// take advances by a result. A node that is down counts for the pending timeout, and one that has left until its senders have found others.
func (h *hearing) take(w *Word, view *cluster.View) {
	h.wanted, h.lost = max(h.wanted, w.roll.wanted), withSpans(h.lost, w.roll.lost...)
	if h.nodes == nil {
		h.nodes = map[cluster.NodeID]heardNode{}
	}
	through, bequeathed, pending := never, never, view.Timeouts.Pending
	for id, was := range h.nodes {
		if was.counts && !view.Node(id).Working() {
			bequeathed = min(bequeathed, was.through)
		}
	}
	for i := range view.Nodes {
		n := &view.Nodes[i]
		was := h.nodes[n.ID]
		// It may be an heir, whose earlier words say nothing of the senders that it has now.
		is := heardNode{through: min(was.through, bequeathed), spoke: was.spoke, left: n.State == cluster.Left}
		if w.has(n.ID) {
			is.through, is.spoke = max(is.through, w.roll.heard), max(is.spoke, w.round)
		}
		until := max(n.GoneAt, is.spoke) + pending
		switch {
		case is.left:
			until = n.GoneAt + limits.DeadlineGrace
		case n.Removed:
			until = min(until, w.round)
		}
		if is.counts = n.Working() || w.round < until; is.counts {
			through = min(through, is.through)
		}
		if was.counts && !is.counts && !is.left {
			h.lose(was.through, min(until, w.round), pending)
		}
		h.nodes[n.ID] = is
	}
	for id, was := range h.nodes {
		if len(h.nodes) > len(view.Nodes) && view.Node(id) == nil {
			if delete(h.nodes, id); was.counts && !was.left {
				h.lose(was.through, w.round, pending)
			}
		}
	}
	if through != never {
		h.through = max(h.through, through)
	}
}
