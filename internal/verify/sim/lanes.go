package sim

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/core"
)

// switchChance is how often, in a tick, a node's lanes spread or return.
const switchChance = 0.05

// lanesOfAll, if set, takes the place of a zero Options.Lanes. Only the tests' -lanes flag sets it.
var lanesOfAll int

// openLanes gives a new process any number of lanes, up to the world's.
func (n *Node) openLanes() (lanes []core.Lane) {
	w := n.world
	n.runner, n.spread = &runner{node: n}, false
	var disks []laneDisk
	if w.Lanes > 1 {
		disks = make([]laneDisk, 1+n.luck.starts.IntN(w.Lanes))
		w.Notef("%s has %d lanes", n.Name, len(disks))
	}
	if w.Files {
		n.disk.store = openFiles(n.Disk, len(disks), n.luck.starts.fork())
	}
	for i := range disks {
		disks[i] = laneDisk{memDisk: n.disk, all: disks}
		lanes = append(lanes, core.Lane{Disk: n.disk.withFiles(&disks[i], i), Rand: n.luck.starts.fork()})
	}
	return lanes
}

// laneDisk is one lane's use of a memDisk. Each lane hears of the reads of all.
type laneDisk struct {
	*memDisk
	all   []laneDisk
	ended []disk.Read
}

func (d *laneDisk) Fetched() (ended []disk.Read) {
	reads := d.memDisk.Fetched()
	for i := range d.all {
		d.all[i].ended = append(d.all[i].ended, reads...)
	}
	d.unheard += (len(d.all)-1)*len(reads) - (len(d.ended) - len(reads))
	ended, d.ended = d.ended, nil
	return ended
}

func (n *Node) reviewLanes() {
	if w := n.world; w.Lanes > 1 && !w.KeepsLanes && n.luck.turns.chance(switchChance) {
		n.spread = n.Core.Spread(!n.spread)
	}
}

// runner is a core.Runner. A turn takes place at some moment after its start, and the loop goes on meanwhile.
type runner struct {
	node  *Node
	turns []*func()
}

// Start implements core.Runner.
func (r *runner) Start(_ int, turn func()) {
	n, w := r.node, r.node.world
	r.turns = append(r.turns, &turn)
	w.After(n.luck.turns.between(0, pick(n.luck.turns.Rand, 20*time.Microsecond, 200*time.Microsecond, w.LongestTurn)), func() {
		if n.runner != r {
			return
		}
		n.input(func() {
			if i := slices.Index(r.turns, &turn); i >= 0 {
				r.turns = slices.Delete(r.turns, i, i+1)
				turn()
			}
		})
	})
}

// Wait implements core.Runner.
func (r *runner) Wait() {
	for _, turn := range shuffled(r.node.luck.turns.Rand, r.turns) {
		(*turn)()
	}
	r.turns = nil
}

// Late implements core.Runner.
func (r *runner) Late(int) bool { return background{node: r.node}.Late() }
