package sim

import (
	"runtime/debug"
	"slices"
	"strings"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/replica"
)

// warmTicks is for how many ticks, at least, a key stays in memory after its last use.
const warmTicks = 250

// promptPaths are the ways of events and deadlines through a home and a backup. No call in them may wait for a monitor to be read.
var promptPaths = []string{"(*home).acquire(", "(*home).commit(", "(*home).fireSome(", "(*home).settlePrompted(", "(*Group).awaitsDisk("}

// warmth has the monitors that a real store would have in memory. It is nil unless the world has ColdReads.
type warmth struct {
	node          *Node
	recent, older map[disk.Key]bool
	ticks         int
}

// coolMonitors is due in each tick.
func (n *Node) coolMonitors() {
	if n.world.ColdReads == 0 {
		return
	}
	if n.disk.warmth == nil {
		n.disk.warmth = &warmth{node: n}
	}
	m := n.disk.warmth
	if m.ticks%warmTicks == 0 {
		m.recent, m.older = map[disk.Key]bool{}, m.recent
	}
	m.ticks++
}

// use notes that a key is in memory from now on, and reports whether it was before.
func (m *warmth) use(space disk.Space, name string) (was bool) {
	if m == nil || !replica.HoldsMonitors(space) || name >= replica.FirstPiece {
		return true
	}
	key := disk.Key{Space: space, Name: strings.Clone(name)}
	was, m.recent[key] = m.recent[key] || m.older[key], true
	return was
}

// need is use for a caller that needs the value now.
func (m *warmth) need(space disk.Space, name string) {
	if m.use(space, name) {
		return
	}
	stack := string(debug.Stack())
	if slices.ContainsFunc(promptPaths, func(path string) bool { return strings.Contains(stack, path) }) {
		m.node.world.Failf("the loop of %s waits for the disk to read %q:\n%s", m.node.Name, name, stack)
	}
}
