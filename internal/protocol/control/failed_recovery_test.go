package control_test

import (
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/verify/known"
)

func TestARecoveryThatNeverServedLeavesAHealthyClusterItsLeader(t *testing.T) {
	for _, boot := range []string{"before", "after", "after a second try", "with the old binary"} {
		t.Run(boot, func(t *testing.T) {
			w, lone := recoverAlone(t, 5)
			w.forked = true
			others := w.nodes[1:]
			if boot == "after a second try" {
				lone.start()
				w.recover(lone)
			}
			if kill(lone); boot == "before" {
				lone.start()
			}
			start(others...)
			w.run(30 * time.Second)
			version, err := w.putRules(others[0], "kept")
			if err != nil {
				t.Fatal(err)
			}
			if lone.start(); boot == "with the old binary" {
				lone.Wake()
			}
			w.run(time.Minute)
			if err := w.await(lone.Recover); err == nil {
				t.Error("the node is recovered beside a leader")
			}
			w.run(10 * time.Second)
			for _, m := range others {
				if m.Why() != "" || uint64(len(m.View().Rules)) != version {
					t.Errorf("%s has %d of %d versions of the rules, and says %q", m.name, len(m.View().Rules), version, m.Why())
				}
			}
			if boot != "with the old binary" && !strings.Contains(lone.Why(), "did not finish") {
				t.Errorf("the lone node says %q", lone.Why())
			}
		})
	}
}

func TestARecoveryThatNeverServedTakesNoRulesAwayAfterACut(t *testing.T) {
	w, lone := recoverAlone(t, 5)
	w.forked, w.lenient = true, true
	others := w.nodes[1:]
	w.isolate(lone, true, true)
	start(others...)
	w.run(30 * time.Second)
	if _, err := w.putRules(others[0], "kept"); err != nil {
		t.Fatal(err)
	}
	w.isolate(lone, false, false)
	var broken error
	for _, m := range others {
		m.afterInput = func() {
			if err := m.Fatal(); err != nil {
				broken = err
				kill(m)
			}
		}
	}
	w.run(time.Minute)
	known.Bug(t, broken, "the cluster has gone on without rules that this node has used")
}

func TestASecondWordGoesOnFromAnUnfinishedRecovery(t *testing.T) {
	for asked := range 2 {
		w, lone := recoverAlone(t, 5)
		lone.start()
		start(w.nodes[1], w.add())
		w.run(20 * time.Second)
		w.recover(w.nodes[asked])
		w.recover(w.nodes[asked]) // for the shards that it then finds lost
		w.until("three nodes that serve", time.Minute, w.serving)
		if gaps := lone.View().Gaps; len(gaps) != 2 {
			t.Errorf("the second recovery does not follow the first: %+v", gaps)
		}
	}
}
