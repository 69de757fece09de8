package check

import (
	"cmp"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// An event that resumes follows all of its process's earlier generations, and names none of them. A sender sees to it that
// those come first, but a file may have them on any line. So from such an event on, a key's events wait for the end.

// hold reports whether an event has to wait, and then keeps it.
func (f *folder) hold(n name, e *event.Event) bool {
	if !e.Resumes && len(f.held) == 0 {
		return false
	}
	packed := f.held[n]
	if packed == nil && e.Resumes {
		packed, n.key = new([]byte), strings.Clone(n.key)
		f.held[n] = packed
	}
	if packed != nil {
		*packed = appendEvent(*packed, n, e)
	}
	return packed != nil
}

// release folds the events that have waited. Their verdicts come with those of the timeouts.
func (f *folder) release(set *rules.Set, b *batch) error {
	var events []event.Event
	for n, packed := range f.held {
		events = events[:0]
		for r := codec.NewReader(*packed); r.Len() > 0; {
			b.after = nil // the last events keep theirs
			count := len(b.unpack(&r, set))
			events = append(events, b.events[:count]...)
		}
		sortGenerations(events)
		for i := range events {
			verdicts, err := f.fold(n, &events[i])
			if err = cmp.Or(err, f.cancelled()); err != nil {
				return err
			}
			f.timeouts = appendCopies(f.timeouts, verdicts)
		}
		delete(f.held, n)
	}
	return nil
}

// process is one key's events from all generations of a source. Its name is empty for a source that has none.
type process struct{ entity, key, name string }

func processOf(e *event.Event) process {
	return process{e.Entity, e.Key, e.Source[:strings.LastIndexByte(e.Source, '#')+1]}
}

// sortGenerations orders a key's events of each process that resumes by their generations, in the places that those had.
func sortGenerations(events []event.Event) {
	places := map[process][]int{}
	for i, e := range events {
		if p := processOf(&e); p.name != "" {
			places[p] = append(places[p], i)
		}
	}
	for _, indexes := range places {
		if !slices.ContainsFunc(indexes, func(i int) bool { return events[i].Resumes }) {
			continue
		}
		own := make([]event.Event, len(indexes))
		for k, i := range indexes {
			own[k] = events[i]
		}
		slices.SortStableFunc(own, func(a, b event.Event) int { return event.CompareGenerations(a.Source, b.Source) })
		for k, i := range indexes {
			events[i] = own[k]
		}
	}
}
