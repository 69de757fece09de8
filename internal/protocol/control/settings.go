package control

import (
	"slices"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// updateSettings sets a draft's format and timeouts. A timeout changes once every working node was started
// with the same new value, so one node's flags never change it. While a working node's flags are unknown,
// as at founding and after an upgrade, the longest value holds, since that forgets nothing.
func updateSettings(old, next *cluster.View) {
	updateFormat(next)
	unsettled := len(old.Nodes) == 0 || slices.ContainsFunc(old.Nodes, func(n cluster.Node) bool {
		return n.Working() && n.Timeouts == cluster.Timeouts{}
	})
	for i, inForce := range timeoutsOf(&next.Timeouts) {
		var asked []time.Duration
		for _, n := range next.Nodes {
			if n.Working() {
				asked = append(asked, *timeoutsOf(&n.Timeouts)[i])
			}
		}
		switch {
		case unsettled || *inForce == 0:
			*inForce = slices.Max(append(asked, *inForce))
		case len(slices.Compact(slices.Clone(asked))) == 1 && outnumberStopped(next, len(asked), i, *inForce):
			*inForce = asked[0]
		}
		*inForce = min(*inForce, cluster.MaxTimeout)
	}
	next.BoundRetentions()
}

// outnumberStopped reports whether so many working nodes may change a timeout that stopped ones had asked for.
// Otherwise a node with a wrong flag would be unanimous whenever it was the last to stop, or the first to start.
func outnumberStopped(v *cluster.View, working, timeout int, inForce time.Duration) bool {
	stopped := 0
	for _, n := range v.Nodes {
		if !n.Working() && *timeoutsOf(&n.Timeouts)[timeout] == inForce {
			stopped++
		}
	}
	return stopped == 0 || working >= max(2, stopped)
}

func timeoutsOf(t *cluster.Timeouts) [3]*time.Duration {
	return [...]*time.Duration{&t.Pending, &t.Retain, &t.RetainIdle}
}

// OfferContextSecret gives the random secret that the cluster takes, if this node founds it or leads it while it has none.
// It comes before the first tick. Config.Rand is not fit to draw it, since others see what that gives.
func (c *Control) OfferContextSecret(secret string) { c.secret = secret }

// OfferCursorSecret does the same for the secret that signs cursors.
func (c *Control) OfferCursorSecret(secret string) { c.signing = secret }

// noteTimeouts logs the timeouts that have come into force for this process.
func (c *Control) noteTimeouts(t cluster.Timeouts) {
	values := []any{"pending-timeout", t.Pending.String(), "retain", t.Retain.String(), "retain-idle", t.RetainIdle.String()}
	if t == c.cfg.Timeouts {
		c.log.Info("the cluster's timeouts are this node's", values...)
	} else {
		c.log.Warn("this node's flags differ from the cluster's timeouts, which hold until every node has the same flags", values...)
	}
}
