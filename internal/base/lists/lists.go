// Package lists has what package slices lacks.
package lists

import "slices"

// Heap is a binary heap with its first element on top. (container/heap would allocate for each push.)
type Heap[T interface{ Before(T) bool }] []T

// Push adds an element.
func (p *Heap[T]) Push(t T) {
	h := append(*p, t)
	for i := len(h) - 1; i > 0 && h[i].Before(h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*p = h
}

// Pop removes the first.
func (p *Heap[T]) Pop() {
	h, n := *p, len(*p)-1
	h[0], *p = h[n], h[:n]
	for i, child := 0, 1; child < n; i, child = child, 2*child+1 {
		if child+1 < n && h[child+1].Before(h[child]) {
			child++
		}
		if !h[child].Before(h[i]) {
			return
		}
		h[i], h[child] = h[child], h[i]
	}
}

// Extend grows lists to have an index i. The new lists are empty, and reuse old memory.
func Extend[L ~[]T, T any](lists []L, i int) []L {
	for n := len(lists); n <= i; n++ {
		lists = slices.Grow(lists, 1)[:n+1]
		lists[n] = lists[n][:0]
	}
	return lists
}
