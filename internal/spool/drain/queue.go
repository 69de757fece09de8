package drain

// queue is a list of items, first in, first out.
type queue struct {
	head, tail *item
	count      int
}

func (q *queue) empty() bool { return q.head == nil }

func (q *queue) push(it *item) { q.append(queue{it, it, 1}) }

func (q *queue) append(other queue) {
	switch {
	case other.empty():
	case q.empty():
		*q = other
	default:
		q.tail.next, q.tail, q.count = other.head, other.tail, q.count+other.count
	}
}

// pop returns nil if the queue is empty.
func (q *queue) pop() *item {
	it := q.head
	if it == nil {
		return nil
	}
	q.head, it.next, q.count = it.next, nil, q.count-1
	if q.head == nil {
		q.tail = nil
	}
	return it
}

// decides reports whether any of its items can.
func (q *queue) decides() bool {
	it := q.head
	for it != nil && !it.decides {
		it = it.next
	}
	return it != nil
}

// take empties the queue and returns what it held.
func (q *queue) take() queue {
	all := *q
	*q = queue{}
	return all
}
