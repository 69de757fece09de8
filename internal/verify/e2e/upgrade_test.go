package e2e

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/load"
)

var (
	releasedBinary = flag.String("released-binary", "", "the rove of an earlier release, for the tests of upgrading")
	foundingBinary = flag.String("founding-binary", "", "that of the release before it, to start from an upgrade that was not finalized")
)

// upgrade is a cluster of the released binary, whose user runs that binary too.
type upgrade struct {
	*user
	*local.Cluster
	link, next string // the path that the nodes run, and the binary under test
}

func newUpgrade(t *testing.T) *upgrade {
	if *releasedBinary == "" {
		t.Skip("only with -released-binary")
	}
	u := &upgrade{user: newUser(t), link: filepath.Join(t.TempDir(), "rove")}
	u.next, u.binary = u.binary, *releasedBinary
	u.start(cmp.Or(*foundingBinary, u.binary))
	if *foundingBinary != "" {
		u.restartWith(u.binary, u.Nodes...)
		u.must(u.WaitHealthy(u.Context()))
		u.eventually("every node has the released binary", func() bool {
			return !slices.ContainsFunc(u.describeCluster().Nodes, func(n schema.Node) bool { return n.Format < cluster.PreviousFormat })
		})
	}
	return u
}

func (u *upgrade) start(binary string) {
	u.install(binary)
	u.Cluster = local.StartTest(u.T, local.Options{Binary: u.link})
	u.env = append(u.env, "ROVE_URL="+strings.Join(u.URLs(), ","))
}

func (*upgrade) logs(n *local.Node, text string) func() bool {
	return func() bool {
		log, _ := os.ReadFile(n.LogFile)
		return strings.Contains(string(log), text)
	}
}

func (u *upgrade) install(binary string) {
	u.must(os.RemoveAll(u.link))
	u.must(os.Symlink(binary, u.link))
}

// verdictsAfter counts how often each verdict comes after a cursor, and returns the cursor after them.
func (u *upgrade) verdictsAfter(cursor string) (times map[string]int, next string) {
	times = map[string]int{}
	next, err := u.Nodes[0].Client().EachVerdict(u.Context(), apiclient.Query{After: cursor}, func(v *verdict.Verdict) { times[v.ID()]++ })
	u.must(err)
	return times, next
}

// via returns how the released binary's load sends events. Nodes refuse the libraries of the first three releases, so those post.
func (u *upgrade) via() string {
	state, err := u.Nodes[0].Client().Cluster(u.Context())
	if u.must(err); state.Format < 4 {
		return "--via=http"
	}
	return "--via=client"
}

// The load has the release's own sender and reader, and checks every verdict against the oracle.
func TestUpgradeUnderLoad(t *testing.T) {
	for name, stop := range map[string]func(*upgrade, *local.Node){
		"SIGKILL": func(_ *upgrade, n *local.Node) { n.Kill() },
		"SIGTERM": func(u *upgrade, n *local.Node) {
			if err := n.Stop(u.Context()); err != nil {
				u.Error(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			u := newUpgrade(t)
			loader, output := u.background("load", u.via(), "--rate=2000", "--live=2000", "--processes=20", "--warmup=0s", "--duration=12s", "--settle=40s", "--one-rule")
			var before map[string]int
			var cursor string
			u.eventually("the load has stored its rules", func() bool {
				_, err := u.Nodes[0].Client().Rules(u.Context())
				return err == nil
			})
			u.eventually("the load has verdicts", func() bool {
				before, cursor = u.verdictsAfter("")
				return len(before) > 1800 // of about 3,200
			})

			began := time.Now()
			var stopping sync.WaitGroup
			for _, n := range u.Nodes {
				stopping.Go(func() { stop(u, n) })
			}
			stopping.Wait()
			stopped := time.Since(began)
			u.install(u.next)
			for _, n := range u.Nodes {
				u.must(n.Start())
			}
			u.must(u.WaitHealthy(u.Context()))
			t.Logf("the nodes had stopped after %v, and the cluster was whole after %v", stopped, time.Since(began))

			err := loader.Wait()
			var report load.Report
			if json.Unmarshal([]byte(output()), &report) != nil || err != nil || report.Faults() > 0 || report.Unacknowledged > 0 || report.Verdicts.Inconclusive > 0 {
				t.Fatalf("the load ended with %v:\n%.2000s", err, output())
			}
			t.Logf("verdicts: %+v; the longest stall was %.0f ms", report.Verdicts, report.LongestStall)
			resumed, _ := u.verdictsAfter(cursor)
			for id, times := range before {
				resumed[id] += times
			}
			all, _ := u.verdictsAfter("")
			if !maps.Equal(resumed, all) || int64(len(all)) != report.Verdicts.Expected {
				t.Errorf("the old cursor leads to %d verdicts, or to some twice. The cluster has %d, of %d", len(resumed), len(all), report.Verdicts.Expected)
			}
		})
	}
}

func TestReleasesDoNotMix(t *testing.T) {
	u := newUpgrade(t)
	if u.mixes() {
		t.Skip("that release is upgraded with no stop")
	}
	migrates := u.migrates()
	old, upgraded := u.Nodes[0], u.Nodes[4]
	upgraded.Kill()
	u.install(u.next)
	u.must(upgraded.Start())
	u.eventually("the new node names the cause", u.logs(upgraded, "stop every node, and start them all with one release"))
	u.eventually("an old node names the cause", u.logs(old, fmt.Sprintf("it speaks version %d of the peer protocol", cluster.Format)))
	u.eventually("the new node tells its callers", func() bool {
		_, err := upgraded.Client().Cluster(u.Context())
		return err != nil && strings.Contains(err.Error(), "it speaks version ")
	})

	// It has left its disk as it was, so the rollout can be undone.
	u.roll(u.binary, upgraded)

	for _, n := range u.Nodes {
		n.Kill()
	}
	u.install(u.next)
	for _, n := range u.Nodes {
		u.must(n.Start())
	}
	u.must(u.WaitHealthy(u.Context()))
	mark := cluster.OldestFormat // a migrated store is in its place before its node joins
	if !migrates {
		mark = cluster.Format
		u.contains(u.run(0, "", "upgrade", "finalize"), fmt.Sprint("format ", cluster.Format))
		u.wantFormat(cluster.Format)
	}
	upgraded.Kill()
	refusal := fmt.Sprintf(`says "rove store %d\n", but this version of rove reads only`, mark)
	seeds := strings.Join([]string{old.PeerAddr, u.Nodes[1].PeerAddr, upgraded.PeerAddr}, ",")
	u.contains(u.run(2, "", "node", "--id", upgraded.Name, "--data", upgraded.Dir, "--listen", upgraded.PeerAddr, "--http", upgraded.HTTPAddr, "--seeds", seeds), refusal)
}

// Earlier releases listed their monitors by name, so each member builds a new index.
func TestUpgradeKeepsOpenDeadlines(t *testing.T) {
	const keys = 5000
	u := newUpgrade(t)
	api := u.Nodes[0].Client()
	_, err := api.PutRules(u.Context(), []byte("entity: job\nrules:\n  - {name: answered, when: ask, expect: answer, within: 15s}\n"))
	u.must(err)
	var lines []byte
	for i := range keys {
		lines = fmt.Appendf(lines, `{"entity":"job","key":"%d","type":"ask","source":"s","seq":1}`+"\n", i)
	}
	_, err = api.Send(u.Context(), lines)
	u.must(err)
	for _, n := range u.Nodes {
		n.Kill()
	}
	u.install(u.next)
	for _, n := range u.Nodes {
		u.must(n.Start())
	}
	u.must(u.WaitHealthy(u.Context()))
	var times map[string]int
	for giveUp := time.Now().Add(2 * time.Minute); len(times) < keys && time.Now().Before(giveUp); time.Sleep(time.Second) {
		times, _ = u.verdictsAfter("")
	}
	versions, err := api.RulesVersions(u.Context())
	if u.must(err); len(times) != keys || len(versions.InUse) != 1 || versions.InUse[0].Monitors != keys {
		t.Errorf("%d of %d deadlines have fired, and the live monitors are %+v", len(times), keys, versions.InUse)
	}
}

func TestUpgradeAfterARecover(t *testing.T) {
	u := newUpgrade(t)
	u.run(0, dutyRules, "rules", "put", "-")
	u.run(0, histories("P", 1000), "emit")
	published, _ := u.verdictsAfter("")
	lost, left := u.keepersOf("P0")
	for _, n := range lost {
		n.Kill()
	}
	u.eventually("the leader is missed", func() bool {
		state, err := left[0].Client().Cluster(u.Context())
		return err == nil && state.Leader == ""
	})
	u.run(0, "", "recover", "--yes", "--url", left[0].URL)

	u.install(u.next)
	for _, n := range left {
		n.Kill()
	}
	for _, n := range left {
		u.must(n.Start())
	}
	u.eventually("the survivors serve", func() bool {
		state, err := left[0].Client().Cluster(u.Context())
		return err == nil && state.Leader != "" && state.Unavailable == 0
	})
	u.binary = u.next
	var salvaged strings.Builder
	for _, n := range lost {
		salvaged.WriteString(u.run(0, "", "salvage", n.Dir))
		u.must(errors.Join(os.RemoveAll(n.Dir), n.Start()))
	}
	u.must(u.WaitHealthy(u.Context()))
	now, _ := u.verdictsAfter("")
	for id := range published {
		if now[id] != 1 && !strings.Contains(salvaged.String(), id) {
			t.Fatalf("the verdict %s is neither listed nor salvaged", id)
		}
	}
}

func TestARestoreBeforeTheUpgradeIsFinalized(t *testing.T) {
	u := newUpgrade(t)
	if !u.mixes() {
		t.Skip("there is no going back to that release")
	}
	u.run(0, dutyRules, "rules", "put", "-")
	u.install(u.next)
	u.binary = u.next
	restart := func(whileStopped func(*local.Node)) {
		for _, n := range u.Nodes {
			n.Kill()
		}
		for _, n := range u.Nodes {
			whileStopped(n)
			u.must(n.Start())
		}
		u.must(u.WaitHealthy(u.Context()))
	}
	wantDoubtIn := func(format uint64) {
		state, err := u.Nodes[0].Client().Cluster(u.Context())
		if u.must(err); state.Format != format || len(state.Unconfirmed) == 0 {
			t.Errorf("the format is %d, want %d, and the rule sets to confirm are %v", state.Format, format, state.Unconfirmed)
		}
		u.run(0, "", "rules", "confirm")
	}
	restart(func(*local.Node) {})
	before, err := u.Nodes[0].Client().Cluster(u.Context())
	u.must(err)
	u.run(0, "", "recover", "--restored", "--yes")
	wantDoubtIn(before.Format)

	// A new identity takes the newest format, in which the restore opens resolved marks again.
	restart(func(n *local.Node) { u.run(0, "", "recover", "--restored", "--yes", "--data", n.Dir) })
	wantDoubtIn(cluster.Format)
}

// keepersOf returns the nodes that store a parcel's verdicts, and the others.
func (u *upgrade) keepersOf(key string) (keepers, others []*local.Node) {
	m, err := u.Nodes[0].Client().Monitor(u.Context(), "parcel", key)
	u.must(err)
	for _, n := range u.Nodes {
		if slices.Contains(m.Holders, n.Name) || slices.Contains(m.Witnesses, n.Name) {
			keepers = append(keepers, n)
		} else {
			others = append(others, n)
		}
	}
	return keepers, others
}
