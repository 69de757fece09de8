package sim

import "testing"

func TestSeedsOfStateRecovery(t *testing.T) {
	t.Parallel()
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

// In this seed a home prunes its catalog just before the copies are compared, and its members have yet to apply that.
func TestCopiesAreComparedAtOneIndex(t *testing.T) {
	t.Parallel()
	if err := RunSeed(9804268, nil); err != nil {
		t.Error(err)
	}
}
