package votermodel

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/search"
)

func TestOneWitnessMayFallSilentAndTwoLoseACommit(t *testing.T) {
	const goesBack = ",=backup,=restart 2,=write,nothing,=restart-old 2,=write,nothing"
	for _, c := range []struct{ rounds, breaks string }{
		{"=witness 1 n=2" + goesBack, ""},
		{"=witness 3 n=2" + goesBack, ""},
		{"=witness 1 n=2,=restart 2,=expect 1 2,nothing", ""},
		{"=witness 1 n=2,=restart 2,=expect 2 3,nothing", progressInvariant},
		{"=witness 1 3 n=2" + goesBack, agreementInvariant},
	} {
		t.Run(c.rounds, func(t *testing.T) {
			t.Parallel()
			rounds := strings.Split("=found,=run,"+c.rounds, ",")
			states, found := search.Search{New: New, Hasher: hasher, Nodes: 3, Rounds: rounds, Workers: runtime.GOMAXPROCS(0)}.Run()
			if (found == nil) != (c.breaks == "") || !strings.Contains(fmt.Sprint(found), c.breaks) {
				t.Errorf("the search should break %q", c.breaks)
			}
			t.Log(states, "states:", found)
		})
	}
}
