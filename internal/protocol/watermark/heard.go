package watermark

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Heard says who may still hold events of a key.
func (n *Node) Heard(key string) cluster.Heard {
	return cluster.Heard{Through: min(n.OfShard(n.standing.shardOf(keyDigest(key))), n.OfKey(key))}
}

// WantHeard has everybody asked for their events from before a time. Lanes may call it at the same time.
func (n *Node) WantHeard(at time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.wanted = max(n.wanted, at)
}
