package sim

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/control"
	"rove.example/rove/internal/protocol/core"
)

// filters lists the drop filters in force, once the one with an ID has ended.
func (s *stage) filters(end string) []request.DropFilter {
	s.t.Helper()
	var survey *request.Survey
	s.AnyReady().Do(func(c *core.Core) { c.Calls().DropFilters(end, func(got request.Survey) { survey = &got }) })
	s.await(5*time.Second, "the filters are listed", func() bool { return survey != nil })
	if survey.Missing > 0 {
		s.t.Fatalf("%d shards did not list their filters", survey.Missing)
	}
	return survey.Filters
}

func numbered(prefix string, count int) (keys []string) {
	for i := range count {
		keys = append(keys, fmt.Sprint(prefix, i))
	}
	return keys
}

// wantBirths gives each key its first event.
func (s *stage) wantBirths(keys []string, status request.Status) {
	s.t.Helper()
	n := s.AnyReady()
	for _, key := range keys {
		s.ack(n, ev(key, "a", "s", 1))
		s.wantMonitor(n, key, status, 1)
	}
}

func TestAnOperatorSeesAFilterAndEndsIt(t *testing.T) {
	t.Parallel()
	for _, shards := range []int{8, 6} {
		s := newStage(t, 3, shards)
		keys := numbered("k", 1000)
		s.addDrops(keys...)
		s.report(dropfilter.WholeReport("flooded", dropfilter.Everything))
		list := s.filters("")
		if len(list) != 2 {
			t.Fatalf("the filters are %+v", list)
		}
		own := list[slices.IndexFunc(list, func(f request.DropFilter) bool { return f.Entity == Entity })]
		if own.Keys < 950 || own.Keys > 1050 || own.Strangers > 1e-6 || own.Strangers == 0 || own.Left < s.RetainIdle {
			t.Errorf("the filter is %+v", own)
		}
		s.wantBirths([]string{keys[0], keys[999]}, request.Inconclusive)
		if rest := s.filters(own.ID()); len(rest) != 1 || rest[0].Strangers < 0.99 {
			t.Errorf("these remain: %+v", rest)
		}
		s.addDrops("later", "later too")
		s.wantBirths([]string{keys[1], keys[998]}, request.Live)
		s.wantBirths([]string{"later", "later too"}, request.Inconclusive)
	}
}

func TestFiltersOutliveEveryMachineThatTookThem(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 8)
	keys, old := numbered("k", 40), slices.Clone(s.Nodes)
	s.addDrops(keys...)
	s.cutPower()
	s.startAllBut()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	for _, n := range old {
		destroy(n)
		n.Start()
		s.Run(5 * time.Second)
		s.await(time.Minute, "the cluster is whole", s.Healthy)
	}
	s.wantBirths(keys, request.Inconclusive)
	s.wantBirths(numbered("other", 40), request.Live)
}

func TestMostVotersTakeNoFilterWithThem(t *testing.T) {
	t.Parallel()
	s := newStage(t, 12, 32)
	keys := numbered("k", 200)
	s.addDrops(keys...)
	var gone []*Node
	for _, n := range s.Nodes {
		if len(gone) < 3 && s.View().Node(n.Core.Control().Self()).Voter {
			gone = append(gone, n)
		}
	}
	destroy(gone...)
	s.Run(3 * time.Second)
	s.recoverAt(s.Nodes[slices.IndexFunc(s.Nodes, func(n *Node) bool { return !slices.Contains(gone, n) })])
	s.Run(markWithin)
	(&Workload{world: s.World}).stopMarking()
	s.wantBirths(keys, request.Inconclusive)
}

// Many entities' filters push the first out of the keeper, and a restart takes the nodes' copies.
func TestAShardWhoseKeptFilterIsGoneClaimsEveryKeyOfItsEntity(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 2)
	s.report(dropfilter.WholeReport(Entity, dropfilter.WholeOf(Entity, "k")))
	s.JumpClocks(s.RetainIdle / 2)
	stored := 0
	for _, entity := range numbered("other", 520) {
		s.AnyReady().Do(func(c *core.Core) {
			c.Calls().ReportDrops(dropfilter.WholeReport(entity, dropfilter.WholeOf(entity, "k")), func(error) { stored++ })
		})
		s.Run(5 * ms)
	}
	s.await(time.Minute, "the reports are answered", func() bool { return stored == 520 })
	s.wantBirths([]string{"spared"}, request.Live)
	s.cutPower()
	s.startAllBut()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.Run(3 * time.Second)
	s.wantBirths([]string{"k", "any"}, request.Inconclusive)
}

func TestEntitiesPastTheLimitShareAFilter(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	for _, entity := range numbered("other", 100) {
		s.report(dropfilter.SplitReport(entity, dropfilter.Of(entity, "spared")))
	}
	s.addDrops("k")
	if n := len(s.filters("")); n > 70 {
		t.Errorf("there are %d filters", n)
	}
	s.wantBirths([]string{"k"}, request.Inconclusive)
	s.wantBirths([]string{"spared"}, request.Live)
}

func TestAReportWaitsForEachOfItsShards(t *testing.T) {
	t.Parallel()
	s := newStage(t, 9, 16)
	keys := numbered("k", 200)
	for _, m := range s.View().Shards[1].Members {
		if m.Wants != cluster.Nothing {
			s.Node(m.Node).PowerOff()
		}
	}
	var answers []error
	s.AnyReady().Do(func(c *core.Core) {
		c.Calls().ReportDrops(dropfilter.SplitReport(Entity, dropfilter.Of(Entity, keys...)), func(err error) { answers = append(answers, err) })
	})
	s.Run(5 * time.Second)
	s.endOutage(func() { s.startAllBut() })
	if s.Run(2 * time.Second); len(answers) != 1 || answers[0] == nil {
		t.Errorf("the answers are %v", answers)
	}
	s.wantBirths(keys, request.Inconclusive) // its node has gone on with it
}

func TestLaterDropsKeepNoEarlierOnesAlive(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 2)
	s.addDrops("first", "first too")
	for _, key := range numbered("later", 12) {
		s.JumpClocks((s.Pending + within + s.RetainIdle) / 8)
		s.Run(time.Second)
		s.addDrops(key, key+" too")
	}
	s.Run(pastGrace)
	if n := len(s.filters("")); n > 6 {
		t.Errorf("%d filters are in force", n)
	}
	s.wantBirths([]string{"first", "first too"}, request.Live)
	s.wantBirths([]string{"later5", "later5 too", "later11"}, request.Inconclusive)
}

// The first two releases stored no Wait.
func TestAFilterWithNoWaitGetsThatOfTheRules(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putAsAnEarlierRelease(longWithin)
	s.JumpClocks(2 * s.RetainIdle)
	s.Run(pastGrace)
	s.report(cluster.StoredDrops{Filter: dropfilter.WholeOf(Entity, "k", "afresh"), Latest: control.FoundingTime + time.Second}.Report())
	s.wantNewKeyAfter(9*time.Hour, "k", request.Inconclusive)
	s.wantNewKeyAfter(2*time.Hour, "afresh", request.Live)
}

// A client that overflows reports a few keys for each of a filter's parts, several times a second.
func TestReportsOfDropsDoNotRereadALargeFilter(t *testing.T) {
	t.Parallel()
	const reports, each, large = 20, 2000, 1_000_000
	s := newStage(t, 3, 8)
	var filter dropfilter.Shared
	for i := range large {
		filter.Add(dropfilter.MarkOf(Entity, strconv.Itoa(i)))
	}
	s.report(dropfilter.SplitReport(Entity, slices.Concat(filter.Filters(1<<30)...)))
	read := func() (sum int) {
		for _, n := range s.Nodes {
			sum += n.disk.readBytes
		}
		return sum
	}
	before := read()
	for i := range reports {
		s.report(dropfilter.SplitReport(Entity, dropfilter.Of(Entity, numbered(fmt.Sprint("r", i, "-"), each)...)))
	}
	if got := read() - before; got > 4*large {
		t.Errorf("%d reports of %d keys had the nodes read %d bytes", reports, each, got)
	}
	if list := s.filters(""); len(list) != 1 || math.Abs(list[0].Keys-large-reports*each) > 1000 {
		t.Errorf("the filters are %+v", list)
	}
}

// The reports are so many that each shard gathers its loose ones several times, also while a disk is being filled.
func TestNoKeyOfALastingOverflowIsLostWithAMachine(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 64)
	var keys []string
	open := 0
	overflow := func(reports int) {
		for range reports {
			some := numbered(fmt.Sprint("k", len(keys), "-"), 4000)
			keys, open = append(keys, some[:4]...), open+1
			(&Workload{world: s.World}).insist(func(c *core.Core, done func(error)) {
				c.Calls().ReportDrops(dropfilter.SplitReport(Entity, dropfilter.Of(Entity, some...)), func(err error) {
					if done(err); err == nil {
						open--
					}
				})
			})
			s.Run(100 * time.Millisecond)
		}
		s.await(time.Minute, "the reports are stored", func() bool { return open <= 0 })
	}
	overflow(30)
	s.cutPower()
	s.startAllBut()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	for _, n := range slices.Clone(s.Nodes) {
		destroy(n)
		n.Start()
		overflow(40)
		s.await(time.Minute, "the cluster is whole", s.Healthy)
	}
	s.wantBirths(keys, request.Inconclusive)
	s.wantBirths(numbered("other", 40), request.Live)
	if list := s.filters(""); len(list) != 1 || math.Abs(list[0].Keys-float64(1000*len(keys))) > 100 || len(s.filters(list[0].ID())) > 0 {
		t.Errorf("the filters were %+v, and are %+v", list, s.filters(""))
	}
}
