package shard

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// A node's shards mostly have the same members. So the entries that a turn has for one node go as a bundle,
// and get one answer. Only first sendings do: whatever is lost or refused is sent again as plain Appends.
const (
	// bundleMemory is how long the answer to a bundle is awaited. Its entries are sent again long before.
	bundleMemory = 5 * time.Second
	// spareLists bounds the lists of entries that are kept for later bundles.
	spareLists = 64
)

// bundles is the memory that all nodes' bundles share.
type bundles struct {
	filling   []*contact // may have an open bundle
	spare     [][]bundled
	unbundled replica.Unbundled
}

// bundling is the bundles for one node.
type bundling struct {
	open    replica.Bundle
	entries []bundled       // those in open
	first   peerproto.Place // of entries
	sent    []sentBundle    // unanswered, oldest first
}

// bundled is one entry of a bundle.
type bundled struct {
	home  *home
	index uint64
}

// sentBundle is named by its first entry, which no other bundle for that node has.
type sentBundle struct {
	first   peerproto.Place
	at      time.Duration
	entries []bundled
}

// complete reports whether the member's answers have nothing to say but how far its log goes.
func (m *member) complete() bool { return m.started && m.has >= m.wants }

// bundle adds the entry that follows a.Prev to a member's open bundle.
func (h *home) bundle(m *member, a *peerproto.Append, e *replica.Entry) {
	b, c := &h.set.bundles, m.contact
	if len(c.entries) == 0 {
		b.filling, c.first = append(b.filling, c), peerproto.Place{Route: h.Route, Index: a.Prev + 1}
		if n := len(b.spare); n > 0 {
			c.entries, b.spare = b.spare[n-1], b.spare[:n-1]
		}
	}
	c.open.Add(a, e)
	if c.entries = append(c.entries, bundled{h, a.Prev + 1}); len(c.entries) == replica.MaxBundled {
		h.set.sendBundle(c)
	}
}

// sendBundle is due before any other entries go to the node, since it takes them only in order.
func (s *Set) sendBundle(c *contact) {
	if len(c.entries) == 0 {
		return
	}
	s.env.Out.Send(c.peer, c.open.Take())
	c.sent, c.entries = append(c.sent, sentBundle{c.first, s.env.Now, c.entries}), nil
}

func (s *Set) sendBundles() {
	for _, c := range s.bundles.filling {
		s.sendBundle(c)
	}
	s.bundles.filling = s.bundles.filling[:0]
}

// ReceiveBundled handles a bundle or its answer. CommitAgreed is due as after Receive.
func (s *Set) ReceiveBundled(from cluster.NodeID, message []byte) error {
	r := codec.NewReader(message)
	if r.Byte() == peerproto.KindBundle {
		return s.takeBundle(from, &r)
	}
	var a peerproto.BundleAck
	if a.Read(&r); r.Err() == nil {
		s.bundleAcked(from, &a)
	}
	return r.Err()
}

// takeBundle handles a bundle's Appends like any others. Then one answer replaces those of the first that were taken.
func (s *Set) takeBundle(from cluster.NodeID, r *codec.Reader) error {
	u := &s.bundles.unbundled
	if u.Read(r, s.env.View); r.Err() != nil {
		return r.Err()
	}
	s.Warm(u.Messages)
	before := len(s.unsynced)
	for _, message := range u.Messages {
		if err := s.Receive(from, message); err != nil {
			return err
		}
	}
	answers, n := s.unsynced[before:], 0
	for n < len(answers) && answers[n].route == u.Places[n].Route && answers[n].ack.Index >= u.Places[n].Index {
		n++
	}
	if n > 0 {
		first := u.Places[0]
		s.unsynced = slices.Replace(s.unsynced, before, before+n, unsyncedAck{
			at: answers[n-1].at, to: from, route: first.Route, kind: peerproto.KindBundleAck, ack: peerproto.Ack{Index: first.Index}, bundled: n,
		})
	}
	return nil
}

// bundleAcked stands for an Ack of each entry that a node has synced.
func (s *Set) bundleAcked(from cluster.NodeID, a *peerproto.BundleAck) {
	c := s.contacts[from]
	if c == nil {
		return
	}
	i := slices.IndexFunc(c.sent, func(b sentBundle) bool { return b.first == a.First })
	if i < 0 {
		return
	}
	entries := c.sent[i].entries
	entries = entries[:min(a.Count, len(entries))]
	for _, e := range entries {
		prefetch.Value(e.home)
	}
	for _, e := range entries {
		prefetch.Value(e.home.seat)
		prefetch.Slice(e.home.members)
	}
	for _, e := range entries {
		if h := e.home; h.home == h { // the fence: it still has its seat, so its epoch has not ended
			h.acked(from, peerproto.KindAck, &peerproto.Ack{Index: e.index})
		}
	}
	s.forgetBundle(c, i)
}

func (s *Set) forgetBundle(c *contact, i int) {
	if b, entries := &s.bundles, c.sent[i].entries; len(b.spare) < spareLists {
		clear(entries)
		b.spare = append(b.spare, entries[:0])
	}
	c.sent = slices.Delete(c.sent, i, i+1)
}

// forgetOldBundles gives up the answers that have not come.
func (s *Set) forgetOldBundles() {
	for _, c := range s.contacts {
		c.sent = slices.DeleteFunc(c.sent, func(b sentBundle) bool { return s.env.Now-b.at >= bundleMemory })
	}
}
