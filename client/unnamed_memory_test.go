package client

import (
	"strconv"
	"testing"
)

func TestAReportOfDropsIsNotKeptBesideItsFilter(t *testing.T) {
	var u unnamedKeys
	for i := range 100_000 {
		u.add("parcel", strconv.Itoa(i))
	}
	filter := u.open("parcel").unreported.Load()
	if frames := u.takeFrames(); len(frames) == 0 || len(filter.Filters(1)) > 0 {
		t.Errorf("beside %d frames, the filter keeps %d parts", len(frames), len(filter.Filters(1)))
	}
}
