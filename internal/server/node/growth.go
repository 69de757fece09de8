package node

import (
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/storage/room"
)

// growth follows the size of the tables. It starts over when the node's seats change, since copies say nothing of the load.
type growth struct {
	trend room.Trend
	view  *cluster.View
	seats int
}

func (g *growth) measure(view *cluster.View, self cluster.NodeID, at time.Duration, tables uint64) *schema.Growth {
	if view != g.view {
		seats := 0
		for i := range view.Shards {
			if m := view.Shards[i].Member(self); m != nil {
				seats += int(m.Has)
			}
		}
		if g.view = view; seats != g.seats {
			g.seats, g.trend = seats, room.Trend{}
		}
	}
	g.trend.Add(at, tables)
	perDay, known := g.trend.PerDay()
	if !known || view == nil {
		return nil
	}
	longest := view.LongestTimeouts()
	least, most := room.Level(tables, perDay, view.ShortestRetention(), max(longest.Retain, longest.RetainIdle))
	return &schema.Growth{PerDay: perDay, Least: least, Most: most}
}

// describeDisk returns nil for a node that stores nothing, or whose file system does not tell its size.
func (n *node) describeDisk() *schema.Disk {
	usage := n.diskUsage()
	if n.cfg.NoShards || usage.Capacity == 0 {
		return nil
	}
	tables, _ := n.store.Size()
	return &schema.Disk{Used: tables, Room: usage.UntilFull(), Growth: n.growth.Load()}
}
