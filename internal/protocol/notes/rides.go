package notes

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

type ride struct {
	to cluster.NodeID
	by time.Duration
}

func (n *Notes) ride(to cluster.NodeID, message []byte) {
	if Ride == 0 {
		n.env.Out.Send(to, message)
		return
	}
	n.env.Out.SendLater(to, message)
	if !slices.ContainsFunc(n.rides, func(r ride) bool { return r.to == to }) {
		n.rides = append(n.rides, ride{to, n.env.Now + Ride})
	}
}

func (n *Notes) endRides() {
	n.rides = slices.DeleteFunc(n.rides, func(r ride) bool {
		if n.env.Now >= r.by {
			n.env.Out.SendRiders(r.to)
		}
		return !n.env.Out.HasRiders(r.to)
	})
}
