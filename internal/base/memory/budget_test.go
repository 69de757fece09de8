package memory

import "testing"

func TestTheSharesGrowWithTheBudgetAndLeaveRoomForTheProgram(t *testing.T) {
	const program = 56 << 20
	last := 0
	for b := Least; b < 1<<40; b += b / 7 {
		sum := b.Rows() + b.Tables() + b.Garbage() + b.Monitors() + b.Events()
		if sum <= last || sum+program > int(b) {
			t.Fatalf("a budget of %d has shares of %d, and the one before had %d", b, sum, last)
		}
		last = sum
	}
	if Budget(0).Rows() != Default.Rows() {
		t.Error("zero is not the default")
	}
}
