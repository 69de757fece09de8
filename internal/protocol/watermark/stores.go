package watermark

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
)

// A topic or an outbox goes on filling while nobody reads it, so to give its sender up proves nothing. The view lists such stores,
// and a key is heard only as far as each that may hold its events has truly answered a roll, at any node.
// Nothing of that is stored: a node that forgets only asks again. See journal/bugs/doubt-settles-without-an-absent-connector.md.
//
// A log's answer may only mean that its events are lost, which its connector has put in the view before, through any node.
// So a proof goes with a view that is confirmed after the answer, and no node takes it under an older one.

// store is one that the view lists, and how far the results of rounds have proved it.
type store struct {
	rulebook.Connector
	digest uint64
	proved time.Duration
}

// listStores is due with each new view.
func (n *Node) listStores(view *cluster.View) {
	var stores []store
	for _, c := range view.Connectors {
		if name := c.Store(); name != "" {
			stores = append(stores, store{Connector: c, digest: keyDigest(name)})
		}
	}
	var known roll
	for i := range n.stores {
		known.prove(n.stores[i].digest, n.stores[i].proved)
	}
	n.stores = stores
	n.takeProofs(&known)
}

func (n *Node) isStore(s *sender) bool {
	return slices.ContainsFunc(n.stores, func(listed store) bool { return listed.digest == s.digest })
}

// storeAnswered is due with any sender's answer to a roll. One that proves nothing is asked again.
func (n *Node) storeAnswered(s *sender, through time.Duration) {
	isLog := func(listed store) bool { return listed.digest == s.digest && listed.Log != "" }
	switch {
	case through <= s.proved || s.confirming || !n.isStore(s):
	case slices.ContainsFunc(n.stores, isLog):
		s.confirming = true
		n.Confirm(func(err error) {
			if s.confirming = false; err == nil {
				s.proved = max(s.proved, through)
			}
		})
	default:
		s.proved = through
	}
}

func (n *Node) speakForStores(r *roll, view *cluster.View) {
	for i := range n.stores {
		if s := n.roster.byDigest[n.stores[i].digest]; s != nil && s.proved != 0 {
			r.prove(s.digest, s.proved)
			r.view = view.Index
		}
	}
}

func (r *roll) prove(digest uint64, through time.Duration) {
	if r.proofs == nil {
		r.proofs = map[uint64]time.Duration{}
	}
	r.proofs[digest] = max(r.proofs[digest], through)
}

func (n *Node) takeProofs(r *roll) {
	for i := range n.stores {
		n.stores[i].proved = max(n.stores[i].proved, r.proofs[n.stores[i].digest])
	}
}

// storesThrough is the time through which all stores that may hold a key's events are proved.
func (n *Node) storesThrough(key string) time.Duration {
	entity, _ := cluster.SplitKey(key)
	through := never
	for i := range n.stores {
		if n.stores[i].MayHold(entity) {
			through = min(through, n.stores[i].proved)
		}
	}
	return through
}
