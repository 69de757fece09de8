package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
)

// CheckCopies requires that the members of an idle shard have the same monitors
// and verdicts on their disks, and that its holders have the same states.
func (w *World) CheckCopies() {
	if !w.RunUntil(time.Minute, w.Healthy) {
		w.Failf("the cluster is not whole: %s", w.describe())
		return
	}
	if _, err := w.ReadAll(); err != nil {
		return
	}
	w.Run(2 * time.Second) // the leaders tell every member how far the log is committed
	w.checkIndexes()
	for shard, placement := range w.View().Shards {
		home := w.Node(placement.Home())
		home.checkPieces(shard)
		for _, m := range placement.Members[1:] {
			if n := w.Node(m.Node); m.Trusted() && !w.agree(home, n, shard, m.Has) {
				w.Failf("%s and %s have different copies of shard %d", home.Name, n.Name, shard)
			}
		}
	}
}

// agree compares two copies of a shard. A home's chores can commit at any time, so a member that has yet to apply an entry gets a second for that.
func (w *World) agree(home, member *Node, shard int, level cluster.Level) bool {
	same := func() bool { return slices.Equal(home.contents(shard, level), member.contents(shard, level)) }
	if same() {
		return true
	}
	w.RunUntil(time.Second, func() bool { return home.applied(shard) == member.applied(shard) }) // it may not hear that a last empty entry is committed
	return same()
}

func (n *Node) applied(shard int) uint64 {
	if replicas, _ := n.replicas(); replicas[shard] != nil {
		return replicas[shard].Applied()
	}
	return 0
}

// checkPieces requires that every piece and row has a monitor to expire with, or is listed to be shed.
func (n *Node) checkPieces(shard int) {
	r, orphans := n.tables(shard), 0
	owners := map[string]bool{} // of rows, by their prefix
	for name, rec := range r.Monitors("") {
		keys := replica.PiecesOf(name)
		orphans, owners[keys.RowPrefix()] = orphans-1-r.CountPieces(name), rec.Eras > 0
	}
	for prefix := range r.CatalogRecords(replica.OrphansPrefix, "") {
		owners[strings.Clone(prefix)] = true
	}
	for key := range r.Records("") {
		if !owners[key[:max(0, len(key)-len(peerproto.RowKey{}))]] {
			orphans++
		}
	}
	if orphans != 0 {
		n.world.Failf("%s has %d pieces of no monitor in shard %d", n.Name, orphans, shard)
	}
}

// contents lists what the node's tables hold of a shard, up to a level.
func (n *Node) contents(shard int, level cluster.Level) (list []string) {
	r := n.tables(shard)
	for name, rec := range r.Records("") {
		if level < cluster.States && !rec.IsWitnessed() {
			rec.State = nil
		}
		list = append(list, name+string(rec.Append(nil))+string(rec.State))
	}
	for b := range r.Batches(0) {
		list = append(list, fmt.Sprint(b.Index, b.Previous)+b.Key+string(b.Verdicts))
	}
	for key, value := range r.CatalogRecords("", "") {
		list = append(list, key+string(value))
	}
	for fingerprint, tombstone := range r.Tombstones(replica.Fingerprint{}) {
		list = append(list, fmt.Sprint(fingerprint, tombstone))
	}
	return list
}

// tables reads the node's disk behind its process's back.
func (n *Node) tables(shard int) *replica.Replica {
	r := replica.New(&replica.Disk{Disk: n.disk}, shard)
	r.Log, r.LastVerdict = replication.NewNode(replication.Config{}).NewGroup(shard, nil), math.MaxUint64
	return r
}

func (n *Node) bytesPerMonitor(shard int) float64 {
	monitors, size := 0, 0
	for range n.tables(shard).Monitors("") {
		monitors++
	}
	for _, item := range n.contents(shard, cluster.States) {
		size += len(item)
	}
	return float64(size) / float64(max(1, monitors))
}

// Tables is a shard's committed tables on the node's disk, for reading them.
func (n *Node) Tables(shard int) *replica.Replica { return n.tables(shard) }
