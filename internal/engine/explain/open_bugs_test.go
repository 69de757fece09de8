package explain

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/known"
)

// The monitor took an empty answer. Another node has logged a different one, for a repeat.
func TestAnAnswerThatDidNotCountLeavesAViolationItsCause(t *testing.T) {
	in := input(t, "when: released; require: paid", "paid b:1; released d:1")
	in.Monitor.Host = "n1"
	in.Arrivals[1].After = []event.ID{event.Reference{Writer: "b", Mark: event.Unread}.ID()}
	wantParts(t, summary(Explain(in)), "[unlinked]")
	other := in.Arrivals[1]
	other.Type, other.After = event.AnswerType, []event.ID{in.Arrivals[0].ID}
	in.Arrivals = append(in.Arrivals, other)
	var broken error
	if got := summary(Explain(in)); !strings.Contains(got, "[unlinked]") {
		broken = fmt.Errorf("the cause is gone: %s", got)
	}
	known.Bug(t, broken, "the cause is gone")
}
