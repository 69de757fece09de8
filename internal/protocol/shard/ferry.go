package shard

import (
	"time"

	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/forecast"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// A round of the ferry costs its frames however little it carries. That pays once the mean node has so many commits a second for it.
	worthFerrying = 60
	// A larger state costs more in bytes, which the ferry sends three times, than in packets.
	largestFerriedGrant = 1 << 10
	// A commit follows another soon if it is accepted within this time of that one. How long each took to come then cancels out.
	followsSoon = 60 * time.Millisecond
	// Each tick takes this fraction off the count of patient commits, which is therefore about a second's.
	ticksInASecond = float64(time.Second / env.TickEvery)
)

// patience is the commits that could go by ferry. Keys are spread evenly, so a leader's own tell it how many the cluster has.
type patience struct {
	commits   float64
	ferryRuns bool
}

func (s *Set) tickPatience() {
	p := &s.patience
	p.commits -= p.commits / ticksInASecond
	inAll := p.commits * float64(len(s.env.View.Shards)) / float64(max(len(s.homes), 1))
	p.ferryRuns = s.env.HasFerry() && inAll >= worthFerrying*float64(s.env.Present())
}

// adviseWay counts an accepted commit, and says how its host should send others like it.
func (h *home) adviseWay(c *peerproto.Commit, lastTouched time.Duration) peerproto.Advice {
	if !h.env.HasFerry() {
		return peerproto.NoFerry
	}
	h.env.Leisure.Observe(c.Key, forecast.Type(c.LastType), h.env.Now-lastTouched < followsSoon)
	p, leisurely := &h.set.patience, h.env.Leisure.Leisurely(forecast.Type(c.LastType))
	if leisurely && c.Deferrable {
		p.commits++
	}
	switch {
	case p.ferryRuns && leisurely, h.env.AlwaysFerry:
		return peerproto.TakeFerry
	case p.ferryRuns:
		return peerproto.StayDirect
	}
	return peerproto.NoFerry
}
