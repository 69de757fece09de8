package control

import (
	"math"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
)

// Both releases stored any duration, and the sum of a very long one with a cluster time overflows.
func TestTimeoutsThatAReleaseStoredAreBounded(t *testing.T) {
	const huge = time.Duration(math.MaxInt64)
	old := cluster.View{Nodes: []cluster.Node{{ID: 1}}}
	old.Timeouts = cluster.Timeouts{Pending: huge, Retain: huge, RetainIdle: huge}
	old.Retentions = []cluster.Retention{{Entity: "e", Retain: huge, RetainIdle: huge}}
	next := old
	updateSettings(&old, &next)
	want := cluster.Timeouts{Pending: cluster.MaxTimeout, Retain: cluster.MaxTimeout, RetainIdle: cluster.MaxTimeout}
	if next.TimeoutsOf("e") != want || next.TimeoutsOf("other") != want || old.Retentions[0].Retain != huge {
		t.Errorf("%+v has become %+v", old.Settings, next.Settings)
	}
}
