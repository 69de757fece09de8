package watermark

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// room is how many of each a word may name.
type room struct{ shards, keys int }

var (
	usualRoom = room{cluster.MaxShards, 256}
	// crowdedRoom holds while some node is overloaded, and until its refusals have lapsed, so that the words don't add to that.
	crowdedRoom = room{32, 16}
)

// mark is a watermark: every event that arrived before through is committed, but for those of some shards and keys. Two merge into their least.
type mark struct {
	through    time.Duration
	unread     time.Duration            // events since then may be where no node has seen them: in sockets, or with senders
	shards     map[int]time.Duration    // when the oldest waiting event of each arrived
	keys       map[uint64]time.Duration // likewise, by keyDigest
	shardCount int
	// backlog is since when some node has kept senders waiting, or 0.
	backlog    time.Duration
	bystanders bool // some such node has senders that are no part of it
}

// Backlog says that events may be waiting at their senders, which this node has held back since a time. 0 says nothing.
func (m *mark) Backlog(since time.Duration, bystanders bool) {
	m.bystanders = m.bystanders || bystanders
	m.backlog = min(cmp.Or(m.backlog, since), cmp.Or(since, m.backlog))
}

func lookUp[K comparable](m map[K]time.Duration, k K) time.Duration {
	if since, ok := m[k]; ok {
		return since
	}
	return never
}

func lower[K comparable](m *map[K]time.Duration, k K, since time.Duration) {
	if *m == nil {
		*m = map[K]time.Duration{}
	}
	(*m)[k] = min(lookUp(*m, k), since)
}

func (m *mark) ofShard(shard int) time.Duration { return lookUp(m.shards, shard) }
func (m *mark) ofKey(key uint64) time.Duration  { return lookUp(m.keys, key) }
func (m *mark) shardOf(key uint64) int          { return int(key % uint64(max(m.shardCount, 1))) }

func (m *mark) merge(other *mark) {
	m.through, m.unread = min(m.through, other.through), min(m.unread, other.unread)
	m.Backlog(other.backlog, other.bystanders)
	for shard, since := range other.shards {
		lower(&m.shards, shard, since)
	}
	for key, since := range other.keys {
		lower(&m.keys, key, since)
	}
}

// shorten holds more back where there is no room to be exact. Shards that have waited since before a time keep their names.
func (m *mark) shorten(r room, stalled time.Duration) {
	if len(m.keys) > r.keys {
		maps.DeleteFunc(m.keys, func(key uint64, since time.Duration) bool { return since >= min(m.through, m.ofShard(m.shardOf(key))) })
		m.nameShardsForKeys(r.keys)
	}
	if len(m.shards) > r.shards {
		m.through = min(m.through, max(slices.Sorted(maps.Values(m.shards))[r.shards], stalled))
		maps.DeleteFunc(m.shards, func(_ int, since time.Duration) bool { return since >= m.through })
	}
}

// nameShardsForKeys takes the shards with most keys first, so a stalled one costs no other shard's keys their names.
func (m *mark) nameShardsForKeys(maxKeys int) {
	counts := map[int]int{}
	for key := range m.keys {
		counts[m.shardOf(key)]++
	}
	left := len(m.keys)
	for _, shard := range slices.SortedFunc(maps.Keys(counts), func(a, b int) int { return cmp.Or(counts[b]-counts[a], a-b) }) {
		if left > maxKeys {
			left -= counts[shard]
			delete(counts, shard)
		}
	}
	maps.DeleteFunc(m.keys, func(key uint64, since time.Duration) bool {
		whole := counts[m.shardOf(key)] == 0
		if whole {
			lower(&m.shards, m.shardOf(key), since)
		}
		return whole
	})
}

// Word is what some nodes say in one round.
type Word struct {
	mark
	round time.Duration // when it began
	nodes []cluster.NodeID
	// due is when the first deadline of their homes is.
	due     time.Duration
	crowded bool
	roll    roll
}

func newWord(round time.Duration, view *cluster.View) *Word {
	return &Word{mark: mark{through: never, unread: never, shardCount: len(view.Shards)}, round: round, due: never}
}

// Hold says that events of any key may have waited since a time.
func (w *Word) Hold(since time.Duration) { w.through = min(w.through, since) }

// HoldKey says that events of a key have waited since a time. One that is younger than a round is not worth its name.
func (w *Word) HoldKey(key string, since time.Duration) {
	if w.round-since < quickRound/2 {
		w.Hold(since)
	} else {
		lower(&w.keys, keyDigest(key), since)
	}
}

// Crowded says that this node is overloaded.
func (w *Word) Crowded() { w.crowded = true }

// Due says when a deadline is.
func (w *Word) Due(at time.Duration) { w.due = min(w.due, at) }

func (w *Word) merge(other *Word) {
	w.mark.merge(&other.mark)
	w.roll.merge(&other.roll)
	w.crowded = w.crowded || other.crowded
	w.nodes, w.due = append(w.nodes, other.nodes...), min(w.due, other.due)
}

// shorten bounds the word's size.
func (w *Word) shorten(r room) {
	w.mark.shorten(r, w.round-limits.RefusedLease)
	w.roll.shorten(w.round)
	slices.Sort(w.nodes)
	w.nodes = slices.Compact(w.nodes)
}

func (w *Word) has(node cluster.NodeID) bool {
	_, found := slices.BinarySearch(w.nodes, node)
	return found
}

// leg says where a word is on its way through the tree.
type leg uint8

const (
	up leg = iota
	fromRoot
	fromCarrier
	toHeir // this and the next are no words: see sixth.go
	toKeeper
	lastWord   // see farewell.go
	depositing // those from here on are no words, and need format 7: see deposits.go
	receipt
	claiming // see reclaim.go
	claimed
	dismissing // see dismissal.go
	dismissed
)

// append encodes a word that has been shortened. Its nodes go as runs of ids. Only format 5 reads the fifth time and the third flag.
func (w *Word) append(b []byte, on leg) []byte {
	b = codec.Bool(append(b, peerproto.KindWatermark, byte(on)), w.crowded)
	for _, t := range []time.Duration{w.round, w.through, w.unread, w.due, never, w.backlog} {
		b = peerproto.AppendTime(b, min(t, w.round+slowRound+mostSkew))
	}
	b = codec.Bool(codec.Bool(b, w.bystanders), false)
	var runs [][2]cluster.NodeID
	for _, id := range w.nodes {
		if last := len(runs) - 1; last >= 0 && runs[last][0]+runs[last][1] == id {
			runs[last][1]++
		} else {
			runs = append(runs, [2]cluster.NodeID{id, 1})
		}
	}
	b = codec.AppendList(b, runs, func(b []byte, run [2]cluster.NodeID) []byte { return codec.Uint(codec.Uint(b, run[0]), run[1]) })
	b = appendMap(b, w.shards, func(b []byte, shard int, since time.Duration) []byte {
		return peerproto.AppendTime(codec.Uint(b, shard), since)
	})
	return w.roll.append(appendMap(b, w.keys, appendDigestTime))
}

func appendDigestTime(b []byte, digest uint64, t time.Duration) []byte {
	return peerproto.AppendTime(codec.Fixed64(b, digest), t)
}

func appendMap[K cmp.Ordered, V any](b []byte, m map[K]V, appendEntry func([]byte, K, V) []byte) []byte {
	if len(m) == 0 {
		return append(b, 0)
	}
	return codec.AppendList(b, slices.Sorted(maps.Keys(m)), func(b []byte, k K) []byte { return appendEntry(b, k, m[k]) })
}

// maxNodes bounds the ids that a word's runs may spell.
const maxNodes = 1 << 16

// readWord decodes what follows the kind.
func readWord(fields []byte, view *cluster.View) (*Word, leg, error) {
	r := codec.NewReader(fields)
	on := leg(r.Below(int(lastWord) + 1))
	crowded, w := r.Bool(), newWord(peerproto.ReadTime(&r), view)
	w.crowded = crowded
	w.through, w.unread, w.due, _ = peerproto.ReadTime(&r), peerproto.ReadTime(&r), peerproto.ReadTime(&r), peerproto.ReadTime(&r)
	w.backlog, w.bystanders, _ = peerproto.ReadTime(&r), r.Bool(), r.Bool()
	for range r.Count() {
		first := r.Below(math.MaxInt32)
		for i := range r.Below(maxNodes - len(w.nodes)) {
			w.nodes = append(w.nodes, cluster.NodeID(first+i))
		}
	}
	for range r.Count() {
		lower(&w.shards, r.Below(cluster.MaxShards), peerproto.ReadTime(&r))
	}
	for range r.Count() {
		lower(&w.keys, r.Fixed64(), peerproto.ReadTime(&r))
	}
	w.roll.read(&r)
	return w, on, r.Err()
}
