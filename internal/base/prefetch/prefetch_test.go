package prefetch

import (
	"slices"
	"testing"
)

func TestHintsAreHarmless(t *testing.T) {
	Value[[4096]byte](nil)
	Slice[int](nil)
	Next[int](nil)
	Slice(make([]struct{}, 3))
	numbers := append(make([]int, 0, 4), 1, 2, 3)
	Slice(numbers)
	Next(numbers)
	Next(numbers[:4])
	if !slices.Equal(numbers[:4], []int{1, 2, 3, 0}) {
		t.Errorf("the numbers became %v", numbers[:4])
	}
}
