package watermark

import (
	"maps"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/limits"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// A node's disk has its roster and the deposits that it holds in one value, so that no name is lost on its way from one to the other.
// That is written less often the longer it is. New names can't wait for it, and go into a second value meanwhile.

// namesPerTick bounds the writes of a roster that keeps changing, and maxNewNames the bytes of the second value.
const namesPerTick, maxNewNames = 64, 32 << 10

// Value names one that a node keeps on its disk.
type Value int

// The values. The first is written before format 7, and the others from then on.
const (
	SixthRoster Value = iota
	AllNames
	NewNames
	// Values counts them.
	Values
)

// Stored is what a disk's last process has left.
type Stored struct {
	Values    [Values][]byte
	LastAlive time.Duration
}

// keeping is a node's disk, as far as senders go.
type keeping struct {
	// displaced is what the view said of this node when the roster was last whole, and emptiedAt when that last changed.
	displaced uint64
	emptiedAt time.Duration
	ranBefore bool // another process has had the disk
	held      map[cluster.NodeID]*deposit

	// unsaved says that something has changed besides the roster's edits and the hearing.
	unsaved  bool
	edits    uint64
	lost     []cluster.Span
	through  time.Duration
	format   uint64
	savedAt  time.Duration
	newNames []byte
	wholes   []syncing // those that the next write of all names will have
	syncing  []syncing
}

// syncing is a change that gets its receipt once the disk is durable through a position.
type syncing struct {
	through disk.Position
	from    cluster.NodeID // or 0 for this node's own
	head    change
}

// wholePace is the least time between two copies of so many names.
func wholePace(names int) time.Duration { return limits.Tick * time.Duration(names/namesPerTick) }

// save is due at the end of each tick.
func (n *Node) save(m Moment) {
	k, names := &n.keeping, len(n.roster.byDigest)
	for _, d := range k.held {
		names += len(d.entries)
	}
	stale := names > 0 && (k.format != m.View.Format || n.hearing.through-k.through > renewEvery)
	changed := k.unsaved || stale || k.edits != n.roster.edits || !slices.Equal(k.lost, n.hearing.lost)
	due := m.Now-k.savedAt >= wholePace(names) || len(k.newNames) > maxNewNames
	if !changed || !due || m.View.Format < cluster.SixthFormat {
		return
	}
	k.unsaved, k.edits, k.lost, k.through, k.format, k.savedAt = false, n.roster.edits, n.hearing.lost, n.hearing.through, m.View.Format, m.Now
	if m.View.Format < cluster.SeventhFormat {
		n.Save(SixthRoster, n.appendSixthRoster(codec.Fixed64(nil, k.displaced), m.View))
		return
	}
	b := peerproto.AppendTime(codec.Fixed64(codec.Fixed64(nil, m.View.Cluster), k.displaced), k.emptiedAt)
	b = appendEntries(appendSpans(b, n.hearing.lost), n.entriesOf(n.roster.senders, m.View))
	through := n.Save(AllNames, appendMap(b, k.held, func(b []byte, id cluster.NodeID, d *deposit) []byte {
		b = codec.Uint(codec.Fixed64(codec.Uint(b, id), d.incarnation), d.version)
		return appendEntries(peerproto.AppendTime(peerproto.AppendTime(b, d.at), d.adoptedAt), d.entries)
	}))
	for _, s := range k.wholes {
		k.syncing = append(k.syncing, syncing{through, s.from, s.head})
	}
	if k.wholes = nil; k.newNames != nil {
		k.newNames = nil
		n.Save(NewNames, codec.Fixed64(nil, m.View.Cluster))
	}
}

// saveChange writes some node's new names at once.
func (n *Node) saveChange(m Moment, from cluster.NodeID, c *change) {
	k := &n.keeping
	if from == m.Self {
		from = 0
	}
	if k.newNames == nil {
		k.newNames = codec.Fixed64(nil, m.View.Cluster)
	}
	k.newNames, k.unsaved = c.append(peerproto.AppendTime(codec.Uint(k.newNames, from), m.Now)), true
	k.syncing = append(k.syncing, syncing{n.Save(NewNames, k.newNames), from, change{incarnation: c.incarnation, version: c.version}})
}

// Synced says that the disk is durable through a position. It may be called while lanes run.
func (n *Node) Synced(through disk.Position) {
	k := &n.keeping
	for ; len(k.syncing) > 0 && k.syncing[0].through <= through; k.syncing = k.syncing[1:] {
		if s := &k.syncing[0]; s.from != 0 {
			n.sendReceipt(s.from, &s.head)
		} else {
			n.deposits.here = max(n.deposits.here, s.head.version)
			n.welcome()
		}
	}
}

// restore is due with the first view. The names of another cluster are passed over, and so are those that nobody could still vouch for.
func (n *Node) restore(m Moment) {
	k, stored := &n.keeping, n.Stored
	n.Stored, k.ranBefore = Stored{}, stored.LastAlive != 0
	inherit := func(entries []entry) {
		if m.Now-stored.LastAlive < finishedFor {
			n.inherit(m, entries, max(stored.LastAlive, 1), 0)
		}
	}
	if in := codec.NewReader(stored.Values[AllNames]); in.Len() == 0 {
		in = codec.NewReader(stored.Values[SixthRoster])
		k.displaced = in.Fixed64()
		inherit(n.readSixthRoster(&in, m.View, stored.LastAlive))
	} else if in.Fixed64() == m.View.Cluster {
		k.displaced, k.emptiedAt = in.Fixed64(), peerproto.ReadTime(&in)
		n.hearing.lost = withSpans(n.hearing.lost, readSpans(&in)...)
		inherit(readEntries(&in))
		for range in.Count() {
			d := k.depositOf(cluster.NodeID(in.Uint()))
			*d = deposit{incarnation: in.Fixed64(), version: in.Uint(), at: peerproto.ReadTime(&in), adoptedAt: peerproto.ReadTime(&in), entries: readEntries(&in)}
		}
	}
	if in := codec.NewReader(stored.Values[NewNames]); in.Fixed64() == m.View.Cluster && in.Len() > 0 {
		for k.newNames, k.unsaved = stored.Values[NewNames], true; in.Len() > 0 && in.Err() == nil; {
			if from, at, c := cluster.NodeID(in.Uint()), peerproto.ReadTime(&in), readChange(&in); from == 0 {
				inherit(c.entries)
			} else {
				k.depositOf(from).take(&c, at)
			}
		}
	}
	maps.DeleteFunc(k.held, func(id cluster.NodeID, _ *deposit) bool { return id == m.Self })
	k.lost = n.hearing.lost
}
