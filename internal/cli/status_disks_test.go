package cli

import (
	"testing"

	"rove.example/rove/internal/model/schema"
)

func TestADisksOutlookComparesItsRoomWithWhereItLevelsOff(t *testing.T) {
	for room, want := range map[uint64]string{3000: "fits", 1000: "may fill in 10 days", 50: "fills in 12.0 hours"} {
		if got := outlook(&schema.Disk{Used: 10, Room: room, Growth: &schema.Growth{PerDay: 100, Least: 100, Most: 3010}}); got != want {
			t.Errorf("with room for %d: got %q, want %q", room, got, want)
		}
	}
	for size, want := range map[byteSize]string{0: "0.0 MiB", 3 << 29: "1.5 GiB", -5 << 40: "-5.0 TiB"} {
		if got := size.String(); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
