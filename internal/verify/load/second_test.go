package load

import (
	"testing"
	"time"
)

func TestASecondOfManyPartsHasThePercentilesOfAllTheirTimes(t *testing.T) {
	var merged Second
	var all []time.Duration
	for part := range 200 {
		var took []time.Duration
		for i := range 50 {
			took = append(took, time.Duration(1+i+part)*137*time.Microsecond)
		}
		if part == 7 {
			took[0] = 3 * time.Second
		}
		all = append(all, took...)
		merged.merge(newSecond(3, 2, took, true))
	}
	whole := newSecond(600, 400, all, false)
	if merged.Emitted != whole.Emitted || merged.Acked != whole.Acked || merged.Verdicts != whole.Verdicts || merged.Max != 3000 {
		t.Errorf("the parts add up to %+v", merged)
	}
	for _, pair := range [][2]float64{{merged.P50, whole.P50}, {merged.P99, whole.P99}} {
		if pair[0] < pair[1] || pair[0] > pair[1]*1.1 {
			t.Errorf("a percentile of %v ms became %v", pair[1], pair[0])
		}
	}
}
