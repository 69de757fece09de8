package load

import (
	"context"
	"math"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/verify/kestrel"
)

// timetable lists the parcels that have an event on one machine, each as the difference of its number from the last.
// The machine builds only those, so its work does not grow with the fleet.
type timetable []byte

// makeTimetables returns each machine's, for the parcels that are born before a time.
func makeTimetables(ctx context.Context, w *kestrel.Workload, end time.Duration) []timetable {
	tables, next := make([]timetable, w.Machines), make([]int64, w.Machines)
	builder := w.NewBuilder()
	var p kestrel.Parcel
	for n := int64(0); w.Born(n) < end && ctx.Err() == nil; n++ {
		builder.Build(n, &p)
		for i := range p.Steps {
			if m := w.Fleet[p.Steps[i].Process].Machine; next[m] <= n {
				tables[m], next[m] = codec.Uint(tables[m], n-next[m]), n+1
			}
		}
	}
	return tables
}

// parcels returns a slice with the timetable's parcels, the shared keys, and all that are born too late for it.
func (t timetable) parcels(w *kestrel.Workload, end time.Duration) kestrel.Slice {
	var numbers []int64
	next := int64(0)
	for r := codec.NewReader(t); r.Len() > 0; next++ {
		next += int64(r.Below(math.MaxInt32))
		numbers = append(numbers, next)
	}
	slice := kestrel.Whole
	slice.Keep = func(key string) bool {
		n, _ := w.Number(key)
		_, listed := slices.BinarySearch(numbers, n)
		return listed || n < 0 || w.Born(n) >= end
	}
	return slice
}
