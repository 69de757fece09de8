package node

import (
	"testing"
	"time"
)

func TestOnlyFrequentCollectionsGetRoomBeyondTheBudget(t *testing.T) {
	const live, garbage = 50 << 20, 10 << 20
	for gap, want := range map[time.Duration]int{time.Second: 9, 300 * time.Millisecond: 9, 100 * time.Millisecond: 22, time.Millisecond: 38, 0: 38} {
		if got := leastRoom(live, garbage, gap) >> 20; got != want {
			t.Errorf("collections that are %v apart get %d MiB, not %d", gap, got, want)
		}
	}
}
