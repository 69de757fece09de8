package delivery

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"rove.example/rove/internal/model/event"
)

// barrenRecords is after how many records a mapping that has given no event is likely to be wrong.
const barrenRecords = 500

// Filler puts the events of a log's records in batches, and warns of a mapping that seems wrong.
type Filler struct {
	Log *slog.Logger
	// InOrder says that each event must wait for its key's earlier ones.
	InOrder bool
	// LastFields names the fields of the last record, since those often differ from what a mapping expects.
	LastFields func() []string

	mapped    int
	fruitful  bool
	undatedAt time.Time
}

// Add dates an event by the time that its item names, or else by when its record was written. record gives that one's name and timestamp.
func (f *Filler) Add(batch *Batch, e *event.Event, written Date, own time.Time, record func() (string, time.Time)) {
	if f.fruitful = true; !own.IsZero() {
		written = Stated(own, time.Now())
		written.Mapped = true
	}
	if written.At.Equal(event.UnknownTime) && time.Since(f.undatedAt) > WarnInterval {
		name, timestamp := record()
		f.undatedAt = time.Now()
		f.Log.Warn("a record's timestamp can't be true, so a deadline that it starts ends as overdue: give its item the right time",
			"record", name, "timestamp", cmp.Or(own, timestamp).UTC())
	}
	batch.Date(written)
	batch.Add(e, f.InOrder)
}

// Mapped is due after each record.
func (f *Filler) Mapped() {
	if f.mapped++; f.mapped == barrenRecords {
		f.warnIfBarren()
	}
}

// Finish is due at the end of a preview.
func (f *Filler) Finish() {
	if f.mapped > 0 && f.mapped < barrenRecords {
		f.warnIfBarren()
	}
}

func (f *Filler) warnIfBarren() {
	if !f.fruitful {
		f.Log.Warn("no record has given an event so far: check each item's match", "records", f.mapped, "fields", fmt.Sprintf("%.300s", fmt.Sprint(f.LastFields())))
	}
}
