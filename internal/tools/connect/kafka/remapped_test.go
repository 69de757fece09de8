package kafka

import "testing"

// The new mapping may give an entity records that the old one gave to another.
func TestNoEntityIsAheadUnderAnotherMapping(t *testing.T) {
	for mapping, want := range map[uint64]int64{1: 60, 2: 0} {
		stored := cursor{Mapping: 1, Ahead: map[string]int64{"order": 60}}
		h := &history{t: t}
		p := newPartition(&h.log, func(int64, string, int64) {})
		h.check(p.resume(t.Context(), origin{own: &stored}, stored.shape, mapping))
		if got := p.Ahead["order"]; got != want {
			t.Errorf("under mapping %d, orders are skipped up to %d, and not %d", mapping, got, want)
		}
	}
}
