package shard

import (
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Cluster time goes on while a shard is out of service. So the marking of new keys ends only once the home has said that it may.

const lapseReportEvery = time.Second

// servedThrough is the time by which tombstones, filters and the marking lapse. After an outage it stays behind, so that refused events come first.
func (h *home) servedThrough() time.Duration {
	return min(h.env.Now, h.timers.expiryGrace.through(h.env.Now))
}

// reportLapses tells the control group what this shard no longer needs.
func (h *home) reportLapses() {
	if h.env.Now < h.lapseReportAt && h.lapseReportAt <= h.env.Now+lapseReportEvery { // cluster time can go back
		return
	}
	h.lapseReportAt = h.env.Now + lapseReportEvery
	served := *h.placement
	served.ServedThrough = h.servedThrough()
	if h.marksNewKeys() && !h.env.View.MarksNewKeys(&served, h.env.Now) {
		h.set.report(cluster.Report{Kind: cluster.Served, Shard: h.Shard, Epoch: h.Epoch, At: served.ServedThrough})
	}
}
