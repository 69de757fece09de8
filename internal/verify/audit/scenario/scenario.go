// Package scenario starts a local cluster of real processes, breaks it under the audit, and reports.
package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"rove.example/rove/internal/verify/audit"
)

// Options say how to run a scenario.
type Options struct {
	// Binary is the rove executable. The default is the running program.
	Binary string
	// Dir is an empty directory for the nodes' data and logs.
	Dir  string
	Seed uint64
	// Short asks for the form that suits a test: a light load and brief faults.
	Short bool
	// Rate and Duration, if set, replace the scenario's load and the length of one that has no natural end.
	Rate     float64
	Duration time.Duration
	// Nodes, if set, replaces the five that most scenarios have.
	Nodes int
	// Say hears what is happening.
	Say func(format string, args ...any)
}

// Scenario is one way to break a cluster.
type Scenario struct {
	Name, About string
	prepare     func(*stage) // may change the stage's settings
	play        func(*stage)
}

// All lists the scenarios.
func All() []Scenario {
	all := []Scenario{
		{"healthy", "A busy cluster with no fault has no failover.", nil, healthy},
		{"kill-in-flight", "A node is killed in the middle of thousands of hops.", nil, killInFlight},
	}
	for _, b := range breakages {
		all = append(all, Scenario{b.name, "The leader, and then another node, " + b.about + ".", b.prepare, b.strikeEach})
	}
	for _, b := range sicknesses {
		all = append(all, Scenario{b.name, "The leader, and then another node, " + b.about + ". Then one is killed beside a sick one.", b.prepare, b.afflictEach})
	}
	return append(all, []Scenario{
		{"zone-cut", "One of three zones, with the leader in it, is cut off.", prepareZones, zoneCut},
		{"zone-lost", "One of three zones, with the leader in it, is destroyed, and comes back empty.", prepareZones, zoneLost},
		{"aged", "A cluster with many ended parcels has nodes paused, restarted, added and removed.", prepareAged, agedUpkeep},
		{"needed-node", "A node with events that others need is cut off, briefly and then too long.", prepareNeededNode, neededNode},
		{"late-answers", "Answers come before and after their deadlines, while a frozen node holds the timeouts back.", prepareLateAnswers, lateAnswers},
		{"rule-forms", "Every form of rule is judged and its timeouts are timed, in calm and while a node is killed.", prepareForms, ruleForms},
		{"both-holders", "Two nodes are destroyed in a quiet cluster.", prepareBothHolders, bothHolders},
		{"both-holders-busy", "Two nodes come back empty together, under load.", prepareBothHolders, bothHoldersBusy},
		{"burst", "A tenfold burst draws 20,000 monitors to one node.", prepareBurst, burst},
		{"overflow-frozen", "Clients overflow while their node is frozen.", prepareOverflow, overflowUnder(pause)},
		{"overflow-down", "Clients overflow while their node is down.", prepareOverflow, overflowUnder(kill)},
		{"overflow-filter", "Clients drop more events than they can list.", prepareFilter, overflowUnder(pause)},
		{"kill-all", "All nodes are killed at once.", nil, kill.strikeAll},
		{"power-loss-all", "All nodes lose power, and their unsynced writes, at once.", withVolumes, powerLoss.strikeAll},
		{"kill-all-stale", "All nodes are killed at once, and one comes back with an old or empty disk.", nil, killAllStale},
		{"three-nodes", "A cluster of three carries on with one node down.", func(s *stage) { s.cluster.Nodes = 3 }, threeNodes},
		{"old-disk", "The leader, and then another node, comes back with an old disk.", nil, oldDisks},
		{"empty-disks", "Every founder in turn comes back with an empty disk.", nil, emptyDisks},
		{"founders-return", "All founders leave, and come back empty together beside the living cluster.", prepareFounders, foundersReturn},
		{"rolling-restart", "Every node in turn is stopped and started.", nil, rollingRestart},
		{"replace", "A quarter of the nodes are replaced.", func(s *stage) { s.cluster.Nodes = 8 }, replaceQuarter},
		{"rules-change", "The rules keep changing under load.", nil, rulesChange},
		{"retention", "New keys keep coming, with a short --retain.", prepareRetention, retention},
		{"stalled-subscriber", "Subscribers stop reading.", nil, stalledSubscriber},
		{"lost-shard", "Both holders and the witness of a shard are destroyed, and an operator recovers.", prepareLoss(8), lostShard},
		{"lost-majority", "Most voters are destroyed, and an operator recovers.", prepareLoss(5), lostMajority},
		{"restore", "All disks are put back from a backup, and an operator declares that.", prepareRestore, restore},
		{"corrupt-files", "A node starts on corrupt and on truncated files.", nil, corruptFiles},
		{"strangers", "Nodes with the wrong key, and from another cluster, try to take part.", prepareStrangers, strangers},
		{"bad-input", "Nodes get oversized and malformed requests and frames.", nil, badInput},
		{"random", "A seeded mix of faults, some of them overlapping.", prepareRandom, randomMix},
	}...)
}

// Find returns the scenario with this name.
func Find(name string) (Scenario, error) {
	all := All()
	if i := slices.IndexFunc(all, func(s Scenario) bool { return s.Name == name }); i >= 0 {
		return all[i], nil
	}
	return Scenario{}, fmt.Errorf("there is no scenario %q: --scenario list names them", name)
}

// Run plays the scenario. The error wraps fault.ErrUnsupported if this machine can't cause its fault.
func (c Scenario) Run(ctx context.Context, o Options) (*audit.Report, error) {
	s := newStage(ctx, o)
	defer s.close()
	if c.prepare != nil {
		c.prepare(s)
	}
	if err := s.open(ctx); err != nil {
		return nil, err
	}
	if s.opened != nil {
		s.opened()
	}
	s.StartLoad()
	s.sleep(pick(s, time.Second, 3*time.Second))
	c.play(s)
	s.background.Wait()
	s.Say("Checking the record.")
	report, err := s.Finish()
	if err != nil {
		return nil, err
	}
	report.Findings = append(report.Findings, s.crashes())
	report.Figures = append(s.figures, report.Figures...)
	return report, nil
}
