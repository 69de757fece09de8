package cluster_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/rulebook"
)

// Whatever two sources of release 4e200e32 announced, their merger shows.
func TestAMergedConnectorSeemsEditedAndALoneOneDoesNot(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(name, topic string) rulebook.Connector {
			kinds := []rulebook.Unnamed{{Entity: "a", Type: "x"}, {Entity: "a", Type: "y"}, {Entity: "b", Type: rulebook.AnyType}}
			kinds = slices.DeleteFunc(kinds, func(rulebook.Unnamed) bool { return random.IntN(2) == 0 })
			return rulebook.Connector{Name: name, Log: topic + ".0123abcd/", Ordered: true, Unnamed: kinds}
		}
		kept, gone, lone := draw("kept", "orders"), draw("gone", "orders"), draw("lone", "returns")
		var v cluster.View
		v.Connectors = []rulebook.Connector{kept, gone, lone}
		start := func(c rulebook.Connector) bool {
			c.Tracked = true
			v.Announce(v.Connector(c.Name).Hearing(c, false, 1))
			return v.SeemsEdited(v.Connector(c.Name))
		}
		if kept.Unnamed = slices.Concat(kept.Unnamed, gone.Unnamed); random.IntN(4) == 0 {
			kept.Unnamed = nil // it is followed
		}
		if v.Rival(kept) != "" || random.IntN(2) == 0 {
			v.Announce(rulebook.Connector{Name: gone.Name})
		}
		for range 2 {
			if merged, plain := start(kept), start(lone); !merged || plain {
				t.Fatalf("seed %d: edited are the merged one: %v, and the lone one: %v", seed, merged, plain)
			}
		}
	}
}
