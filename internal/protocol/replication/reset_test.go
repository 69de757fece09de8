package replication

import "testing"

func TestEmptyEntriesLendNoBallotToUndecidedOnes(t *testing.T) {
	first, second, third := Ballot{1, 16}, Ballot{2, 16}, Ballot{3, 16}
	var g Group
	for _, step := range []struct {
		ballot Ballot
		entry  string
		want   Undecided
	}{
		{first, "", Undecided{}},
		{first, "a", Undecided{0, 2, first}},
		{second, "", Undecided{0, 2, first}},
		{third, "", Undecided{0, 2, first}},
		{third, "b", Undecided{0, 5, third}},
	} {
		if g.log.push(step.ballot, []byte(step.entry)); *g.Undecided() != step.want {
			t.Errorf("with %d entries it is %+v, want %+v", g.End(), *g.Undecided(), step.want)
		}
	}
}
