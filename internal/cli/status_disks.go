package cli

import (
	"fmt"

	"rove.example/rove/internal/model/schema"
)

// disksOf returns the disks of the nodes that have told of one, by name.
func disksOf(state *schema.Cluster, all schema.ClusterStats) map[string]*schema.Disk {
	disks := map[string]*schema.Disk{}
	for _, n := range all.Nodes {
		if n.Stats != nil && n.Stats.Disk != nil {
			disks[n.ID] = n.Stats.Disk
		}
	}
	for _, n := range state.Nodes {
		if n.State == "left" { // the counters may be a second older
			delete(disks, n.ID)
		}
	}
	return disks
}

func printDisks(out *Output, nodes []schema.Node, disks map[string]*schema.Disk) error {
	if len(disks) == 0 {
		return nil
	}
	out.Printf("\n")
	table := out.Table("DISK OF", "USED", "ROOM", "GROWTH A DAY", "LEVELS OFF AT", "OUTLOOK")
	for _, n := range nodes {
		switch d := disks[n.ID]; {
		case d == nil:
		case d.Growth == nil:
			table.Row(n.ID, byteSize(d.Used).String(), byteSize(d.Room).String(), "-", "-", "not known yet")
		default:
			g := d.Growth
			table.Row(n.ID, byteSize(d.Used).String(), byteSize(d.Room).String(), byteSize(g.PerDay).String(), fmt.Sprintf("%s to %s", byteSize(g.Least), byteSize(g.Most)), outlook(d))
		}
	}
	return table.Flush()
}

func outlook(d *schema.Disk) string {
	if d.Growth.Most <= d.Used+d.Room {
		return "fits"
	}
	verb, days := "fills", float64(d.Room)/float64(d.Growth.PerDay)
	if d.Growth.Least <= d.Used+d.Room {
		verb = "may fill"
	}
	if days < 2 {
		return fmt.Sprintf("%s in %.1f hours", verb, 24*days)
	}
	return fmt.Sprintf("%s in %.0f days", verb, days)
}
