package scenario

import (
	"cmp"
	"context"
	"errors"
	"os"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
)

const oneCluster audit.Promise = "There is only ever one cluster"

func (s *stage) rest() { s.sleep(pick(s, 300*time.Millisecond, 2*time.Second)) }

// restoreOldDisk copies a node's disk, lets the node work on, and then puts the copy back.
// The bystanders are killed with it, and keep their disks.
func (s *stage) restoreOldDisk(n *local.Node, bystanders ...*local.Node) {
	backup := n.LogFile + ".backup"
	kill.start(s, n)
	s.must("copying the disk", os.CopyFS(backup, os.DirFS(n.Dir)))
	kill.end(s, n)
	s.awaitHealth()
	s.rest()
	s.Say("%s comes back with an old disk.", n.Name)
	all := append([]*local.Node{n}, bystanders...)
	s.killTogether(all...)
	s.must("restoring the disk", errors.Join(os.RemoveAll(n.Dir), os.CopyFS(n.Dir, os.DirFS(backup)), os.RemoveAll(backup)))
	if volume := s.volumes[n.Name]; volume != nil {
		// Mounting afresh syncs the copy, which has to outlast a power cut as a real restore would.
		s.must("syncing the disk", volume.PowerOn())
	}
	s.start(all...)
	s.awaitHealth()
}

func (s *stage) killTogether(nodes ...*local.Node) {
	s.freeze(nodes...)
	for _, n := range nodes {
		n.Kill()
	}
}

// wipe restarts a node on an empty disk. The bystanders are killed with it, and keep their disks.
func (s *stage) wipe(n *local.Node, bystanders ...*local.Node) {
	s.freeze(append(bystanders, n)...)
	s.killTogether(bystanders...)
	s.start(append(s.destroy(n.Name), bystanders...)...)
	s.awaitHealth()
}

func (s *stage) stop(n *local.Node) {
	s.Say("%s gets SIGTERM.", n.Name)
	s.patiently("stopping "+n.Name, n.Stop)
}

func (s *stage) restartGently(n *local.Node) {
	s.stop(n)
	s.start(n)
	s.awaitHealth()
}

// oldDisks kills another node after each restore, so that the caught-up copy has to serve.
func oldDisks(s *stage) {
	for _, choose := range []func() *local.Node{s.leader, func() *local.Node { return s.anyNode(s.leader()) }} {
		restored := choose()
		s.restoreOldDisk(restored)
		s.wipe(s.anyNode(restored))
	}
}

func killAllStale(s *stage) {
	leader := s.leader()
	s.restoreOldDisk(leader, s.others(leader)...)
	s.rest()
	wiped := s.anyNode()
	s.wipe(wiped, s.others(wiped)...)
}

func threeNodes(s *stage) {
	kill.strike(s, s.leader(), "killed leader")
	pause.strike(s, s.anyNode(s.leader()), "frozen follower")
	s.wipe(s.anyNode())
}

func emptyDisks(s *stage) {
	id := s.state().ID
	for _, n := range s.nodes() {
		s.wipe(n)
		s.requireCluster(id, n)
		s.rest()
	}
}

func rollingRestart(s *stage) {
	for _, n := range s.nodes() {
		s.restartGently(n)
		s.rest()
	}
}

// replaceQuarter retires the leader gently, and loses one more node without warning.
func replaceQuarter(s *stage) {
	for _, gently := range []bool{true, false} {
		s.patiently("adding a node", func(ctx context.Context) error {
			_, err := s.running.Add(ctx)
			return err
		})
		if gently {
			s.stop(s.leader())
		} else {
			s.destroy(s.anyNode().Name)
		}
		s.must("changing the list of nodes", s.Use(urlsOf(s.nodes())))
		s.awaitHealth()
		s.rest()
	}
}

func prepareFounders(s *stage) { s.cluster.Nodes, s.config.LibraryShare = 8, 0 }

// foundersReturn retires all five founders, and then starts them together on
// empty disks. They could found a cluster among themselves, and must not.
func foundersReturn(s *stage) {
	id, all := s.state().ID, s.nodes()
	founders := all[:min(5, len(all))]
	s.must("changing the list of nodes", s.Use(urlsOf(s.others(founders...))))
	for _, n := range founders {
		s.stop(n)
		s.awaitHealth()
		s.must("wiping "+n.Name, os.RemoveAll(n.Dir))
	}
	s.sleep(cmp.Or(s.Duration, pick(s, time.Second, 20*time.Second)))
	s.Say("The founders come back empty.")
	s.start(founders...)
	s.patiently("waiting for the founders", s.running.WaitReady)
	if s.requireCluster(id, founders...) {
		s.awaitHealth()
	}
}

// requireCluster reports whether all the nodes are in the cluster with this id.
func (s *stage) requireCluster(id string, nodes ...*local.Node) bool {
	all := true
	for _, n := range nodes {
		state, err := n.Client().Cluster(s.ctx)
		all = s.must("asking "+n.Name, err) && s.Assert(oneCluster, state.ID == id, "%s came back in cluster %s, not %s", n.Name, state.ID, id) && all
	}
	return all
}
