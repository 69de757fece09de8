package cluster

import "time"

// NodeID is the number that the control group gives a node's name. Numbers
// start at 1 and are never given to another name.
type NodeID uint32

// NodeState says whether a node may be given work.
type NodeState uint8

// The states of a node.
const (
	Up      NodeState = iota
	Leaving           // still working, and handing its shards over
	Down
	Left // stopped after handing over
)

// Node is one member of the cluster.
type Node struct {
	ID   NodeID `proto:"1"`
	Name string `proto:"2"`
	Addr string `proto:"3"` // peer address
	// Incarnation names the process. Every start draws a new one.
	Incarnation uint64    `proto:"4"`
	State       NodeState `proto:"5"`
	Holds       bool      `proto:"6"` // may be a member of shards
	Voter       bool      `proto:"7"`
	// Stays means that the node is to vote as freely as a holder, even if it has no shards, and that it is never a Reserve.
	Stays bool `proto:"42"`
	// Reserve means that it Holds, but that the cluster has enough holders without it. It is set from format 6 on.
	Reserve bool `proto:"160"`
	// Timeouts are the process's flags. Only those of the view are in force.
	Timeouts Timeouts `proto:"8"`
	// Zone names the machines that fail together with this one, or is "".
	Zone string `proto:"9"`
	// Team is whom the shards that have their home here should have as members.
	Team Team `proto:"10"`
	// CopyTime is about how long it would take to copy what the node stores.
	CopyTime time.Duration `proto:"11"`
	// Restarting means that the process is stopping or has stopped, and that another will soon start on its disk.
	Restarting bool `proto:"12"`
	// Slow says why the node has stayed far slower than the others. It is then no shard's home.
	Slow Slowness `proto:"13"`
	// Avoided means that it has been Slow for so long that it gets only the seats that no other node can take.
	Avoided bool `proto:"14"`
	// Displaced is the last incarnation that a process with another disk has followed, or 0. That disk may come back.
	Displaced uint64 `proto:"15"`
	// DownAfter is the highest id that had been given when the node last went down, or 0 if that is unknown.
	DownAfter NodeID `proto:"40"`
	// GoneAt is the cluster time since which the node has been Down, or Left. It is 0 for one that works.
	GoneAt time.Duration `proto:"41"`
	// DetouredAt is the cluster time since which the leader reaches it only through a third, if that has made a zone fail. It is set from format 6 on.
	DetouredAt time.Duration `proto:"161"`
	Room       Room          `proto:"50"`
	// Cramped means that its disk is short of room, and too small for an equal share. It gets only the seats that no other node can take.
	Cramped bool `proto:"51"`
	// Outgrown means that its Usage has said so, and that the disk has been Packed ever since.
	Outgrown bool `proto:"100"`
	// Indispensable means that its disk is Full, and that it keeps a shard with a node that is so too, or is not working.
	Indispensable bool `proto:"101"`
	// Format is the newest that the process can work in.
	Format uint64 `proto:"52"`
	// Presumed means that this entry is from before the last founding, and that no process has been admitted under it since.
	Presumed bool `proto:"60"`
	// Removed means that an operator has said that the node is not coming back. If it runs it leaves, and otherwise it is not awaited.
	Removed bool `proto:"70"`
	// Strays means that its disk has monitors and verdicts which the cluster went on without. It is set from format 5 on.
	Strays bool `proto:"150"`
}

// HasReplaced reports whether a working node has joined since this one went down, and one more for each that was there then and went down no earlier.
func (v *View) HasReplaced(down *Node) bool {
	spare := 0
	for i := range v.Nodes {
		switch n := &v.Nodes[i]; {
		case n.Holds != down.Holds:
		case n.Working() && n.ID > down.DownAfter:
			spare++
		case n.State == Down && n.DownAfter >= down.DownAfter && n.ID <= down.DownAfter:
			spare--
		}
	}
	return down.DownAfter != 0 && spare >= 0
}

// Working reports whether the node is believed to answer.
func (n *Node) Working() bool { return n != nil && n.State <= Leaving }

// Stores reports whether the node is meant to have seats.
func (n *Node) Stores() bool { return n.Holds && !n.Reserve }

// Lasts reports whether the node is expected to come back with its disk. Any other may vanish at any time.
func (n *Node) Lasts() bool { return n.Holds || n.Stays }

// Prompt reports whether the node is believed to answer, and about as fast as the others.
func (n *Node) Prompt() bool { return n.Working() && n.Slow == NotSlow }

// Team is a home's fixed peers. A seat that no node can take is 0.
type Team struct {
	Backup      NodeID `proto:"1"`
	Witness     NodeID `proto:"2"`
	FirstSpare  NodeID `proto:"3"`
	SecondSpare NodeID `proto:"4"`
}

// Peers lists the team in the order of a shard's members.
func (t Team) Peers() [4]NodeID { return [...]NodeID{t.Backup, t.Witness, t.FirstSpare, t.SecondSpare} }

// Slowness is the evidence that a node is slow.
type Slowness uint8

// The kinds of slowness.
const (
	NotSlow     Slowness = iota
	SlowDisk             // its syncs take long
	SlowProcess          // its timers fire late, as when it is frozen now and then, or its core is full
	SlowLink             // its answers come late, though it notices nothing itself
)

// String is the word that users see, or "".
func (s Slowness) String() string { return [...]string{"", "disk", "process", "network"}[s] }
