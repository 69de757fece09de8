package scenario

import (
	"slices"
	"time"

	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
)

// prepareZones gives each zone enough nodes that placement which ignored zones would put both holders of some shards in one.
func prepareZones(s *stage) {
	withNetwork(s)
	s.cluster.Nodes, s.cluster.Zones = pick(s, 6, 9), 3
}

// leadersZone lists the running nodes in the zone of the control group's leader.
func (s *stage) leadersZone() []*local.Node {
	zone := s.leader().Zone
	return slices.DeleteFunc(s.nodes(), func(n *local.Node) bool { return n.Zone != zone })
}

// zoneCut parts the leader's zone from the other two. Its nodes still reach each other, and their senders.
func zoneCut(s *stage) {
	zone := s.leadersZone()
	names := namesOf(zone)
	c := s.releaseCanaries(zone...)
	s.Say("%v are cut off together.", names)
	s.network.Isolate(names...)
	s.sleep(pick(s, 3*time.Second, 50*time.Second))
	during := c.nextRound()
	s.Say("The zone is back.")
	s.network.Isolate()
	s.awaitHealth()
	c.stop()
	s.measure(audit.Wait("longest wait of any key in the other zones", during.all.Longest(), affectedLimit))
}

// zoneLost destroys the leader's zone, disks and all. No monitor may be lost with it, and the other two carry on.
// The cluster waits minutes for a zone before it copies its shards elsewhere, so full health comes when the zone is rebuilt.
func zoneLost(s *stage) {
	zone, keys := s.leadersZone(), s.newKeys(2000)
	s.send(s.clientOf(zone...), steps(keys, "cleared")...)
	s.freeze(zone...)
	s.destroy(namesOf(zone)...)
	s.send(s.clientOf(s.nodes()...), slices.Concat(steps(keys, "paid", "cleared"), steps(keys, "released", "paid"))...)
	s.rest()
	s.Say("The zone comes back with empty disks.")
	s.start(zone...)
	s.awaitHealth()
	s.rest()
}

func namesOf(nodes []*local.Node) []string {
	var names []string
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
