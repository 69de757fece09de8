package node

import (
	"context"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"rove.example/rove/internal/base/alarm"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/storage/room"
	"rove.example/rove/internal/storage/tracelog"
)

const (
	gaugeEvery = 500 * time.Millisecond
	// On a full disk the WAL is kept to tightWAL, and what is deleted leaves the files within about tightErasures.
	tightWAL, tightErasures = 8 << 20, 5 * time.Second
)

// watchDisk measures the disk for the control group, and keeps the node's files to its room and to the retention. It goes on until stop is called.
func (n *node) watchDisk(reserve *room.Reserve) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		var sizes growth
		load := busyGauge{at: time.Now(), used: cpuTime()}
		for level := cluster.Ample; ctx.Err() == nil; {
			level = n.gauge(reserve, uint64(n.trace.Stats().Bytes), load.percent(), level)
			n.followRetention(level)
			tables, _ := n.store.Size()
			n.growth.Store(sizes.measure(n.Standing().View, n.Standing().Self, time.Since(n.began), tables))
			select {
			case <-ctx.Done():
			case <-time.After(alarm.Together(gaugeEvery)):
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func (n *node) gauge(reserve *room.Reserve, traced, busy uint64, was cluster.Room) cluster.Room {
	disk, err := vfs.Default.GetDiskUsage(n.cfg.Dir)
	if err != nil || disk.TotalBytes == 0 { // some file systems don't tell
		return was
	}
	_ = reserve.Refill(disk) // without it, a write waits for room a little sooner
	tables, merging := n.store.Size()
	usage := room.Usage(disk, tables, merging, traced)
	n.usage.Store(&cluster.Usage{Used: usage.Used - tables, Capacity: usage.Capacity, Busy: busy})
	level, wal := usage.Room(was), room.WALBytes(disk)
	if level >= cluster.Full {
		wal = min(wal, tightWAL)
	}
	n.store.LimitWAL(wal)
	if level.String() != was.String() && level == cluster.Ample {
		n.cfg.Log.Info("the disk has room again")
	} else if level.String() != was.String() {
		n.cfg.Log.Warn("the disk is short of room", "room", level.String(), "tables", tables, "free", disk.AvailBytes)
	}
	return level
}

// diskUsage adds the tables as they are now, since copies can fill a small disk between two gauges.
func (n *node) diskUsage() cluster.Usage {
	if usage := n.usage.Load(); usage != nil {
		tables, _ := n.store.Size()
		return cluster.Usage{Used: usage.Used + tables, Capacity: usage.Capacity, Cleared: n.store.Cleared(), Busy: usage.Busy}
	}
	return cluster.Usage{}
}

// followRetention passes the retention on, which may change while the node runs.
func (n *node) followRetention(level cluster.Room) {
	view := n.Standing().View
	if view == nil {
		return
	}
	retain := view.ShortestRetention()
	n.trace.SetRetention(tracelog.Retention{Usual: view.UsualRetention(), Brief: retain, BriefEntities: view.BriefEntities()})
	erase := max(time.Second, retain/2)
	if level >= cluster.Full {
		erase = min(erase, tightErasures)
	}
	n.store.EraseInTurn(uint64(n.Standing().Self))
	n.store.EraseEvery(erase)
}
