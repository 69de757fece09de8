package check

import (
	"fmt"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// checkWindows refuses an event with only a date, if a window that is finer than days would take that for its midnight.
func checkWindows(entity *rules.Entity, e *event.Event) error {
	if len(e.Time) == 0 {
		return nil
	}
	typ := entity.Type(e.Type)
	if typ == nil {
		return nil
	}
	for _, role := range typ.Roles {
		if role.Term.By != nil && role.Rule.Window.Last%(24*time.Hour) != 0 && readsDay(role.Rule.Window, e) {
			return fmt.Errorf("this event has a date but no time of day, so the window of %v in the rule %q can't be measured: "+
				"give the log its hours, or the window whole days", role.Rule.Window.Last, role.Rule.Name)
		}
	}
	return nil
}

func readsDay(w *rules.Window, e *event.Event) bool {
	last := e.Instant()
	first := event.Earliest(last)
	return !first.Equal(last) && w.Reads(e.Attrs, event.AppendString(nil, first.Format(time.RFC3339Nano)))
}
