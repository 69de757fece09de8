package sim

import "testing"

func TestSeedsOfStateRecovery(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a copy is due before the recovered tail is applied": 1219052,
		"a monitor goes on without a lost piece":             1131252,
		"a lost piece is needed while a hop waits":           1023167,
	} {
		t.Run(name, func(t *testing.T) {
			if err := RunSeed(seed, nil); err != nil {
				t.Error(err)
			}
		})
	}
}
