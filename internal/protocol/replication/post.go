package replication

import (
	"math"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
)

const (
	// unlogged is the position of the open record.
	unlogged = disk.Position(math.MaxUint64)
	// recordBytes is about the most entries in one record.
	recordBytes = maxScratch / 2
	// spareAnswers is how many buffers for answers are kept.
	spareAnswers = 64
)

// post is a node's rounds that have not left yet.
type post struct {
	record          round   // for the write-ahead log
	sending         []*peer // those whose rounds may have parts
	unsynced        []answers
	spare           []round
	written, synced disk.Position
}

// answers may be given once the disk is synced through a position.
type answers struct {
	round
	at disk.Position
	to cluster.NodeID
}

// send sends a message that is no round, behind the appends that there are for its peer.
func (n *Node) send(to cluster.NodeID, message []byte) {
	for _, p := range n.sending {
		if p.id == to {
			n.sendRound(p)
		}
	}
	n.Send(to, message)
	n.store.reuse(message)
}

// sendPart adds an append to a peer's round.
func (n *Node) sendPart(p *peer, shard int, m *appendMessage) {
	if !p.sending {
		p.sending, n.sending = true, append(n.sending, p)
	}
	if len(p.round.bytes)+len(m.entries) > messageBytes {
		n.sendRound(p)
	}
	p.round.addAppend(n.Tag, shard, m)
}

func (n *Node) sendRound(p *peer) {
	if !p.round.empty() {
		n.Send(p.id, p.round.bytes)
		p.round.reset()
	}
}

// logEntries adds those of a message to the open record. It sets in the message how far the log is committed and trimmed.
func (g *Group) logEntries(m *appendMessage) {
	n := g.node
	if !n.store.sixth {
		g.write(append(m.prevBallot.Append(codec.Uint(g.beginRecord(recordEntries), m.prev)), m.entries...))
		return
	}
	if len(n.record.bytes)+len(m.entries) > recordBytes {
		n.closeRecord()
	}
	m.commit, m.trimTo = g.commit, min(g.commit, g.trimTo)
	n.record.addAppend(n.Tag, g.log.shard, m)
	g.unsaved = true
}

// closeRecord puts the open record in the write-ahead log, and so fixes what the latest answers wait for.
func (n *Node) closeRecord() {
	if !n.record.empty() {
		n.written = n.store.AppendWAL(n.record.bytes)
		n.record.reset()
	}
	for i := len(n.unsynced) - 1; i >= 0 && n.unsynced[i].at == unlogged; i-- {
		n.unsynced[i].at = n.written
	}
}

// acknowledge answers a leader, which may be this node, once all that was logged so far is synced.
func (n *Node) acknowledge(g *Group, to cluster.NodeID, index uint64) {
	last := len(n.unsynced) - 1
	if last < 0 || n.unsynced[last].to != to || n.unsynced[last].at != unlogged || len(n.unsynced[last].bytes) >= messageBytes {
		next := answers{at: unlogged, to: to}
		if spare := len(n.spare) - 1; spare >= 0 {
			next.round, n.spare = n.spare[spare], n.spare[:spare]
		}
		n.unsynced, last = append(n.unsynced, next), last+1
	}
	a := &n.unsynced[last]
	a.addAck(n.Tag, g.log.shard, g.promised, ackMessage{index, g.level()})
}

// Written is the position in the write-ahead log of the last record.
func (n *Node) Written() disk.Position {
	n.closeRecord()
	return n.written
}

// Synced says that the write-ahead log is durable through a position.
func (n *Node) Synced(through disk.Position) {
	n.synced = through
	n.Post()
}

// Post logs the open record, and sends the appends and the answers that need wait for nothing.
func (n *Node) Post() {
	n.closeRecord()
	done := 0
	for ; done < len(n.unsynced) && n.unsynced[done].at <= n.synced; done++ {
		a := n.unsynced[done]
		if a.to == n.self {
			_ = n.Receive(a.to, a.bytes) // it has made them itself
		} else {
			n.Send(a.to, a.bytes)
		}
		if a.reset(); len(n.spare) < spareAnswers {
			n.spare = append(n.spare, a.round)
		}
	}
	n.unsynced = slices.Delete(n.unsynced, 0, done)
	for _, p := range n.sending {
		n.sendRound(p)
		p.sending = false
	}
	n.sending = n.sending[:0]
}
