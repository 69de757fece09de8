package shard

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Whichever hosts ask, and whichever leases lapse, a host that has k ahead of it gets one of the next 2k+2 leases.
func TestWaitForALeaseIsBounded(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		hosts, lapsing := 2+r.IntN(40), r.Float64()*1.2
		tr, allowed := &waitQueue{}, map[*contender]int{}
		for now := range time.Duration(2000) {
			if r.IntN(3) > 0 {
				p := tr.join(cluster.NodeID(1+r.IntN(hosts)), now)
				if _, known := allowed[p]; !known && p.waiting {
					allowed[p] = 2*len(allowed) + 2
				}
				if tr.active() {
					continue
				}
			}
			tr.advance(r.Float64() < lapsing)
			delete(allowed, tr.holder)
			for p := range allowed {
				if allowed[p]--; allowed[p] == 0 || !tr.active() {
					t.Fatalf("host %d of %d was passed over too often", p.host, hosts)
				}
			}
		}
	}
}

func TestLapsedLeaseGoesToTheHostLastHeard(t *testing.T) {
	tr := &waitQueue{}
	for host := range cluster.NodeID(6) {
		tr.join(host+1, time.Duration(host))
	}
	var order []cluster.NodeID
	for _, lapsed := range []bool{false, true, true, true, false, false} {
		tr.advance(lapsed)
		order = append(order, tr.holder.host)
	}
	if want := []cluster.NodeID{1, 6, 2, 5, 3, 4}; !slices.Equal(order, want) {
		t.Errorf("the leases went to %v, not %v", order, want)
	}
}
