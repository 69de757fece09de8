package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
)

var stateNames = [...]string{cluster.Up: "up", cluster.Leaving: "leaving", cluster.Down: "down", cluster.Left: "left"}

// nodeName falls back on the number, for a node that this one has not heard of yet.
func nodeName(view *cluster.View, id cluster.NodeID) string {
	if id == 0 {
		return ""
	}
	if view != nil && view.Node(id) != nil {
		return view.Node(id).Name
	}
	return fmt.Sprintf("#%d", id)
}

func nodeNames(view *cluster.View, ids []cluster.NodeID) []string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = nodeName(view, id)
	}
	return names
}

func (s *Server) getReady(*http.Request) (any, error) {
	if standing := s.backend.Standing(); standing.unfit() != "" {
		return nil, notReady(standing)
	}
	return map[string]bool{"ready": true}, nil
}

func (s *Server) getCluster(*http.Request) (any, error) {
	standing := s.backend.Standing()
	if standing.View == nil {
		return nil, notReady(standing)
	}
	state := describeCluster(standing)
	state.Version, state.RetainMS = s.options.Version, s.retention(standing.View).Milliseconds()
	state.RetainMSOf = s.retentionsByEntity(standing.View)
	return state, nil
}

func (s *Server) postRecover(c *change) (any, error) {
	return c.command("an operator asked to go on without lost data", s.backend.Recover)
}

func (s *Server) postRestored(c *change) (any, error) {
	return c.ofLosses("an operator declared a restore", s.backend.DeclareRestore)
}

func (s *Server) postStopMarking(c *change) (any, error) {
	return c.ofLosses("an operator stopped the marking of new keys", s.backend.StopMarking)
}

func (s *Server) postConfirmRules(c *change) (any, error) {
	return c.ofLosses("an operator confirmed the rules", func(ctx context.Context, known uint64) error { return s.backend.ConfirmRules(ctx, known, "") })
}

func (s *Server) postFinalize(c *change) (any, error) {
	if _, err := c.command("an operator finalized an upgrade", s.backend.FinalizeUpgrade); err != nil {
		return nil, err
	}
	if err := s.backend.Confirm(c.r.Context()); err != nil {
		return nil, err
	}
	return s.getCluster(c.r)
}

// describeCluster says that no shard is under-replicated only if it can know, which takes a leader to keep the view fresh.
func describeCluster(standing *Standing) schema.Cluster {
	view := standing.View
	state := schema.Cluster{
		ID: fmt.Sprintf("%016x", view.Cluster), Self: nodeName(view, standing.Self), Ready: standing.unfit() == "",
		Leader: nodeName(view, standing.Leader), Voters: []string{}, Nodes: []schema.Node{},
		Format: view.Format, Shards: len(view.Shards), UnderReplicated: view.UnderReplicated(), VotersBehind: view.VotersBehind,
		RulesVersion: uint64(len(view.Rules)), Marking: view.Marking(), Unconfirmed: view.Unconfirmed,
	}
	if view.HangsOnAZone && view.VotersBehind == 0 {
		state.UnderReplicated, state.VotersBehind = state.UnderReplicated+1, 1
	}
	homes, seats := map[cluster.NodeID]int{}, map[cluster.NodeID]int{}
	for i := range view.Shards {
		shard := &view.Shards[i]
		state.Epochs += shard.Epoch
		homes[shard.Home()]++
		for _, m := range shard.Members {
			if m.Wants != cluster.Nothing {
				seats[m.Node]++
			}
		}
		if shard.Lost || standing.Leader != 0 && view.LacksKeepers(shard) {
			state.Lost++
		}
		if !view.Serves(shard) {
			state.Unavailable++
		}
		if view.LacksRoom(shard) {
			state.Full++
		}
	}
	needs := view.DiskNeeds()
	for _, n := range view.Nodes {
		needed := needs[n.ID].Any() || standing.Leader == 0 && isCountedOn(&n)
		if n.State == cluster.Down && n.Removed && !needed && state.ShardsBehind() == 0 {
			n.State, n.Restarting = cluster.Left, false
		}
		state.Nodes = append(state.Nodes, schema.Node{
			ID: n.Name, State: stateNames[n.State], Addr: n.Addr, Voter: n.Voter, HoldsShards: n.Holds, Homes: homes[n.ID], Seats: seats[n.ID],
			Zone: n.Zone, Slow: n.Slow.String(), Restarting: n.Restarting, Room: n.Room.String(), Cramped: n.Cramped, Reserve: n.Reserve, Format: n.Format, Removed: n.Removed,
			Awaited: view.Awaits(&n), DiskNeeded: needed, Strays: n.Strays || n.State == cluster.Down && n.Removed && needs[n.ID].Strays,
		})
		if n.Voter {
			state.Voters = append(state.Voters, n.Name)
		}
	}
	state.Problem = problem(standing, &state)
	if standing.Leader == 0 {
		state.UnderReplicated = state.Shards + state.VotersBehind
	}
	return state
}

// isCountedOn is false for a short-lived node, which may die at any time.
func isCountedOn(n *cluster.Node) bool { return n.Lasts() || n.Voter }

// someNames lists the first few of many nodes.
func someNames(names []string) string {
	const most = 10
	if len(names) > most {
		names = append(names[:most:most], fmt.Sprintf("and %d more", len(names)-most))
	}
	return strings.Join(names, ", ")
}

// problem says what is wrong, the worst first.
func problem(standing *Standing, state *schema.Cluster) string {
	var sentences []string
	add := func(wrong bool, format string, args ...any) {
		if wrong {
			sentences = append(sentences, fmt.Sprintf(format, args...))
		}
	}
	var down, handingOver, restarting []string
	holders := 0
	for i, n := range state.Nodes {
		if n.HoldsShards && standing.View.Nodes[i].Working() {
			holders++
		}
		missed := n.Seats > 0 || n.Voter || n.Restarting || state.UnderReplicated > 0
		if n.State == stateNames[cluster.Down] && isCountedOn(&standing.View.Nodes[i]) && (missed || !standing.View.HasReplaced(&standing.View.Nodes[i])) {
			down = append(down, n.ID)
		}
		switch node := &standing.View.Nodes[i]; {
		case node.State == cluster.Leaving && n.DiskNeeded, n.Strays && (node.Working() || !n.Removed):
			handingOver = append(handingOver, n.ID)
		case node.Working() && n.Restarting && isCountedOn(node):
			restarting = append(restarting, n.ID)
		}
	}
	mayRecover := standing.Refusal == ""
	add(state.Lost > 0, "%d of %d shards have no complete copy on any running node.", state.Lost, state.Shards)
	add(state.Lost > 0 && mayRecover, "Bring the missing machines back, or run `rove recover` to go on without their data.")
	add(state.Leader == "", "This node hears from no leader, so its picture may be old, and nodes, shards and rules can't change.")
	add(state.Leader == "" && mayRecover, "If most of the voters (%s) are gone for good, run `rove recover`.", strings.Join(state.Voters, ", "))
	add(!mayRecover, "Node %s.", standing.Refusal)
	add(state.Unavailable > state.Lost, "%d of %d shards are not serving, and their keys wait.", state.Unavailable-state.Lost, state.Shards)
	add(holders == 1 && state.Leader != "" && state.Unavailable > 0, "Only one running node holds shards, and a commit needs two. "+
		"Bring another back, or start a new node without --no-shards.")
	add(standing.View.AwaitsAZone(), "Only one zone has running nodes with shards, and a commit needs two. "+
		"Bring another back, or run `rove recover` to go on in this one.")
	full := standing.View.NodesWith(cluster.Full, cluster.Packed)
	add(len(full) > 0, "Full disks: %s. %d of %d shards take no events. %s", someNames(full), state.Full, state.Shards, schema.RoomAdvice)
	add(!state.Ready, "This node is not ready: %s.", standing.unfit())
	add(standing.troubled(), "This node works, but %s.", standing.Why)
	add(standing.Stopping && state.Ready, "This node is stopping.")
	add(len(handingOver) > 0, "Handing over, so keep their disks: %s.", someNames(handingOver))
	add(len(restarting) > 0, "Restarting: %s.", someNames(restarting))
	add(len(down) > 0, "Down: %s.", someNames(down))
	add(state.ShardsBehind() > 0, "%d of %d shards are not fully copied.", state.ShardsBehind(), state.Shards)
	add(standing.View.VotersBehind > 0, "%d of %d voters are down, catching up or in the wrong zone.", state.VotersBehind, max(len(state.Voters), 3))
	add(standing.View.HangsOnAZone, "The cluster would not outlive every zone: it needs nodes with shards in three zones, and from five nodes on, two nodes in two of them.")
	return strings.Join(sentences, " ")
}

// retention is how long a sender can count on a monitor being kept. The node's own flags
// count too, since they may come into force while the sender stays connected.
func (s *Server) retention(view *cluster.View) time.Duration {
	if view == nil {
		return s.options.Retain
	}
	return min(s.options.Retain, view.SendersRetention())
}

func (s *Server) retentionsByEntity(view *cluster.View) map[string]int64 {
	if view == nil || len(view.BriefEntities()) == 0 {
		return nil
	}
	all := map[string]int64{"": min(s.options.Retain, view.UsualRetention()).Milliseconds()}
	for _, entity := range view.BriefEntities() {
		all[entity] = min(s.options.Retain, view.TimeoutsOf(entity).Retain).Milliseconds()
	}
	return all
}
