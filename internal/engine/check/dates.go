package check

import (
	"fmt"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
)

// checkDates refuses an event with only a date, if a rule that is finer than days would take that for its midnight.
func checkDates(entity *rules.Entity, e *event.Event) error {
	if len(e.Time) == 0 {
		return nil
	}
	if typ := entity.Type(e.Type); typ != nil {
		if rule := typ.NeedsHour(e); rule != nil {
			return fmt.Errorf("this event has a date but no time of day, so the time in the rule %q can't be measured: "+
				"give the log its hours, or the rule's window and durations whole days", rule.Name)
		}
	}
	return nil
}
