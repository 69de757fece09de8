package state

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
)

// A shard's members and past epochs are most of a change, so they are packed by hand: one number for each node, with its flags in the lowest bits.
const (
	levelBits, levelMask = 2, 1<<levelBits - 1
	staleBit, awayBit    = 1 << (2 * levelBits), 2 << (2 * levelBits)
	memberBits           = 2*levelBits + 2
)

// ChangedShard is a shard's new placement.
type ChangedShard struct {
	Number uint16        `proto:"1"`
	Shard  cluster.Shard `proto:"2"`
	// Packed, if it is set, has the shard's Members and Past.
	Packed []byte `proto:"3"`
}

// pack appends to a buffer that all shards of a change share.
func pack(b []byte, number int, s cluster.Shard) ([]byte, ChangedShard) {
	start := len(b)
	b = codec.AppendList(b, s.Members, appendMember)
	b = codec.AppendList(b, s.Past, func(b []byte, e cluster.Epoch) []byte {
		return codec.AppendList(codec.Uint(b, e.Quorum), e.Acceptors, func(b []byte, a cluster.Acceptor) []byte {
			return codec.Uint(b, uint64(a.Node)<<1|flag(a.Restarted, 1))
		})
	})
	if replaced := listReplaced(s.Past); len(replaced) > 0 {
		b = codec.AppendList(b, replaced, codec.Uint)
	}
	s.Members, s.Past = nil, nil
	return b, ChangedShard{uint16(number), s, b[start:]}
}

// listReplaced returns the positions of the Replaced among all the epochs' acceptors.
func listReplaced(past []cluster.Epoch) (positions []int) {
	for i, a := range acceptorsOf(past) {
		if a.Replaced {
			positions = append(positions, i)
		}
	}
	return positions
}

func acceptorsOf(past []cluster.Epoch) (all []*cluster.Acceptor) {
	for _, e := range past {
		for i := range e.Acceptors {
			all = append(all, &e.Acceptors[i])
		}
	}
	return all
}

func appendMember(b []byte, m cluster.Member) []byte {
	return codec.Uint(b, uint64(m.Node)<<memberBits|flag(m.Away, awayBit)|flag(m.Stale, staleBit)|uint64(m.Has)<<levelBits|uint64(m.Wants))
}

func flag(set bool, bit uint64) uint64 {
	if set {
		return bit
	}
	return 0
}

func (c *ChangedShard) unpack() error {
	if len(c.Packed) == 0 {
		return nil
	}
	r := codec.NewReader(c.Packed)
	c.Shard.Members = codec.ReadList(&r, func(r *codec.Reader) cluster.Member {
		n := r.Uint()
		return cluster.Member{
			Node: cluster.NodeID(n >> memberBits), Wants: cluster.Level(n & levelMask), Has: cluster.Level(n >> levelBits & levelMask),
			Stale: n&staleBit != 0, Away: n&awayBit != 0,
		}
	})
	c.Shard.Past = codec.ReadList(&r, func(r *codec.Reader) cluster.Epoch {
		return cluster.Epoch{Quorum: r.Below(cluster.FullQuorum + 1), Acceptors: codec.ReadList(r, func(r *codec.Reader) cluster.Acceptor {
			n := r.Uint()
			return cluster.Acceptor{Node: cluster.NodeID(n >> 1), Restarted: n&1 != 0}
		})}
	})
	if acceptors := acceptorsOf(c.Shard.Past); r.Len() > 0 && len(acceptors) > 0 {
		for _, i := range codec.ReadList(&r, func(r *codec.Reader) int { return r.Below(len(acceptors)) }) {
			acceptors[i].Replaced = true
		}
	}
	return r.Err()
}
