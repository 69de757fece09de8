package node

import (
	"testing"
	"time"
)

func TestOnlyFrequentCollectionsGetRoomBeyondTheBudget(t *testing.T) {
	const live, garbage = 50 << 20, 10 << 20
	for gap, want := range map[time.Duration]int{time.Second: 9, 300 * time.Millisecond: 9, 100 * time.Millisecond: 22, time.Millisecond: 38, 0: 38} {
		if got := (heap{live: live, allocated: garbage}).leastRoom(gap) >> 20; got != want {
			t.Errorf("collections that are %v apart get %d MiB, not %d", gap, got, want)
		}
	}
}

func TestABacklogMakesNoAllocatedByteDearerToCollect(t *testing.T) {
	for scanned := 1 << 20; scanned < 4<<30; scanned *= 2 {
		h := heap{live: 50<<20 + scanned, scanned: scanned, allocated: scanned}
		if room := h.leastRoom(time.Millisecond); room < scannedTimes*scanned {
			t.Errorf("%d bytes are scanned for every %d that are allocated", scanned, room)
		}
	}
}
