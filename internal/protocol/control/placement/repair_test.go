package placement

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

// show writes a member as its node, its role (H or W), what it has (0 to 2) and, if it restarted, a question mark.
func show(s cluster.Shard) string {
	text := [...]string{"normal", "fresh", "compare", "force"}[s.Mode]
	for _, m := range s.Members {
		text += fmt.Sprintf(" %d%c%d", m.Node, " WH"[m.Wants], m.Has)
		if m.Restarted {
			text += "?"
		}
	}
	if len(s.Former) > 0 {
		text += fmt.Sprint(" ", s.Former)
	}
	return text
}

// play runs a script on one shard that starts as "normal 1H2 2H2 3W1". A step is a verb and the nodes that it is about.
func play(t *testing.T, nodes int, script string) cluster.Shard {
	v := &cluster.View{Index: 1, Shards: []cluster.Shard{{Epoch: 1, Members: []cluster.Member{
		{Node: 1, Wants: cluster.States, Has: cluster.States},
		{Node: 2, Wants: cluster.States, Has: cluster.States},
		{Node: 3, Wants: cluster.Keys, Has: cluster.Keys},
	}}}}
	for id := range nodes {
		v.Nodes = append(v.Nodes, cluster.Node{ID: cluster.NodeID(id + 1), Holds: true})
	}
	var p Planner
	for step := range strings.SplitSeq(script, ", ") {
		v.Index++
		verb, ids, _ := strings.Cut(step, " ")
		for _, digit := range ids {
			id := cluster.NodeID(digit - '0')
			r := cluster.Report{Epoch: v.Shards[0].Epoch, Node: id, Has: cluster.States}
			switch verb {
			case "down":
				v.Node(id).State = cluster.Down
			case "up":
				v.Node(id).State = cluster.Up
			case "restart":
				v.Node(id).State = cluster.Up
				Restarted(v, func(n cluster.NodeID) bool { return n == id })
			case "verified":
				p.Apply(v, r, 1)
			case "late":
				r.Epoch--
				p.Apply(v, r, 1)
			case "newest":
				r.Kind = cluster.Newest
				p.Apply(v, r, 1)
			default:
				t.Fatalf("unknown step %q", step)
			}
		}
		if verb == "force" {
			Force(v)
		}
		p.Plan(v, 1, false)
	}
	return v.Shards[0]
}

func TestRepair(t *testing.T) {
	for _, test := range []struct {
		nodes        int
		script, want string
	}{
		{4, "down 1", "normal 2H2 3H1 4W0 [1]"},
		{4, "down 1, late 34", "normal 2H2 3H1 4W0 [1]"},
		{4, "down 1, verified 34", "normal 2H2 3H2 4W1"},
		{4, "down 12", "normal 3H1 4H0 [1 2]"},
		{3, "down 2", "normal 1H2 3H1 [2]"},
		{3, "down 2, up 2", "normal 1H2 3H1 2W0"},
		{3, "down 12", "normal 3H1 1H2 2H2"},
		{3, "down 12, up 2", "normal 2H2 3H1 [1]"},
		{4, "down 123", "normal 1H2 2H2 3W1"},
		{4, "restart 1", "normal 2H2 1H2? 3W1"},
		{4, "down 123, restart 3", "compare 3H1? 1H2 2H2"},
		{4, "down 123, restart 3, verified 3", "compare 3H1? 1H2 2H2"},
		{4, "down 123, restart 3, up 2", "normal 2H2 3H1? 4W0 [1]"},
		{4, "restart 123, newest 2", "normal 2H2 1H2? 3W1?"},
		{4, "down 1, restart 1234, newest 1", "normal 1H2 2H2? 3H1? 4W0?"},
		{4, "down 123, force", "force 4H0 1H2 2H2 3W1"},
		{4, "down 123, force, newest 4, up 1", "normal 4H2 1H0 [2 3]"},
	} {
		if got := show(play(t, test.nodes, test.script)); got != test.want {
			t.Errorf("%d nodes, %s: got %s, want %s", test.nodes, test.script, got, test.want)
		}
	}
}
