package votermodel

import (
	"flag"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/search"
)

var (
	nodes  = flag.Int("nodes", 5, "the number of machines for -rounds")
	rounds = flag.String("rounds", "", "search this shape instead of the small ones, as in =found,=run,=backup,leave,reboot")
	mutate = flag.Bool("mutate", false, "build the protocol with each of its rules broken in turn")
)

type shape struct {
	name   string
	nodes  int
	rounds string
}

var shapes = []shape{
	{"old_disk", 3, "=found,=run,=backup,=write,=run 1 2,reboot"},
	{"later_voters", 4, "=found,=backup,nothing,=write,=run 1 2,=restart-old 2,=restart 3 4,=run 2 3 4"},
	{"growth", 5, "=found 1 2 3,=run,=backup,=join 4 5,nothing"},
	{"growth_reboot", 4, "=found 1 2 3,=run,=backup,=join 4,=wait n=5,=run 1 2 4 n=12,reboot"},
	{"departure", 4, "=found 1 2 3,=join 4,=run,leave"},
	{"shrinking", 3, "=found,=run,=backup,=kill 3,=wait n=5,=run 1 2,=restart 1 2,=expect 1 2,reboot"},
	{"guests_had_votes", 5, "=guest 4 5,=found,nothing"},
	{"guests_join", 5, "=guest 4 5,=found 1 2 3,=join,=run,=kill 3,=wait n=5,=run,=kill 4 5,=restart 1 2,=expect 1 2,join"},
	{"fifth_is_a_guest", 6, "=guest 5 6,=found 1 2 3,=join,=run n=30,nothing"},
	{"guest_goes_first", 5, "=guest 1,=found,=run,=kill 4 5,=wait n=5,nothing"},
	{"one_of_three", 3, "=found,=run,=wait n=8,=run 1 2,=expect 1 3,=wait n=8,=run 1 3,=expect 2 3,nothing"},
	{"replacement", 6, "=found 1 2 3 4 5,=join 6,=run,=wait n=5,nothing,=expect 3 4 5 6"},
	{"replacement_restarts", 6, "=found 1 2 3 4 5,=join 6,=run,=backup,=wait n=5,=run 1 2 3 6 n=6,=write,=run 1 2 3,=restart-old 2,nothing"},
	{"replacement_of_three", 4, "=found 1 2 3,=join 4,=run,=wait n=5,nothing,=expect 2 3 4"},
	{"replacement_of_three_restarts", 4, "=found 1 2 3,=join 4,=run,=backup,=leave 3,nothing,=write,=run 1 2 3,=restart-old 2,=run 2 3 4"},
	// Voters that have not heard of a change's commit elect one of them, and another of them then forgets its vote.
	{"former_voters_of_a_replacement", 6, "=found 1 2 3 4 5,=join 6,=run,=backup,=wait n=5,nothing,=run 3 4 5,=restart-old 4,=write,=run 1 2 4 6"},
	{"former_five", 5, "=found,=run,=backup,=leave 5,nothing,=run 3 4 5,=restart-empty 4,=write,=run 1 2 4"},
	{"former_three", 5, "=found 1 2 3,=run,=backup,=join 4 5,nothing,=run 2 3,=restart-old 3,=write,=run 1 3 4 5"},
	{"two_of_five", 5, "=found,=run,=wait n=600,=run 1 2 3 4,=expect 1 4 5,nothing"},
}

func TestSearch(t *testing.T) {
	list := shapes
	if *rounds != "" {
		list = []shape{{"given", *nodes, *rounds}}
	}
	for _, s := range list {
		t.Run(s.name, func(t *testing.T) {
			states, found := search.Search{New: New, Hasher: hasher, Nodes: s.nodes, Rounds: strings.Split(s.rounds, ","), Workers: runtime.GOMAXPROCS(0)}.Run()
			if found != nil {
				t.Fatal("broken: ", found)
			}
			if states < 20 {
				t.Errorf("only %d states were reached", states)
			}
			t.Log(states, "states")
		})
	}
}

// mutant breaks one rule, by replacing text in a file under package control. The search of its shape must then fail.
type mutant struct{ name, shape, file, right, wrong string }

var mutants = []mutant{
	{"guests_vote_freely", "guests_join", "state/voters.go", "\tif n.Lasts() {\n\t\treturn !s", "\tif true {\n\t\treturn !s"},
	{"guest_stays_last", "guest_goes_first", "roster/roster.go", "remove != 0 && restartsAlone(next, voters) &&", "false &&"},
	{"no_guest_votes", "fifth_is_a_guest", "state/voters.go", "exists: len(zones) >= MaxVoters-1", "exists: false"},
	{"three_shrink_at_once", "one_of_three", "roster/roster.go", "awaited || gone < Patience", "awaited || gone < Grace"},
	{"five_shrink", "two_of_five", "roster/roster.go", "awaited || gone < ForgetAfter", "awaited || gone < Patience"},
	{"three_never_shrink", "shrinking", "roster/roster.go", "case h.Ended || n.Restarting:", "case n.Restarting:"},
	{"own_disk_trusted", "old_disk", "consensus/compare.go", "max(empty, min(restarted, 1))", "empty"},
	{"newest_log_ignored", "old_disk", "consensus/compare.go", "if l.Last().After(best.Last()) ||", "if false &&"},
	{"later_voters_ignored", "later_voters", "roster/disks.go", "for _, s := range states {", "for _, s := range states[:1] {"},
	{"former_majority_ignored", "former_five", "consensus/compare.go", "2*(silent+restarted) >= voters", "silent+restarted >= majority"},
	{"new_voters_suffice", "former_voters_of_a_replacement", "roster/disks.go", "min(best, consensus.Likely)", "best"},
	{"two_at_a_time", "replacement", "roster/roster.go", "voters[slices.Index(voters, going)].Goes = true", "voters = without(voters, going.ID)"},
	{"removed_before_its_successor", "replacement", "roster/roster.go", "l.Committed.Format >= cluster.SixthFormat", "false"},
	{"old_voters_have_no_say", "replacement", "state/state.go", "is = is && counted > len(voters)/2", "return counted > len(voters)/2"},
}

func TestMutants(t *testing.T) {
	if !*mutate {
		t.Skip("it builds the protocol many times; use -mutate")
	}
	for _, m := range mutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlay, err := search.Overlay(t.TempDir(), "../../protocol/control/"+m.file, m.right, m.wrong)
			if err != nil {
				t.Fatal(err)
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay, "-run", "TestSearch/^"+m.shape+"$").CombinedOutput()
			_, broken, found := strings.Cut(string(out), "broken: ")
			if !found {
				t.Fatalf("the search breaks no invariant:\n%s", out)
			}
			t.Log(strings.SplitN(broken, "\n", 2)[0])
		})
	}
}
