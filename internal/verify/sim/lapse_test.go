package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// pastGrace is longer than a shard that serves again waits for the senders that it has refused.
const pastGrace = 30 * time.Second

// holderOutages take both holders out of service, and return what brings them back.
var holderOutages = map[string]func(*stage) (end func()){
	"off": func(s *stage) func() {
		for _, n := range s.presentHolders() {
			n.PowerOff()
		}
		s.Run(3 * time.Second)
		return func() { s.startAllBut() }
	},
	"cut off": func(s *stage) func() {
		s.cutOff(s.presentHolders()...)
		return func() { s.Net.Blocked = nil }
	},
}

func (s *stage) presentHolders() (nodes []*Node) {
	for _, id := range s.View().Shards[0].Holders() {
		nodes = append(nodes, s.Node(id))
	}
	return nodes
}

// storeOnHoldersOnly makes a monitor that no log has any more, so that the witness can't take over at once.
func (s *stage) storeOnHoldersOnly(key string) {
	s.t.Helper()
	s.ack(s.home, ev(key, "a", "s", 1))
	s.Run(3 * time.Second)
}

// briefStage has rules whose keys are remembered for much less than the pending timeout.
func briefStage(t *testing.T) *stage {
	t.Helper()
	s := newStage(t, 5, 1)
	s.putRules(Rules, cluster.Retention{Entity: Entity, RetainIdle: 10 * time.Second, Within: within})
	s.Run(pastGrace)
	return s
}

func (s *stage) endOutage(end func()) {
	s.t.Helper()
	end()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
}

func TestAFilterWaitsForAShardThatIsOutOfService(t *testing.T) {
	t.Parallel()
	s := newStage(t, 7, 1)
	s.putRules(longWithin, cluster.Retention{Entity: Entity, Within: 10 * time.Hour})
	var keys, want []string
	for i := range 100 {
		keys, want = append(keys, fmt.Sprint("k", i)), append(want, fmt.Sprint("k", i, " * inconclusive dropped"))
		s.ack(s.home, ev(keys[i], "held", "s", 1))
	}
	s.ack(s.home, ev("spared", "held", "s", 1))
	s.putRules(shortWithin, cluster.Retention{Entity: Entity, Within: time.Second})
	for _, n := range []*Node{s.home, s.backup, s.witness} {
		n.PowerOff()
	}
	s.Run(5 * time.Second)
	var err error
	report := dropfilter.SplitReport(Entity, dropfilter.Of(Entity, append(keys, "refused", "afresh")...))
	s.AnyReady().Do(func(c *core.Core) { c.Calls().ReportDrops(report, func(e error) { err = e }) })
	s.await(5*time.Second, "the report is refused, and its client ends", func() bool { return err != nil })
	s.JumpClocks(2 * s.RetainIdle)
	s.Run(3 * time.Second)
	s.endOutage(func() { s.startAllBut() })
	s.ack(s.home, ev("refused", "paid", "t", 1))
	s.Run(pastGrace)
	s.wantNewKeyAfter(0, "afresh", request.Live)
	s.wantVerdicts(append(want, "refused * inconclusive dropped")...)
}

// The jump of the clocks stands for a walk that takes longer than its filter lasts.
func TestAFilterWaitsForASlowWalk(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.putRules(longWithin, cluster.Retention{Entity: Entity, Within: 10 * time.Hour})
	var keys, want []string
	for i := range 5000 {
		keys, want = append(keys, fmt.Sprint("k", i)), append(want, fmt.Sprint("k", i, " * inconclusive dropped"))
		s.ack(s.home, ev(keys[i], "held", "s", 1))
	}
	s.putRules(shortWithin, cluster.Retention{Entity: Entity, Within: time.Second})
	s.addDrops(keys...)
	s.JumpClocks(2 * s.RetainIdle)
	s.Run(pastGrace)
	s.wantVerdicts(want...)
	if len(s.filters("")) > 0 {
		t.Error("the filter does not lapse")
	}
}

func TestAKeyThatNeverRestsGetsItsMarkForADrop(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.addDrops("k")
	for seq := range uint64(300) {
		s.ack(s.home, ev("k", "x", "s", seq+1))
		s.Run(10 * ms)
	}
	if s.home.tables(0).Latest(string(cluster.AppendKey(nil, Entity, "k"))).LastVerdict == 0 {
		t.Error("the key has no mark")
	}
	s.wantVerdicts("k * inconclusive dropped")
}

func TestATombstoneWaitsForTheSendersThatAnOutageRefused(t *testing.T) {
	t.Parallel()
	for name, begin := range holderOutages {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := briefStage(t)
			s.ack(s.home, ev("refused", "a", "s", 1), ev("afresh", "a", "s", 1))
			s.await(time.Minute, "the keys expire", func() bool { return s.tombstones(s.witness) == 2 })
			s.storeOnHoldersOnly("awaited")
			end := begin(s)
			s.Run(20 * time.Second)
			s.endOutage(end)
			s.ack(s.witness, ev("refused", "a", "t", 1))
			s.wantVerdicts("refused * inconclusive expired")
			s.Run(pastGrace)
			s.ack(s.witness, ev("afresh", "a", "t", 1))
			s.wantMonitor(s.witness, "afresh", request.Live, 1)
		})
	}
}

func TestAnOutageBringsNoLapsedTombstoneBack(t *testing.T) {
	t.Parallel()
	s := briefStage(t)
	s.ack(s.home, ev("afresh", "a", "s", 1))
	s.Run(30 * time.Second)
	s.endOutage(holderOutages["off"](s))
	s.ack(s.witness, ev("afresh", "a", "t", 1))
	s.wantMonitor(s.witness, "afresh", request.Live, 1)
}
