package outbox

import (
	"strconv"
	"testing"
)

func TestAnEntitysProbeIsSentHoweverManyKeysAreStalled(t *testing.T) {
	r := &relay{link: &link{}, stalled: newStalls(bySource), ruleless: newStalls(byEntity)}
	for i := range window {
		r.stalled.all[strconv.Itoa(i)] = stall{}
	}
	var probe row
	probe.Probe, probe.Forgotten.Seq = true, shortestRun+1
	r.ruleless.add(probe)
	if len(r.inRuns([]row{probe})) != 1 {
		t.Error("the probe is left out, so its entity would wait for its answer for ever")
	}
}
