package local

import (
	"slices"
	"sync"
)

// Roster lists the nodes that Options.Prepare has added to it. It is for code that runs before Start
// has returned the cluster, as a proxy does that the nodes dial at once. Its zero value is ready.
type Roster struct {
	mu    sync.Mutex
	nodes []*Node
}

// Add puts a node at the end.
func (r *Roster) Add(n *Node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodes = append(r.nodes, n)
}

// All lists the nodes, running or not.
func (r *Roster) All() []*Node {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.nodes)
}

// PIDs gives each node's process id by its name, or 0 if it is not running.
func (r *Roster) PIDs() map[string]int {
	pids := map[string]int{}
	for _, n := range r.All() {
		pids[n.Name] = n.PID()
	}
	return pids
}
