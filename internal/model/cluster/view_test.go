package cluster

import (
	"testing"

	"rove.example/rove/internal/model/dropfilter"
)

func TestAPartOfAFilterGoesToFewOfANewClustersShards(t *testing.T) {
	for asked := 1; asked <= MaxShards; asked++ {
		n := RoundShards(asked)
		if n < asked || n > min(asked+asked/4, MaxShards) || n/dropfilter.Groups(n) > 7 || RoundShards(n) != n {
			t.Fatalf("%d shards become %d", asked, n)
		}
	}
}
