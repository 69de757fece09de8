package check

import (
	"fmt"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/rulebook"
)

// Admit refuses the event of a connector that the rules know nothing of. Other events may follow it without naming it,
// and would be misjudged.
func Admit(entity *rules.Entity, e *event.Event) error {
	if topic, ok := rulebook.ConnectedBy(e.Source); ok && (topic != "" || e.HasReferences()) && !entity.KnowsConnector(topic) {
		return fmt.Errorf("the event of %.100q comes from rove connect, so no verdict can be trusted without its mapping: give that with --connect FILE", e.Source)
	}
	return nil
}
