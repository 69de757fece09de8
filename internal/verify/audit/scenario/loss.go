package scenario

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/audit"
)

const (
	showsLoss audit.Promise = "A monitor without holders shows as pending, then inconclusive"
	saysSo    audit.Promise = "A cluster that has lost data for good says so, and waits for the operator"
	// markLimit is how long after the pending timeout lost monitors must be marked.
	markLimit = 15 * time.Second
	// epochStart is how long a shard gets to start its latest epoch. Until it has, it needs its former members too.
	epochStart = time.Second
)

// placements is where each monitor was stored at one moment.
type placements map[*audit.History]schema.Monitor

// placements looks again while shards are moving, as they are in a new cluster. A fault would find them elsewhere.
func (s *stage) placements() (p placements) {
	settled := s.await(patience, func() bool {
		before := s.state()
		if !atRest(before) {
			return false
		}
		s.sleep(epochStart)
		p = placements{}
		s.survey(s.Histories(), func(h *audit.History, m schema.Monitor) { p[h] = m })
		after := s.state()
		return atRest(after) && after.Epochs == before.Epochs
	})
	if !settled {
		s.must("finding where monitors are", errors.New("the shards keep moving"))
	}
	return p
}

// atRest reports whether every shard has just its keepers. One in mid-move has more, and its epoch stands still while they are copied to.
func atRest(state schema.Cluster) bool {
	seats := 0
	for _, n := range state.Nodes {
		seats += n.Seats
	}
	return state.Leader != "" && state.ShardsBehind() == 0 && seats == placement.Keepers*state.Shards
}

// doom returns the monitors that lose both holders with the victims, or a quorum of their members. It spares the others.
func (p placements) doom(victims []string) []*audit.History {
	var doomed []*audit.History
	for h, m := range p {
		members := slices.Concat(m.Holders, m.Witnesses, m.Spares)
		if countAmong(m.Holders, victims) == len(m.Holders) || countAmong(members, victims) >= cluster.FullQuorum {
			doomed = append(doomed, h)
		} else {
			h.Spare()
		}
	}
	return doomed
}

func countAmong(names, set []string) int {
	return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(set, name) }))
}

// anyPlacement draws the placement of a monitor that fits.
func (s *stage) anyPlacement(p placements, fits func(schema.Monitor) bool) (schema.Monitor, bool) {
	all := s.Histories()
	for _, i := range s.random.Perm(len(all)) {
		if m, ok := p[all[i]]; ok && fits(m) {
			return m, true
		}
	}
	return schema.Monitor{}, s.must("choosing victims", errors.New("no monitor is placed as this scenario needs"))
}

func hasTwoHolders(m schema.Monitor) bool { return len(m.Holders) == 2 }

// destroy kills nodes together and wipes their disks.
func (s *stage) destroy(names ...string) []*local.Node {
	var nodes []*local.Node
	for _, name := range names {
		nodes = append(nodes, s.node(name))
	}
	s.Say("Destroying %v.", names)
	s.killTogether(nodes...)
	for _, n := range nodes {
		s.must("wiping "+n.Name, os.RemoveAll(n.Dir))
	}
	return nodes
}

func (s *stage) start(nodes ...*local.Node) {
	for _, n := range nodes {
		s.must("starting "+n.Name, n.Start())
	}
}

func prepareBothHolders(s *stage) {
	s.config.PendingTimeout = pick(s, 3*time.Second, 10*time.Second)
	s.config.Tolerance.StateLost = true
}

// bothHolders stops the load first. So it knows exactly which monitors are lost, and no event helps to find them.
func bothHolders(s *stage) {
	s.sleep(pick(s, 2*time.Second, 6*time.Second)) // until some parcels have ended
	s.StopLoad()
	placed := s.placements()
	chosen, ok := s.anyPlacement(placed, hasTwoHolders)
	if !ok {
		return
	}
	doomed := placed.doom(chosen.Holders)
	var live, ended []string
	for _, h := range doomed {
		if placed[h].Status == request.Ended {
			ended = append(ended, h.Key)
		} else {
			live = append(live, h.Key)
		}
	}
	began := time.Now()
	victims := s.destroy(chosen.Holders...)
	survivors := s.clientOf(s.nodes()...)
	m, err := s.Look(s.ctx, survivors, s.History(chosen.Key))
	timedOut := time.Since(began) >= s.config.PendingTimeout
	s.Assert(showsLoss, apiclient.Temporary(err) || m.Status == request.Pending || timedOut, "%s at first: %+v, %v", chosen.Key, m, err)

	unmarked, lastMarkAt := s.awaitUnprompted(live)
	s.measure(audit.Wait(fmt.Sprintf("time until all %d lost live monitors were marked", len(live)-len(unmarked)), lastMarkAt.Sub(began), s.config.PendingTimeout+markLimit))
	var intact []string
	s.survey(doomed, func(h *audit.History, m schema.Monitor) {
		// A witness keeps a new state until it hears that it is committed, so it may have the whole of a young one.
		if before := placed[h]; m.Status == before.Status && m.Events == before.Events && m.Status != request.Inconclusive {
			intact = append(intact, h.Key)
			h.Spare() // so its next event must be judged in full, and it may never be marked
			return
		}
		s.Assert(showsLoss, m.Status == request.Inconclusive, "%s after the timeout: %+v", h.Key, m)
		s.Assert(audit.Marked, !slices.Contains(unmarked, h.Key), "%s was not marked before it was looked up", h.Key)
	})
	isIntact := func(key string) bool { return slices.Contains(intact, key) }
	live, ended = slices.DeleteFunc(live, isIntact), slices.DeleteFunc(ended, isIntact)
	s.Assert(showsLoss, len(intact) < len(doomed), "none of %d monitors without holders was lost", len(doomed))
	s.awaitMarks(live, verdict.StateLost, patience)
	s.send(survivors, steps(slices.Concat(ended, intact), "pinged")...)
	s.awaitMarks(ended, verdict.StateLost, patience)
	s.start(victims...)
	s.awaitHealth()
}

// awaitUnprompted waits for the marks of monitors that nobody asks about. It returns those that got none, and the time of the last.
func (s *stage) awaitUnprompted(keys []string) (unmarked []string, lastMarkAt time.Time) {
	unmarked, lastMarkAt = slices.Clone(keys), time.Now()
	s.await(s.config.PendingTimeout+patience, func() bool {
		before := len(unmarked)
		unmarked = slices.DeleteFunc(unmarked, func(key string) bool { return s.countMarked([]string{key}) == 1 })
		if len(unmarked) < before {
			lastMarkAt = time.Now()
		}
		return len(unmarked) == 0
	})
	return unmarked, lastMarkAt
}

func bothHoldersBusy(s *stage) {
	placed := s.placements()
	if chosen, ok := s.anyPlacement(placed, hasTwoHolders); ok {
		placed.doom(chosen.Holders)
		s.start(s.destroy(chosen.Holders...)...)
		s.sleep(s.config.PendingTimeout)
		s.awaitHealth()
		s.sleep(time.Second)
	}
}

func prepareLoss(nodes int) func(*stage) {
	return func(s *stage) {
		prepareBothHolders(s)
		s.cluster.Nodes, s.config.Tolerance.DataLost = nodes, true
	}
}

func lostShard(s *stage) {
	loseForGood(s, func(voters int) bool { return voters < 3 })
}

func lostMajority(s *stage) {
	loseForGood(s, func(voters int) bool { return voters >= 3 })
}

// loseForGood destroys the three keepers of a shard, chosen by how many of them vote.
func loseForGood(s *stage, fits func(voters int) bool) {
	before, placed := s.state(), s.placements()
	keepers := func(m schema.Monitor) []string { return slices.Concat(m.Holders, m.Witnesses) }
	chosen, ok := s.anyPlacement(placed, func(m schema.Monitor) bool {
		return len(keepers(m)) == 3 && fits(countAmong(keepers(m), before.Voters))
	})
	if !ok {
		return
	}
	placed.doom(keepers(chosen))
	victims := s.destroy(keepers(chosen)...)
	survivor := s.anyNode()
	s.start(victims...)
	s.sleep(s.config.PendingTimeout + time.Second)

	for _, n := range s.nodes() {
		if state, err := n.Client().Cluster(s.ctx); err == nil {
			s.Assert(saysSo, state.Problem != "" && (state.ID == before.ID || !state.Ready), "%s says %+v", n.Name, state)
		}
	}
	m, err := survivor.Client().Monitor(s.ctx, chosen.Entity, chosen.Key)
	s.Assert(saysSo, apiclient.StatusOf(err) == http.StatusServiceUnavailable || m.Status == request.Pending, "%s: %+v, %v", chosen.Key, m, err)
	s.Assert(saysSo, !s.readsComplete(survivor), "%s called a read complete without the lost shard", survivor.Name)

	s.Say("Running rove recover on %s.", survivor.Name)
	s.patiently("rove recover", func(ctx context.Context) error { return s.rove(ctx, "recover", "--yes", "--url", survivor.URL) })
	s.patiently("confirming the rules", survivor.Client().ConfirmRules)
	s.awaitHealth()
	s.patiently("rove recover --stop-marking", func(ctx context.Context) error {
		return s.rove(ctx, "recover", "--stop-marking", "--yes", "--url", survivor.URL)
	})
	s.sleep(time.Second)
	// Parcels born from now on must be checked in full.
	born := len(s.Histories())
	s.sleep(2 * time.Second)
	s.StopLoad()
	for _, h := range s.Histories()[born:] {
		h.Spare()
	}
}

// readsComplete reports whether a read of all verdicts ends complete, before it first breaks.
func (s *stage) readsComplete(n *local.Node) bool {
	ctx, hangUp := context.WithCancelCause(s.ctx)
	defer hangUp(nil)
	_, err := readAll(ctx, n.Client(), apiclient.Query{OnBreak: hangUp})
	return err == nil
}

// readAll reads verdicts to the end, and returns the last cursor.
func readAll(ctx context.Context, node *apiclient.Client, query apiclient.Query) (string, error) {
	return node.EachVerdict(ctx, query, func(*verdict.Verdict) {})
}

// rove runs one of the product's commands, as an operator would.
func (s *stage) rove(ctx context.Context, args ...string) (err error) {
	binary := s.Binary
	if binary == "" {
		if binary, err = os.Executable(); err != nil {
			return err
		}
	}
	if output, err := exec.CommandContext(ctx, binary, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, output)
	}
	return nil
}
