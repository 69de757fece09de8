package logmodel

import (
	"flag"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"rove.example/rove/internal/verify/search"
)

var (
	nodes  = flag.Int("nodes", 5, "the size of the cluster for -rounds")
	rounds = flag.String("rounds", "", "search this shape instead of the small ones, as in write,campaign,reboot")
)

type shape struct {
	nodes  int
	rounds string
}

func TestSearch(t *testing.T) {
	shapes := []shape{
		{5, "write,campaign"},
		{5, "campaign,write"},
		{5, "=down 1,nothing,write"},
		{5, "=stall 2,write,=restart 2,nothing"},
		{5, "=write 1,=talk 1 3 4,reboot"},
		{5, "=write 1,=talk 1 3 4,power-cut"},
		{4, "write,down"},
		{3, "write,campaign,write"},
		{3, "=down 3,=run 1 2,write,reboot"},
		{2, "write,campaign,power-cut"},
	}
	if *rounds != "" {
		shapes = []shape{{*nodes, *rounds}}
	}
	for _, s := range shapes {
		t.Run(fmt.Sprint(s.nodes, ":", s.rounds), func(t *testing.T) {
			states, found := search.Search{New: New, Hasher: hasher, Nodes: s.nodes, Rounds: strings.Split(s.rounds, ","), Workers: runtime.GOMAXPROCS(0)}.Run()
			if found != nil {
				found.Shrink(New)
				t.Fatal(found)
			}
			if states < 100 {
				t.Errorf("only %d states were reached", states)
			}
			t.Log(states, "states")
		})
	}
}
