package placement

import "testing"

func TestSealCoversNoLaterCommit(t *testing.T) {
	const sealed = "started, started, down 12, sealed 3"
	for script, want := range map[string]int{
		sealed:                                    1,
		sealed + ", restart 3":                    1,
		sealed + ", restart 3, sealed 3":          2,
		sealed + ", up 12, sealed 3, down 12":     0,
		sealed + ", up 12, started, down 12":      0,
		sealed + ", started, sealed 3, restart 3": 0,
	} {
		if got := play(t, 5, script).Seal.Epochs; got != want {
			t.Errorf("%s: %d epochs are sealed 3, want %d", script, got, want)
		}
	}
}
