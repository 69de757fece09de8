package shard_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/protocol/core"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/verify/sim"
)

var update = flag.Bool("update", false, "rewrite the scripts' expected output")

const scriptRules = `entity: job
ends: [end]
rules:
  - {name: paid, when: ship, require: pay}
  - {name: answered, when: ask, expect: answer, within: 2s}
`

// TestScripts plays the files in testdata on one simulated shard, whose hosts a, b and c do only what the script says.
// A line that begins with ">" is a command, and the indented lines after it are what it leads to: how the leader's tables
// change, and what each host is sent. That must be the same for every seed.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatal("no scripts: ", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err == nil && *update {
				want = []byte(newScene(t, 0).play(string(want)))
				err = os.WriteFile(path, want, 0o644)
			}
			if err != nil {
				t.Fatal(err)
			}
			for seed := range uint64(3) {
				if got := newScene(t, seed).play(string(want)); got != string(want) {
					t.Fatalf("the output has changed. Run with -update, and read the difference. With seed %d it is:\n%s", seed, got)
				}
			}
		})
	}
}

// scene is a script's cluster. Its nodes keep the names of their first roles.
type scene struct {
	*sim.World
	t        *testing.T
	names    map[*sim.Node]string
	hosts    []*host
	leader   *sim.Node // to which the hosts send
	versions map[uint64]string
	stored   []string // in the leader's tables, after the last command
	out      []string
}

func newScene(t *testing.T, seed uint64) *scene {
	timeouts := cluster.Timeouts{Pending: 5 * time.Second, Retain: 20 * time.Second, RetainIdle: 40 * time.Second}
	w := sim.New(sim.Options{Seed: seed, Beat: -1, Nodes: 5, Shards: 1, Timeouts: timeouts})
	w.SyncTime, w.Net.Jitter = 50*time.Microsecond, time.Microsecond
	s := &scene{World: w, t: t, names: map[*sim.Node]string{}, versions: map[uint64]string{0: "nothing"}}
	for _, name := range []string{"a", "b", "c"} {
		h := &host{scene: s, node: w.AddVoter(), copies: map[string]*peerproto.Grant{}, sent: map[string][]byte{}}
		s.hosts, s.names[h.node] = append(s.hosts, h), name
	}
	s.must(w.Found(scriptRules))
	w.Run(5 * time.Second)
	for i, name := range []string{"home", "backup", "witness", "spare1", "spare2"} {
		s.names[w.Node(w.View().Shards[0].Members[i].Node)] = name
	}
	s.leader, w.Net.Dropped = s.node("home"), s.intercept
	return s
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) node(name string) *sim.Node {
	i := slices.IndexFunc(s.Nodes, func(n *sim.Node) bool { return s.names[n] == name })
	if i < 0 {
		s.t.Fatalf("%q is neither a node nor a command", name)
	}
	return s.Nodes[i]
}

// play returns a script with the output that it has now.
func (s *scene) play(script string) string {
	const indent = "    "
	var out strings.Builder
	for line := range strings.Lines(script) {
		if !strings.HasPrefix(line, indent) {
			out.WriteString(line)
		}
		if command, ok := strings.CutPrefix(line, "> "); ok {
			s.do(strings.Fields(command))
			for _, result := range s.results() {
				out.WriteString(indent + result + "\n")
			}
		}
	}
	return out.String()
}

// do runs one of these, or a command of doAt:
//
//	wait 1s      lets time pass
//	rules        stores the rules again, as a new version
//	resolve      resolves all verdicts that are open
//	dropped k    reports that a client has dropped an event of a key
func (s *scene) do(words []string) {
	switch words[0] {
	case "wait":
		s.Run(s.duration(words[1]))
	case "rules":
		s.must(s.PutRules(fmt.Sprintf("%s# after version %d\n", scriptRules, len(s.View().Rules))))
	case "resolve":
		s.must(s.ResolveAll("done"))
	case "dropped":
		report := dropfilter.SplitReport(sim.Entity, dropfilter.Of(sim.Entity, words[1:]...))
		s.leader.Do(func(c *core.Core) { c.Calls().ReportDrops(report, s.must) })
		s.Run(time.Second)
	default:
		s.doAt(s.node(words[0]), words[1], words[2:])
	}
}

// doAt runs one of these, or a command of a host:
//
//	home stalls        its syncs hang, until it "syncs"
//	home dies          for good
//	home ticks         waits for that, so that no tick falls in the next command
//	backup campaigns   as it does once hosts appeal to it
//	backup leads       the hosts send to it from now on
//	witness shows      its tables
func (s *scene) doAt(n *sim.Node, verb string, args []string) {
	switch verb {
	case "stalls", "syncs":
		n.StickDisk(verb == "stalls")
	case "dies":
		n.PowerOff()
	case "ticks":
		for before := n.Ticks; n.Ticks == before; {
			s.Run(100 * time.Microsecond)
		}
	case "campaigns":
		n.Campaign(0)
	case "leads":
		s.leader = n
	case "shows":
		for _, row := range s.rows(n) {
			s.out = append(s.out, s.names[n]+" has "+row)
		}
	default:
		if h := s.hostAt(n); h == nil || !h.do(verb, args) {
			s.t.Fatalf("%s has no command %q", s.names[n], verb)
		}
	}
}

func (s *scene) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	s.must(err)
	return d
}

// results gives a command 4 ms. A probe's answer then brings along the messages that wait for a frame.
func (s *scene) results() []string {
	s.Run(3 * time.Millisecond)
	for _, h := range s.hosts {
		h.send(s.route().Append(nil, peerproto.KindProbe))
	}
	s.Run(time.Millisecond)
	s.must(s.Err())
	out := append(s.out, s.changes()...) //nolint:gocritic // s.out is given up
	s.out = nil
	for _, h := range s.hosts {
		for _, describe := range h.heard {
			out = append(out, describe())
		}
		h.heard = nil
	}
	return out
}

func (s *scene) route() peerproto.Route { return peerproto.Route{Epoch: s.View().Shards[0].Epoch} }
