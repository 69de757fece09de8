package placement

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// show writes a member as its node, its role (H, W or S), what it has (0 to 2), a question mark if it is stale and a dash if it is away.
// A past epoch is its quorum and its acceptors.
func show(s cluster.Shard) string {
	text := [...]string{"normal", "fresh", "", "force"}[s.Mode]
	for _, m := range s.Members {
		text += fmt.Sprintf(" %d%c%d", m.Node, "SWH"[m.Wants], m.Has)
		if m.Stale {
			text += "?"
		}
		if m.Away {
			text += "-"
		}
	}
	for _, past := range s.Past {
		text += fmt.Sprint(" ", past.Quorum, "/")
		for _, a := range past.Acceptors {
			text += fmt.Sprint(a.Node)
			if a.Restarted {
				text += "?"
			}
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
	var now time.Duration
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
				Apply(v, r, 1)
			case "late":
				r.Epoch--
				Apply(v, r, 1)
			case "lagging":
				r.Kind = cluster.Lagging
				Apply(v, r, 1)
			case "needed":
				r.Kind = cluster.Needed
				Apply(v, r, 1)
			case "sealed":
				r.Kind = cluster.Sealed
				Apply(v, r, 1)
			case "newest":
				r.Kind = cluster.Newest
				Apply(v, r, 1)
			default:
				t.Fatalf("unknown step %q", step)
			}
		}
		switch verb {
		case "force":
			Force(v)
		case "started":
			Apply(v, cluster.Report{Kind: cluster.Started, Epoch: v.Shards[0].Epoch}, 1)
		case "whole":
			Apply(v, cluster.Report{Kind: cluster.Whole, Epoch: v.Shards[0].Epoch}, 1)
		case "wait":
			now += MinGrace
		}
		p.Plan(v, now, false)
	}
	return v.Shards[0]
}

func TestRepair(t *testing.T) {
	for _, test := range []struct {
		nodes        int
		script, want string
	}{
		{3, "down 2", "normal 1H2 2H2?- 3W1 3/123"},
		{3, "down 2, started, up 2", "normal 1H2 2H2?- 3W1"},
		{3, "down 2, started, up 2, verified 2", "normal 1H2 2H2 3W1 2/13"},
		{3, "down 2, started, up 2, wait, wait", "normal 1H2 2H2?- 3W1"},
		{3, "down 2, started, up 2, down 3", "normal 1H2 2H2? 3W1?- 2/13"},
		{3, "down 2, started, wait", "normal 1H2 3H1 2H2?- 2/13"},
		{3, "down 2, started, wait, started, up 2", "normal 1H2 3H1 2H2?-"},
		{3, "down 2, started, wait, started, verified 3", "normal 1H2 3H2 2/13 [2]"},
		{3, "down 2, started, wait, started, verified 3, started, up 2", "normal 1H2 3H2 2W0 2/13"},
		{3, "down 2, started, wait, started, verified 3, started, restart 3, up 2", "normal 1H2 3H2? 2W0- 2/13?"},
		{3, "down 2, started, needed 2", "normal 1H2 3H1 2H2?- 2/13"},
		{3, "down 12", "normal 3W1 1H2?- 2H2?- 3/123"},
		{3, "down 12, up 2", "normal 3W1 1H2?- 2H2? 3/123"},
		{5, "started, started", "normal 1H2 2H2 3W1 5S0 4S0"},
		{5, "started, started, down 1", "normal 2H2 1H2?- 3W1 5S0 4S0 3/12345"},
		{5, "started, started, down 1, started", "normal 2H2 1H2?- 3W1 5S0 4S0"},
		{5, "started, started, down 1, started, wait", "normal 2H2 4H0 1H2?- 3W1 5S0 3/2345"},
		{5, "started, started, down 1, started, wait, late 34", "normal 2H2 4H0 1H2?- 3W1 5S0 3/2345"},
		{5, "started, started, down 1, started, wait, verified 4, started", "normal 2H2 4H2 3W1 5S0 3/2345 [1]"},
		{5, "started, started, down 1, started, wait, verified 4, started, started, whole", "normal 2H2 4H2 3W1 5S0"},
		{5, "started, started, down 1, started, wait, verified 4, started, down 4, whole", "normal 2H2 4H2?- 3W1 5S0 3/2345 [1]"},
		{5, "started, started, down 1, started, down 5, started", "normal 2H2 1H2?- 3W1 5S0- 4S0"},
		{5, "started, started, down 5", "normal 1H2 2H2 3W1 4S0 3/12345 [5]"},
		{5, "started, started, down 1, started, restart 1", "normal 2H2 1H2? 3W1 5S0 4S0 3/2345"},
		{5, "started, started, lagging 3", "normal 1H2 2H2 5W0 3W1? 4S0 3/12345"},
		{5, "started, started, lagging 3, started, lagging 3", "normal 1H2 2H2 5W0 3W1? 4S0"},
		{5, "started, started, lagging 3, started, verified 5, lagging 3", "normal 1H2 2H2 5W1 4S0 3/12345 [3]"},
		{5, "started, started, lagging 3, started, verified 5, lagging 3, started, whole", "normal 1H2 2H2 5W1 4S0 3S0 3/1245"},
		{5, "started, started, lagging 1", "normal 1H2 2H2 3W1 5S0 4S0"},
		{5, "started, started, down 2, started, lagging 2", "normal 1H2 3H1 2H2?- 5W0 4S0 3/1345"},
		{5, "started, started, down 12, wait, wait", "normal 3W1 1H2?- 2H2?- 5S0 4S0 3/12345"},
		{5, "started, started, down 12, verified 3", "normal 3H2 1H1?- 2H1?- 5S0 4S0 3/12345 3/345"},
		{5, "started, started, restart 12345", "normal 1H2? 2H2? 3W1? 5S0 4S0 3/1?2?3?4?5?"},
		{5, "started, started, down 123, force", "force 5S0 1H2?- 2H2?- 3W1?- 4S0 3/12345 2/45"},
		{5, "started, started, down 123, force, newest 4", "normal 4H2 1H0?- 2H0?- 3W0?- 5S0 1/45"},
	} {
		if got := show(play(t, test.nodes, test.script)); got != test.want {
			t.Errorf("%d nodes, %s: got %s, want %s", test.nodes, test.script, got, test.want)
		}
	}
}
