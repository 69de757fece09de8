package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"time"

	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/shard"
)

// countingDisk counts the entries that are read.
type countingDisk struct {
	disk.Disk
	reads int
}

func (d *countingDisk) Get(space disk.Space, key string) []byte {
	d.reads++
	return d.Disk.Get(space, key)
}

func (d *countingDisk) Scan(space disk.Space, from string, visit func(string, []byte) bool) {
	d.Disk.Scan(space, from, func(key string, value []byte) bool {
		d.reads++
		return visit(key, value)
	})
}

// replicas loads the node's replicas from a copy of its tables.
func (n *Node) replicas() (map[int]*replica.Replica, *countingDisk) {
	n.Core.PrepareCheckpoint()
	d := &countingDisk{Disk: openDisk(Image{checkpoint: n.disk.live})}
	set, err := shard.NewSet(&env.Env{}, d, nil)
	if err != nil {
		n.world.Failf("the replicas of %s do not load: %v", n.Name, err)
		return nil, d
	}
	return set.Replicas(), d
}

// checkIndexes requires that each node's indexes list exactly its monitors, by their deadlines or last events, and count them.
func (w *World) checkIndexes() {
	for _, n := range w.Nodes {
		if n.Core == nil {
			continue
		}
		replicas, _ := n.replicas()
		for number, r := range replicas {
			if err := checkIndex(r); err != nil {
				w.Failf("the index of shard %d at %s %v", number, n.Name, err)
			}
		}
	}
}

func checkIndex(r *replica.Replica) error {
	for !r.Indexed() {
		r.BuildIndex(100)
	}
	type row struct {
		key string
		at  time.Duration
	}
	type queued struct {
		key string
		in  replica.Queue
	}
	type count struct {
		rules    uint64
		finished bool
	}
	surplus := map[any]int{}
	for at, key := range r.Unfinished("") {
		surplus[row{key, replica.TimeInRow(at)}]++
	}
	inQueues := maps.Collect(r.Lasting)
	maps.Insert(inQueues, r.Unfinished(replica.IdleQueue.Start()))
	for at, key := range inQueues {
		q, touched := replica.ReadQueued(at), r.Committed(key).Touched
		if surplus[queued{key, q.Queue}]++; q.Queue != replica.CutQueue && (touched < q.Since || touched >= q.Since+4*time.Hour) {
			return fmt.Errorf("has %q since %v, not %v", key, q.Since, touched)
		}
	}
	for _, c := range r.Counts() {
		surplus[count{c.Rules, true}] += int(c.Finished())
		surplus[count{c.Rules, false}] += int(c.All() - c.Finished())
	}
	for key, rec := range r.Monitors("") {
		if surplus[count{rec.Rules, rec.Finished()}]--; !rec.Finished() {
			surplus[row{key, cmp.Or(rec.Deadline, math.MaxInt64)}]--
		}
		for _, in := range queuesOf(&rec.Header) {
			surplus[queued{key, in}]--
		}
	}
	if maps.DeleteFunc(surplus, func(_ any, n int) bool { return n == 0 }); len(surplus) > 0 {
		return fmt.Errorf("has too many or too few of these: %+v", surplus)
	}
	return nil
}

func queuesOf(h *replica.Header) (queues []replica.Queue) {
	if h.Eras > 0 {
		queues = append(queues, replica.CutQueue)
	}
	switch {
	case h.Deadline != 0:
		return queues
	case h.Finished():
		return append(queues, replica.FinishedQueue)
	case h.Flags&peerproto.Ended != 0:
		return append(queues, replica.EndedQueue)
	}
	return append(queues, replica.IdleQueue)
}
