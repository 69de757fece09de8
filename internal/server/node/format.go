package node

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/server/httpapi"
)

const (
	probeEvery = 100 * time.Millisecond
	// maxProbed bounds the addresses that are asked for their release. The seeds come first.
	maxProbed = 32
)

// awaitUpgrade holds a node back whose disk must be migrated, until a peer runs a release that it can work with and none
// is seen to run another. Until then nothing is written that the disk's own release could not read.
func (n *node) awaitUpgrade(ctx context.Context) error {
	if n.store.Format() >= cluster.OldestFormat {
		return nil
	}
	addrs := slices.Clone(n.cfg.Seeds)
	for _, addr := range n.core.Peek().Control().KnownAddrs() {
		if !slices.Contains(addrs, addr) && len(addrs) < maxProbed {
			addrs = append(addrs, addr)
		}
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == n.cfg.Advertise })
	var met, obstacles sync.Map // by address, the latest news; a silent address must not hold the others up
	probing, stop := context.WithCancel(ctx)
	defer stop()
	for _, addr := range addrs {
		go func() {
			for ; probing.Err() == nil; time.Sleep(probeEvery) {
				if answered, err := n.peers.Probe(probing, addr); err != nil {
					obstacles.Store(addr, err)
				} else if obstacles.Delete(addr); answered {
					met.Store(addr, nil)
				}
			}
		}()
	}
	for calm := 0; calm < 2; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(probeEvery):
		}
		why := "no other node answers yet"
		for range met.Range {
			why = ""
		}
		for _, addr := range addrs {
			if err, found := obstacles.Load(addr); found {
				why = fmt.Sprintf("this node can't talk to %s: %v", addr, err)
			}
		}
		if calm++; why != "" {
			calm = 0
			n.complain.Do(func() { n.cfg.Log.Warn("the disk stays as its own release can read it", "cause", why) })
		}
		n.standing.Store(&httpapi.Standing{Why: cmp.Or(why, "this node is starting")})
	}
	return n.store.RaiseFormat(cluster.OldestFormat)
}

// useFormat marks the disk before the core stores anything in a new format. A failure fails the disk.
func (n *node) useFormat(format uint64) { _ = n.store.RaiseFormat(int(format)) }

// FinalizeUpgrade implements httpapi.Backend.
func (n *node) FinalizeUpgrade(ctx context.Context) error {
	return n.command(ctx, func(done func(error)) { n.core.Enter().Control().FinalizeUpgrade(done) })
}
