package node

import (
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
)

// A node finds out within 5 s that it can't get events acknowledged. It counts rounds and not
// time, so that a pause of its own process is not held against its peers. Failovers take less than a round or two.
const (
	roundEvery = 750 * time.Millisecond
	// silentRounds is how many pings in a row a peer must miss to count as out of reach.
	silentRounds = 4
	// pingedPeers bounds a round's pings. In a larger cluster they are a sample.
	pingedPeers = 8
	// Among over manyNodes, every second round has no pings while all are answered. They would be half of an idle node's frames.
	manyNodes = 32
	// hungAfter is how long a sync may take before the node reports its disk.
	hungAfter = 2 * time.Second
	// A hop takes two round trips. So a peer is too far once distantPings answers in a row have taken distantAfter.
	distantAfter, distantPings = limits.HostGiveUp / 2, 2
)

// health decides whether this node can get events acknowledged. It does no I/O.
// A fault that all nodes see alike, such as a lost shard or a missing leader, counts only if no shard is left.
type health struct {
	unanswered map[cluster.NodeID]int // pings since the last answer, for each peer that is pinged
	slow       map[cluster.NodeID]int // answers in a row that took distantAfter
	acked      uint64
	skipped    bool // the last round had no pings
	idle       int  // rounds in a row with no event acknowledged
	barren     int  // rounds in a row with no shard in reach and no event acknowledged

	// trouble says in plain words what is wrong, or is "".
	trouble string
	// alone means that no peer answers, so that senders need not wait for a refusal.
	alone bool
	// apart means that at least half of the holders don't answer.
	apart bool
}

// symptoms is what a node knows of itself at the start of a round.
type symptoms struct {
	view     *cluster.View
	self     cluster.NodeID
	syncWait time.Duration // since the WAL last made progress, while records wait for it
	acked    uint64        // events so far
	noRoom   bool          // a write waits for room on the disk
}

// answered notes a peer's answer to a ping.
func (h *health) answered(peer cluster.NodeID, took time.Duration) {
	if _, pinged := h.unanswered[peer]; !pinged {
		return
	}
	h.unanswered[peer] = 0
	if h.slow[peer]++; took < distantAfter {
		h.slow[peer] = 0
	}
}

// round judges the node by the earlier rounds' answers, and returns the peers to ping now.
func (h *health) round(s symptoms) []cluster.NodeID {
	peers, selfHolds := samplePeers(s.view, s.self)
	silent, distant := 0, 0
	for _, peer := range peers {
		if h.silent(peer) {
			silent++
		} else if h.slow[peer] >= distantPings {
			distant++
		}
	}
	holders := len(peers)
	if selfHolds {
		holders++
	}
	h.barren++
	if s.acked > h.acked || slices.ContainsFunc(s.view.Shards, func(shard cluster.Shard) bool { return h.reaches(s.view, &shard) }) {
		h.barren = 0
	}
	if h.idle++; s.acked > h.acked {
		h.idle = 0
	}
	h.acked, h.alone = s.acked, silent > 0 && silent == len(peers)
	h.apart = silent > 0 && 2*silent >= holders

	switch {
	case h.apart:
		h.trouble = fmt.Sprintf("it gets no answer from %d of the %d nodes that it asks", silent, len(peers))
	case distant > 0 && 2*(silent+distant) >= holders && h.idle >= distantPings:
		h.trouble = fmt.Sprintf("the answers of %d of the %d nodes that it asks take over %v", distant, len(peers), distantAfter)
	case s.noRoom:
		h.trouble = "its disk is full, and its writes wait for room"
	case s.syncWait >= hungAfter:
		h.trouble = "its disk is not finishing its writes"
	case h.barren > silentRounds || h.barren > 0 && silent > 0:
		h.trouble = "no shard that it can reach is serving"
	default:
		h.trouble = ""
	}

	if h.skipped = !h.skipped && len(s.view.Nodes) > manyNodes && h.allAnswered(peers); h.skipped {
		return nil
	}
	unanswered, slow := make(map[cluster.NodeID]int, len(peers)), make(map[cluster.NodeID]int, len(peers))
	for _, peer := range peers {
		unanswered[peer], slow[peer] = h.unanswered[peer]+1, h.slow[peer]
	}
	h.unanswered, h.slow = unanswered, slow
	return peers
}

func (h *health) allAnswered(peers []cluster.NodeID) bool {
	return !slices.ContainsFunc(peers, func(peer cluster.NodeID) bool { return h.unanswered[peer]+h.slow[peer] > 0 })
}

func (h *health) silent(peer cluster.NodeID) bool { return h.unanswered[peer] >= silentRounds }

// reaches reports whether a shard serves, with a holder and a quorum that are not known to be out of reach.
func (h *health) reaches(view *cluster.View, shard *cluster.Shard) bool {
	holders, acceptors := 0, 0
	for _, m := range shard.Members {
		if m.Away || h.silent(m.Node) {
			continue
		}
		acceptors++
		if m.Has == cluster.States {
			holders++
		}
	}
	return holders > 0 && acceptors >= shard.Present().Quorum && view.Serves(shard)
}

// samplePeers picks among the working nodes that store shards, which reserves do not. Its picks are spread evenly, since neighbours may share a rack.
func samplePeers(view *cluster.View, self cluster.NodeID) (peers []cluster.NodeID, selfHolds bool) {
	var all []cluster.NodeID
	for i := range view.Nodes {
		switch n := &view.Nodes[i]; {
		case n.ID == self:
			selfHolds = n.Stores()
		case n.Stores() && n.Working():
			all = append(all, n.ID)
		}
	}
	count := min(len(all), pingedPeers)
	for i := range count {
		peers = append(peers, all[(int(self)+i*len(all)/count)%len(all)])
	}
	return peers, selfHolds
}
