package logmodel

import (
	"flag"
	"os/exec"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/search"
)

var mutate = flag.Bool("mutate", false, "build the protocol with each of its rules broken in turn")

// mutant breaks one rule, by replacing text in a file under internal. Its script is in package replication's testdata.
type mutant struct{ script, file, right, wrong string }

const (
	logCode     = "protocol/replication/"
	plannerCode = "protocol/control/placement/"
)

var mutants = []mutant{
	{"needs_three_disks", logCode + "leader.go", "synced >= l.quorum &&", "synced >= 2 &&"},
	{"needs_sync", logCode + "post.go", " && n.unsynced[done].at <= n.synced;", ";"},
	{"needs_two_copies", logCode + "leader.go", "l.quorum && copies >= minCopies", "l.quorum && copies >= 1"},
	{"needs_whole_states", logCode + "leader.go", "if m.needsWhole() {", "if false {"},
	{"needs_own_ballot", logCode + "leader.go", "m.acked >= l.first && l.agreeOn", "l.agreeOn"},
	{"needs_ack_of_ballot", logCode + "leader.go", "l == nil || ballot != g.promised || a.index", "l == nil || a.index"},
	{"needs_ack_of_ballot", logCode + "former.go", "commit := f.committed(f.commit)", "commit := max(f.commit, index)"},
	{"needs_promise_kept", logCode + "follower.go", "if g.promised.After(ballot) {\n\t\tg.reject(from, 0)\n\t\treturn false", "if g.promised.After(ballot) {\n\t\tg.promise(ballot)"},
	{"needs_log_matching", logCode + "log.go", "index <= l.end() && l.ballotAt(index) == ballot", "index <= l.end()"},
	{"needs_distinct_ballots", logCode + "ballot.go", "*MaxMembers + uint64(position)", "*MaxMembers + 0*uint64(position)"},
	{"needs_enough_promises", logCode + "election.go", "case silent+restarted < epoch.Quorum:", "case silent+restarted <= epoch.Quorum:"},
	{"needs_latest_ballot", logCode + "ballot.go", "p.Last.Compare(other.Last), cmp.Compare(p.End, other.End)", "cmp.Compare(p.End, other.End), p.Last.Compare(other.Last)"},
	{"needs_past_sealed", logCode + "election.go", "max(e.evidence, g.weigh(past))", "min(e.evidence, g.weigh(past))"},
	{"needs_start_on_quorum", logCode + "leader.go", "return g.leader.agreeOn(g.leader.first)", "return true"},
	{"needs_report_of_epoch", plannerCode + "report.go", "v.Shards[r.Shard].Epoch == r.Epoch", "v.Shards[r.Shard].Epoch >= r.Epoch"},
	{"needs_restart_fenced", logCode + "group.go", "g.promise(Ballot{Epoch: placement.Epoch})", ""},
	{"needs_restart_doubted", plannerCode + "repair.go", "a.Restarted || match(a.Node)", "a.Restarted"},
	{"needs_every_keeper", logCode + "leader.go", "everywhere = min(everywhere, commit);", "everywhere = commit;"},
	{"needs_away_keeper", logCode + "leader.go", "if m.role != cluster.Nothing {\n\t\t\teverywhere", "if m.role != cluster.Nothing && !m.away {\n\t\t\teverywhere"},
	{"needs_old_copy", logCode + "keep.go", "g.PredatesReset() || !g.othersAreWhole()", "g.PredatesReset()"},
	{"needs_ballot_of_part", logCode + "round.go", "if ballot == r.ballot {", "if r.ballot.Epoch > 0 {"},
	{"needs_round_synced", logCode + "post.go", "n.unsynced[i].at = n.written", "n.unsynced[i].at = max(n.written, 1) - 1"},
	{"needs_record_order", logCode + "store.go", "g.node.closeRecord()\n\tg.node.written", "g.node.written"},
	{"needs_every_part", logCode + "store.go", "if g := group(s.Shard); g != nil {", "if g := group(s.Shard); s.Shard == 0 {"},
	{"needs_answer_to_wait", logCode + "post.go", "n.unsynced[last].to != to || n.unsynced[last].at != unlogged", "n.unsynced[last].to != to"},
	{"trim_is_saved", logCode + "group.go", "l.base != base", "l.base < base"},
	{"drop_is_saved", logCode + "group.go", "if g.unsaved { //", "if g.unsaved && n.written > n.synced { //"},
	{"watermark_survives_loss", logCode + "leader.go", "m.acked <= g.leader.raisedAt", "!m.greeted"},
	{"probe_after_long_stall", logCode + "peers.go", "leastPeak), maxLate)", "leastPeak), Never/4)"},
}

// TestMutants shows that each rule is needed, and that its script holds it: with the rule broken, the script must break an
// invariant. If it does not, or there is none yet, random runs look for a counterexample to make one from.
func TestMutants(t *testing.T) {
	if !*mutate {
		t.Skip("it builds the protocol many times; use -mutate")
	}
	for _, m := range mutants {
		t.Run(m.script, func(t *testing.T) {
			t.Parallel()
			overlay, err := search.Overlay(t.TempDir(), "../../"+m.file, m.right, m.wrong)
			if err != nil {
				t.Fatal(err)
			}
			test := func(args ...string) string {
				out, _ := exec.Command("go", append([]string{"test", "-vet=off", "-overlay", overlay, "../../" + logCode}, args...)...).CombinedOutput()
				return string(out)
			}
			_, broken, found := strings.Cut(test("-run", "TestScripts/^"+m.script+"$"), "broken: ")
			if !found {
				t.Fatalf("the script breaks no invariant. Random runs give:\n%s", test("-run", "TestSeeds|TestRounds$", "-failfast", "-seeds", "5000"))
			}
			t.Log(strings.SplitN(broken, "\n", 2)[0])
		})
	}
}
