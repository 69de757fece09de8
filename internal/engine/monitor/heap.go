package monitor

// heap is a binary heap with its first element on top. (container/heap would allocate for each push.)
type heap[T interface{ Before(T) bool }] []T

func (p *heap[T]) push(t T) {
	h := append(*p, t)
	for i := len(h) - 1; i > 0 && h[i].Before(h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
	*p = h
}

func (p *heap[T]) pop() {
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
