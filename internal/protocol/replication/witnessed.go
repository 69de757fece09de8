package replication

import (
	"cmp"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/model/cluster"
)

// Commit says that a shard's log was committed through an index in an epoch. Whoever has
// heard of one can show that disks have gone back, since every later winner must have it.
type Commit struct{ Epoch, Index uint64 }

func (c Commit) later(other Commit) Commit {
	if cmp.Or(cmp.Compare(other.Epoch, c.Epoch), cmp.Compare(other.Index, c.Index)) > 0 {
		return other
	}
	return c
}

// Append encodes it.
func (c Commit) Append(b []byte) []byte { return codec.Uint(codec.Uint(b, c.Epoch), c.Index) }

// ReadCommit undoes Append.
func ReadCommit(r *codec.Reader) Commit { return Commit{r.Uint(), r.Uint()} }

// Witnessed has, by shard, the last commit that a node was told of as a host, whether or not it is a member.
type Witnessed struct{ commits []Commit }

// Note adds a commit.
func (w *Witnessed) Note(shard int, c Commit) {
	if shard >= len(w.commits) {
		w.commits = append(w.commits, make([]Commit, shard+1-len(w.commits))...)
	}
	w.commits[shard] = w.commits[shard].later(c)
}

// Prefetch is a hint that a shard's commit is about to be noted.
func (w *Witnessed) Prefetch(shard int) {
	if shard < len(w.commits) {
		prefetch.Value(&w.commits[shard])
	}
}

func (n *Node) witnessedIn(shard int) Commit {
	if n.Witnessed == nil || shard >= len(n.Witnessed.commits) {
		return Commit{}
	}
	return n.Witnessed.commits[shard]
}

// Testify tells the home of a shard the last commit that this node has witnessed, if several disks that
// may have had it could be old. It is due with each view, for the shards whose elections do not ask this node.
func (n *Node) Testify(shard int, placement *cluster.Shard) {
	c := n.witnessedIn(shard)
	if c.Index == 0 {
		return
	}
	for _, past := range placement.Past {
		restarted := 0
		for _, a := range past.Acceptors {
			if a.Restarted {
				restarted++
			}
		}
		if restarted >= cluster.MinQuorum {
			n.send(placement.Home(), c.Append(n.begin(KindTestify, shard, Ballot{Epoch: placement.Epoch})))
			return
		}
	}
}

// hear takes another node's word of a commit. Only one of an earlier epoch must be in every log that wins now.
func (g *Group) hear(c Commit) {
	if c.Epoch < g.placement.Epoch {
		g.testimony = g.testimony.later(c)
	}
}

// lacksWitnessed reports whether a log that ends at an index lacks a commit that nobody has given up.
func (g *Group) lacksWitnessed(end uint64) bool {
	return end < g.testimony.Index && !g.restored && !g.predatesReset(Ballot{Epoch: g.testimony.Epoch})
}

// LostCommit reports whether the member has heard, too late to wait for other disks, of a commit that a later leader did not inherit.
func (g *Group) LostCommit() bool {
	return g.testimony.Index > 0 && slices.ContainsFunc(g.log.lately, func(t term) bool {
		return t.ballot.Epoch > g.testimony.Epoch && g.lacksWitnessed(t.first-1)
	})
}
