package cluster

import "testing"

func TestNodesWithNoZoneMakeUpThreeOnlyIfTheyRanSideBySide(t *testing.T) {
	t.Parallel()
	down := func(zone string, after NodeID) Node { return Node{Zone: zone, State: Down, DownAfter: after} }
	for name, c := range map[string]struct {
		others []Node // with the ids from 2 on, beside one that works in zone a
		three  bool
	}{
		"one after the other":        {[]Node{down("", 2), down("", 3), down("", 4)}, false},
		"the last still works":       {[]Node{down("", 2), {State: Up}}, false},
		"together":                   {[]Node{down("", 3), down("", 3)}, true},
		"the later two together":     {[]Node{down("", 2), down("", 4), down("", 4)}, true},
		"the first still works":      {[]Node{{State: Up, DownAfter: 2}, down("", 3)}, true},
		"down since who knows when":  {[]Node{down("", 0), down("", 3)}, true},
		"one beside a zone":          {[]Node{down("b", 3), down("", 3)}, true},
		"named zones, one at a time": {[]Node{down("b", 2), down("c", 3)}, true},
	} {
		v := View{Nodes: append([]Node{{Zone: "a", State: Up}}, c.others...)}
		v.Format = SeventhFormat
		for i := range v.Nodes {
			v.Nodes[i].ID, v.Nodes[i].Holds = NodeID(i+1), true
		}
		if binds := v.CommitZones() != nil; binds != c.three || v.HasZones() != c.three {
			t.Errorf("%s: commits need two zones: %v, and the cluster has zones: %v", name, binds, v.HasZones())
		}
	}
}
