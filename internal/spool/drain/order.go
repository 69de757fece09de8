package drain

// keyOrder holds an event that resumes a key until the key's earlier events and notices have their final answers.
// A monitor that got it first would take it for the successor of fewer events than it has.
type keyOrder struct {
	open map[uint64]int   // by key, the items that are let through and not finished
	held map[uint64]queue // by key, from an event that resumes it on
}

// admit passes an event or a notice on to a queue, now or later.
func (o *keyOrder) admit(it *item, to *queue) {
	if o.open == nil {
		o.open, o.held = map[uint64]int{}, map[uint64]queue{}
	}
	if q, holds := o.held[it.key]; holds || it.resumes && o.open[it.key] > 0 {
		q.push(it)
		o.held[it.key] = q
		return
	}
	o.open[it.key]++
	to.push(it)
}

// release follows the end of an item that was let through.
func (o *keyOrder) release(key uint64, to *queue) {
	if n := o.open[key]; n > 1 {
		o.open[key] = n - 1
		return
	}
	delete(o.open, key)
	q, holds := o.held[key]
	if !holds {
		return
	}
	for first := true; !q.empty() && (first || !q.head.resumes); first = false {
		o.open[key]++
		to.push(q.pop())
	}
	if o.held[key] = q; q.empty() {
		delete(o.held, key)
	}
}
