package ingest

import "testing"

// A large body of short lines is charged for its events only once it has been read, and may then pass the limit.
func TestHeavyBodiesNeverTakeTheRoomOfLightOnes(t *testing.T) {
	b := &budget{limit: BudgetBytes, heavyLimit: HeavyBytes}
	var heavy share
	if !b.acquire(t.Context(), claim{share: &heavy, amount: HeavyBytes, heavy: true}, 0) {
		t.Fatal("an empty budget has no room")
	}
	b.charge(&heavy, BudgetBytes)
	light := make([]share, (BudgetBytes-HeavyBytes)/LightBytes+1)
	for range 2 {
		for i := range light {
			if granted := b.acquire(t.Context(), claim{share: &light[i], amount: LightBytes}, 0); granted != (i < len(light)-1) {
				t.Fatalf("light claim %d of %d was granted: %v", i+1, len(light), granted)
			}
		}
		for i := range light {
			b.release(&light[i])
		}
	}
}
