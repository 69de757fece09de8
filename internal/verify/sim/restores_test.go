package sim

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

func TestRandomDisasters(t *testing.T) {
	var log io.Writer
	if *seeds == 1 {
		log = os.Stdout
	}
	eachSeed(t, max(1, *seeds/10), func(seed uint64) error { return RunDisasters(seed, log) })
}

func TestRandomHandovers(t *testing.T) {
	var log io.Writer
	if *seeds == 1 {
		log = os.Stdout
	}
	eachSeed(t, max(1, *seeds/20), func(seed uint64) error { return RunHandover(seed, log) })
}

// putBackDeclared stops every node, and starts those of a backup from it.
func (s *stage) putBackDeclared(backup map[*Node]Image) {
	s.cutPower()
	for _, n := range s.Nodes {
		if image, inBackup := backup[n]; inBackup {
			n.Disk = image
			n.MarkRestored()
			n.Start()
		}
	}
}

// exitOf lets the node's process end by itself, and gives the cause once it has.
func exitOf(n *Node) *string {
	cause := new(string)
	n.Exited = func(err error) { *cause = err.Error() }
	return cause
}

// ageView makes the view's index grow, as scaling does.
func (s *stage) ageView(changes int) {
	for range changes {
		s.AnyReady().Do(func(c *core.Core) { c.Control().FreeRules(nil, func(error) {}) })
		s.Run(20 * ms)
	}
}

func TestNodeOutsideABackupNeverBringsItsHistoryBack(t *testing.T) {
	t.Parallel()
	for _, holds := range []bool{false, true} {
		for _, history := range []string{"short", "long", "restored"} {
			for _, late := range []time.Duration{0, 10 * time.Second} {
				t.Run(fmt.Sprint(holds, " ", history, " ", late), func(t *testing.T) {
					s := newStage(t, 5, 12)
					s.ack(s.home, ev("known", "a", "s", 1))
					backup := s.backUpStopped()
					if history == "restored" {
						s.putBackDeclared(backup)
					}
					outsider := s.AddNode(holds)
					s.Run(15 * time.Second)
					if history == "long" {
						s.ageView(200)
					}
					_ = s.PutRules(edition(1))
					s.ack(outsider, ev("lost", "a", "s", 1))
					s.Run(3 * time.Second)

					cause := exitOf(outsider)
					s.putBackDeclared(backup)
					s.After(late, outsider.Start)
					s.Run(late + 10*time.Second)
					if holds && outsider.Core != nil { // a sibling can't tell that its own cluster is the earlier one
						*cause = outsider.Core.Control().Why()
						outsider.Kill()
					}
					if refused := strings.Contains(*cause, "has missed a restore"); refused != holds || !refused && *cause != "" {
						t.Fatalf("the node ends with %q", *cause)
					}
					s.await(time.Minute, "the cluster is whole", s.Healthy)
					_ = s.PutRules(edition(2))
					s.Run(time.Second)
					for _, n := range s.running() {
						if rules := n.Core.View().Rules; !slices.Equal(rules, []string{Rules, edition(2)}) {
							t.Errorf("%s has other rules, in %d versions", n.Name, len(rules))
						}
					}
					s.ack(s.home, ev("lost", "x", "t", 1))
					s.Run(markWithin)
					s.wantVerdicts("known * inconclusive state_lost", "lost * inconclusive state_lost")
				})
			}
		}
	}
}

func TestNodeThatRunsThroughARestoreCatchesUp(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	backup := s.backUpStopped()
	outsider := s.AddNode(false)
	_ = s.PutRules(edition(1))
	s.ageView(100)
	all := s.Nodes
	s.Nodes = all[:5]
	s.putBackDeclared(backup)
	s.Nodes = all
	s.Run(10 * time.Second)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	if versions := len(outsider.Core.View().Rules); versions != 1 {
		t.Errorf("it has %d versions of the rules", versions)
	}
}

func TestRestoreGoesOnIfSomeCopiesAreMissingOrLate(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ empty, late int }{{1, 0}, {2, 0}, {0, 1}, {1, 1}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			s := newStage(t, 5, 1)
			s.ack(s.home, ev("k", "a", "s", 1))
			backup := s.backUpStopped()
			s.ack(s.home, ev("k", "b", "s", 2))
			s.cutPower()
			for i, n := range slices.Backward(s.members()) {
				if n.Disk = backup[n]; 4-i < c.empty {
					destroy(n)
				} else {
					n.MarkRestored()
				}
				s.After(time.Duration(min(i, 1)^1)*time.Duration(c.late)*20*time.Second, n.Start)
			}
			s.Run(s.Pending + markWithin)
			s.wantVerdicts("k * inconclusive state_lost")
			if resets := s.View().Shards[0].Resets; resets != 1 {
				t.Errorf("there were %d resets", resets)
			}
		})
	}
}

func TestAFoundingWaitsForASeedThatIsNotMarkedAndSaysSo(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 1)
	s.ack(s.home, ev("k", "a", "s", 1))
	backup, forgotten := s.backUpStopped(), s.Nodes[2]
	s.putBackDeclared(backup)
	forgotten.Kill()
	forgotten.Disk, forgotten.restored = backup[forgotten], nil
	forgotten.Start()
	s.Run(20 * time.Second)
	for _, n := range s.Nodes {
		if why := n.Core.Control().Why(); n.Core.View() != nil || !strings.Contains(why, "is from a backup") {
			t.Errorf("%s says %q", n.Name, why)
		}
	}
	forgotten.Kill()
	forgotten.MarkRestored()
	forgotten.Start()
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.Run(markWithin)
	s.wantVerdicts("k * inconclusive state_lost")
}

// startCopies runs a backup on other machines, with other seeds.
func (s *stage) startCopies(backup map[*Node]Image) []*Node { return s.startCopiesAt(backup, nil) }

// startCopiesAt is told where some of the copies run, by the addresses of their originals.
func (s *stage) startCopiesAt(backup map[*Node]Image, at map[string]string) (copies []*Node) {
	moved := func(addr string) string { return cmp.Or(at[addr], "copy-of-"+addr) }
	for _, n := range s.Nodes {
		if _, ok := backup[n]; !ok {
			continue
		}
		c := (&Node{world: s.World, Name: n.Name, addr: moved(n.addr), holds: true, Disk: backup[n]}).equip()
		for _, seed := range s.seeds {
			c.seeds = append(c.seeds, moved(seed))
		}
		c.MarkRestored()
		s.byAddr[c.addr], copies = c, append(copies, c)
		c.Start()
	}
	return copies
}

func TestTryingABackupOutLeavesTheLiveClusterAlone(t *testing.T) {
	t.Parallel()
	for _, setting := range []string{"in reach", "in reach of one that was restored", "cut off at first"} {
		t.Run(setting, func(t *testing.T) {
			s := newStage(t, 5, 4)
			backup := s.backUpStopped()
			if setting == "in reach of one that was restored" {
				s.putBackDeclared(backup)
				s.await(time.Minute, "the cluster is whole", s.Healthy)
				(&Workload{world: s.World}).stopMarking()
			}
			s.ack(s.home, ev("k", "a", "s", 1))
			copies := s.startCopies(backup)
			if setting == "cut off at first" {
				s.serveBehindACut(copies)
				s.restartAll(nil, false)
			}
			s.await(time.Minute, "the copies serve", copies[0].Ready)
			s.Run(markWithin)
			s.wantMonitor(s.home, "k", request.Live, 1)
			s.wantVerdicts()
		})
	}
}

// serveBehindACut lets copies found their cluster before they hear the live cluster.
func (s *stage) serveBehindACut(copies []*Node) {
	s.Net.Blocked = func(from, to *Node, _ []byte) bool {
		return slices.Contains(copies, from) != slices.Contains(copies, to)
	}
	s.await(time.Minute, "the copies serve", copies[0].Ready)
	s.Net.Blocked = nil
}

// The live cluster goes on calling a node that is down.
func TestACopyAtAnAddressThatTheLiveClusterKnowsStopsNobody(t *testing.T) {
	t.Parallel()
	for name, holds := range map[string]bool{"a holder's": true, "a guest's": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, 5, 4)
			backup := s.backUpStopped()
			gone := s.AddNode(holds)
			s.Run(10 * time.Second)
			gone.Kill()
			s.Run(20 * time.Second)
			s.ack(s.Nodes[0], ev("k", "a", "s", 1))
			s.serveBehindACut(s.startCopiesAt(backup, map[string]string{s.Nodes[4].addr: gone.addr}))
			s.Run(20 * time.Second)
			s.cutPower()
			s.startAllBut(gone)
			s.await(time.Minute, "the live cluster serves", s.Nodes[0].Ready)
			s.Run(markWithin)
			s.wantMonitor(s.Nodes[0], "k", request.Live, 1)
		})
	}
}

// For its first seconds, the copy lists the node that was not copied at that node's own address.
func TestACopyThatLacksANodeWhichIsDownStopsNobody(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	backup, gone := s.backUpStopped(), s.Nodes[3]
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	gone.Kill()
	delete(backup, gone)
	s.Run(20 * time.Second)
	s.ack(s.Nodes[0], ev("k", "a", "s", 1))
	s.serveBehindACut(s.startCopiesAt(backup, map[string]string{s.Nodes[4].addr: gone.addr}))
	s.Run(markWithin)
	s.wantMonitor(s.Nodes[0], "k", request.Live, 1)
}

func TestACopyOfANodeThatHasLeftStaysOutOfTheLiveCluster(t *testing.T) {
	t.Parallel()
	s := newStage(t, 6, 4)
	backup := s.backUpStopped()
	s.putBackDeclared(backup)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	(&Workload{world: s.World}).stopMarking()
	gone := s.Nodes[5]
	gone.Leave()
	s.await(time.Minute, "the node has left", func() bool { return gone.Core == nil })
	s.ack(s.Nodes[0], ev("k", "a", "s", 1))
	s.startCopies(backup)
	s.Run(markWithin)
	s.wantVerdicts()
}

func TestANodeOutsideABackupShowsARestoreThatNobodyDeclared(t *testing.T) {
	t.Parallel()
	s := newStage(t, 5, 4)
	s.ack(s.home, ev("k", "a", "s", 1))
	backup := s.backUpStopped()
	outsider := s.AddNode(false)
	s.Run(5 * time.Second)
	s.ageView(200)
	s.ack(outsider, ev("k", "b", "s", 2))
	s.Run(3 * time.Second)
	s.cutPower()
	putBack(backup, s.Nodes[:5]...)
	s.startAllBut(outsider)
	s.Run(10 * time.Second)
	outsider.Start()
	s.Run(markWithin)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	s.wantVerdicts("k * inconclusive state_lost")
}

// A node that wakes from a pause reads the pings of a leader that is long gone, and answers them.
func TestANodeThatSleptThroughARestoreBringsNoLaterRulesBack(t *testing.T) {
	t.Parallel()
	s := newStage(t, 3, 4)
	backup := s.backUpStopped()
	outsider := s.AddNode(false)
	s.Run(10 * time.Second)
	if err := s.PutRules(edition(1)); err != nil {
		t.Fatal(err)
	}
	s.Run(time.Second)
	outsider.Pause(true)
	s.Run(200 * ms)
	all := s.Nodes
	s.Nodes = all[:3]
	s.putBackDeclared(backup)
	s.Nodes = all
	s.Run(300 * ms)
	outsider.Pause(false)
	s.Run(10 * time.Second)
	s.await(time.Minute, "the cluster is whole", s.Healthy)
	for _, n := range s.Nodes {
		if rules := n.Core.View().Rules; !slices.Equal(rules, []string{Rules}) {
			t.Errorf("%s has %d versions of the rules", n.Name, len(rules))
		}
	}
}

// longWithin keeps a monitor for far longer than any retention.
const longWithin = `entity: job
ends: [closed]
rules:
  - {name: answered, when: held, expect: released, within: 10h}
  - {name: order, when: closed, require: paid}
`
