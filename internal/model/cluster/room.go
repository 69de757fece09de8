package cluster

import "slices"

// Room says how near a node's tables are to what its disk can hold. Each level has the effects of those before it.
type Room uint8

// The levels of room.
const (
	Ample  Room = iota
	Low         // operators are warned
	Full        // its shards take no events, so that what is left serves for reads, expiry and repair
	Packed      // it is sent no copies
)

// String is the word that users see, or "".
func (r Room) String() string { return [...]string{"", "low", "full", "full"}[r] }

// Usage is how many bytes a node's tables count for, and how many its disk has room for. The zero value is unknown.
type Usage struct {
	Used     uint64 `proto:"1"`
	Capacity uint64 `proto:"2"`
	// Of the used bytes, so many are deleted and will soon be free, and so many are older copies that go once the new ones are whole.
	Cleared uint64 `proto:"3"`
	Aside   uint64 `proto:"4"`
	// Outgrown means that the tables have grown until only the room to merge and to delete is left.
	Outgrown bool `proto:"100"`
	// Busy is the percentage of its cores that the process has lately used.
	Busy uint64 `proto:"101"`
}

// The last copy that a disk takes may bring it past its capacity, so it is outgrown only some way beyond that.
const fullPercent, outgrownPercent = 90, 110

// Gauge tells a disk that its tables have outgrown from one that another program has filled. Only the second gets room when that program gives it back.
// It decides as the disk passes the limit, and what is written after that changes nothing.
type Gauge struct {
	before         Usage // the last that was not Full, or else the first
	past, outgrown bool
}

// Read takes the next measurement, and sets its Outgrown.
func (g *Gauge) Read(u Usage) Usage {
	if g.before == (Usage{}) || u.Room(Ample) < Full {
		g.before = u
	}
	if past := u.Used > u.Capacity*outgrownPercent/100; past != g.past {
		grown, taken := int64(u.Used-g.before.Used), int64(g.before.Capacity-u.Capacity)
		g.past, g.outgrown = past, past && grown > taken
	}
	u.Outgrown = g.outgrown
	return u
}

// UntilFull is how many more bytes may be used before the disk is Full.
func (u Usage) UntilFull() uint64 { return max(u.Capacity/100*fullPercent, u.Used) - u.Used }

// Room returns the level of a node that had another until now. A level begins at a percentage of the capacity, and ends a little below that.
// Bytes that are about to be given back don't make a disk Full.
func (u Usage) Room(was Room) Room {
	const hysteresis = 3
	room := Ample
	lasting := u.Used - min(u.Used, u.Cleared+u.Aside)
	for i, percent := range [...]uint64{65, fullPercent, 100} {
		level, used := Low+Room(i), u.Used
		if level == Full {
			used = lasting
		}
		if level <= was {
			percent -= hysteresis
		}
		if 100*used > percent*u.Capacity {
			room = level
		}
	}
	return room
}

// AwaitsErasure reports whether the disk should get no further copy until it has given back what is cleared.
func (u Usage) AwaitsErasure() bool {
	return 100*u.Cleared > u.Capacity && Usage{Used: u.Used, Capacity: u.Capacity}.Room(Ample) >= Full
}

// LacksRoom reports whether a shard takes no events, since a keeper's disk is full. It overlooks one keeper whose seats are
// moving to larger disks, or whose two fellows have ample room, but none that is Outgrown or Indispensable.
// So a disk runs out of room only if another program has filled it, and then it is the one failed machine of its shards.
func (v *View) LacksRoom(s *Shard) bool {
	var full, ample int
	var cramped bool
	for _, m := range s.Members {
		switch n := v.Node(m.Node); {
		case m.Wants == Nothing || !n.Working():
		case n.Outgrown || n.Indispensable:
			return true
		case n.Room >= Full:
			full, cramped = full+1, n.Cramped
		case n.Room == Ample:
			ample++
		}
	}
	return full > 1 || full == 1 && !cramped && ample < 2
}

// NodesWith returns the names of the working nodes that hold shards, and whose room is at one of these levels.
func (v *View) NodesWith(levels ...Room) (names []string) {
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Holds && n.Working() && slices.Contains(levels, n.Room) {
			names = append(names, n.Name)
		}
	}
	return names
}

// TakesCopies reports whether the node may be sent a shard's tables.
func (n *Node) TakesCopies() bool { return n == nil || n.Room < Packed }
