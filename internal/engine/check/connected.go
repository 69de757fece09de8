package check

import (
	"fmt"
	"strings"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
)

// Admit refuses the event of a connector that the rules know nothing of. Other events may follow it without naming it.
func Admit(entity *rules.Entity, e *event.Event) error {
	if topic, ok := rulebook.ConnectedBy(e.Source); ok && (topic != "" && !isDated(e.Source[len(topic)+1:]) || e.HasReferences()) && !entity.KnowsConnector(topic) {
		return fmt.Errorf("the event of %.100q comes from rove connect, so no verdict can be trusted without its mapping: "+
			"give that with --connect FILE, or pass --own-sources if a program of yours has that source", e.Source)
	}
	return nil
}

// isDated reports whether the digits that could be a topic's id are a recent date, as one random id in 100,000 is.
func isDated(rest string) bool {
	digits, _, _ := strings.Cut(rest, "/")
	day, err := time.Parse("20060102", digits)
	return err == nil && day.Year() >= 1990 && day.Year() < 2100
}
