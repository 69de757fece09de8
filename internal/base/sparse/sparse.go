// Package sparse lists the few items of a slice that is mostly nil.
package sparse

// List has them side by side, which makes a visit of all cheap. The zero value is ready.
type List[T any] struct {
	items []*T
	valid bool
}

// Changed is due when the slice has gained or lost an item.
func (l *List[T]) Changed() { l.valid = false }

// Of returns the items of the slice that are not nil, in order. Later changes leave the result as it is.
func (l *List[T]) Of(all []*T) []*T {
	if !l.valid {
		l.items, l.valid = nil, true
		for _, item := range all {
			if item != nil {
				l.items = append(l.items, item)
			}
		}
	}
	return l.items
}
