package watermark

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/verify/known"
)

// A verdict that was stored between the two dates passes for that of an earlier loss.
func TestInFormat6ARestartKeepsTheDateOfALoss(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.view.Format = cluster.SixthFormat
	f.run(time.Second, func() {})
	last, stream, lostAt := f.nodes[0], new(idleStream), f.now
	last.SenderOpened("shop.1", stream, lostAt)
	last.SenderClosed(stream, false, lostAt)

	var next Node
	stored, stoppedAt := codec.NewReader(last.appendSixthRoster(nil, f.view)), lostAt+10*time.Second
	next.inherit(Moment{Now: stoppedAt, View: f.view}, next.readSixthRoster(&stored, f.view, stoppedAt), stoppedAt, 0)
	var broken error
	if late := next.roster.byDigest[keyDigest("shop.1")].lived - lostAt; late > 0 {
		broken = fmt.Errorf("the loss is dated %v too late", late)
	}
	known.Bug(t, broken, "too late")
}
