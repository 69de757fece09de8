package progress

import "slices"

// trail is how far a spell has come with one entity.
type trail struct {
	// next is the offset that it should read next, and acked the one before which the cluster has its events.
	next, acked int64
	// marks are the ends of the later batches, oldest first.
	marks []mark
}

type mark struct {
	done <-chan struct{} // nil if the batch has no such event
	end  int64
}

func (m mark) isDone() bool {
	select {
	case <-m.done:
		return true
	default:
		return m.done == nil
	}
}

func (t *trail) advance() {
	// Of several marks in a row that are done only the last counts, so few pile up behind a stalled one.
	kept := t.marks[:0]
	for _, m := range t.marks {
		if len(kept) > 0 && kept[len(kept)-1].isDone() && m.isDone() {
			kept = kept[:len(kept)-1]
		}
		kept = append(kept, m)
	}
	if t.marks = kept; len(kept) > 0 && kept[0].isDone() {
		t.acked = kept[0].end
		t.marks = slices.Delete(kept, 0, 1)
	}
}
