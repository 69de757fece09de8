package load

import (
	"bufio"
	"context"
	"io"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/kestrel"
)

// WriteEvents writes the whole histories of so many parcels as JSON lines in arrival
// order, and returns how many. It calls progress now and then with the count so far.
func WriteEvents(ctx context.Context, to io.Writer, w *kestrel.Workload, parcels int, progress func(events int)) (int, error) {
	out, events := bufio.NewWriterSize(to, 1<<20), 0
	for a := range w.Arrivals(parcels) {
		if _, err := out.Write(append(event.AppendJSON(out.AvailableBuffer(), &a.Event), '\n')); err != nil {
			return events, err
		}
		events++
		if events%(64*chunk) == 0 {
			if err := ctx.Err(); err != nil {
				return events, err
			}
			progress(events)
		}
	}
	return events, out.Flush()
}
