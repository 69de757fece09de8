package cluster

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func randomText(seed byte, size int) []byte {
	raw := make([]byte, size/2)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(raw)
	return fmt.Appendf(nil, "# %x\n", raw)
}

func TestFreeingLeavesEveryUsedVersionWhole(t *testing.T) {
	r, v := rand.New(rand.NewPCG(1, 2)), &View{}
	used, common := map[uint64][]byte{}, randomText(0, packAbove/4)
	for version := uint64(1); version <= 150; version++ {
		text := slices.Concat(common, randomText(byte(version), 100))
		v.AddRules(text)
		used[version] = text
		if version%7 != 0 {
			continue
		}
		for old := range version {
			if r.IntN(2) == 0 {
				delete(used, old)
			}
		}
		published, before := v.Rules, slices.Clone(v.Rules)
		v.FreeRules(append(v.UnusedRules(func(n uint64) bool { return used[n] != nil }), 0, version, version+1))
		if !slices.Equal(published, before) {
			t.Fatal("freeing changed an earlier view")
		}
		for n, want := range used {
			if got, err := v.RulesText(n); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("after version %d, version %d has changed (%v)", version, n, err)
			}
		}
	}
	if left := v.UnusedRules(func(uint64) bool { return false }); len(left) > 40 {
		t.Errorf("versions %v are left", left)
	}
}

func TestASmallChangeFitsAHistoryThatIsInUse(t *testing.T) {
	v := inUse(MaxStoredRules / 2)
	if text := []byte("mended"); !v.ShortOfRoom(text) || v.RoomForRules(text) != nil {
		t.Errorf("short of room: %v; %v", v.ShortOfRoom(text), v.RoomForRules(text))
	}
}
