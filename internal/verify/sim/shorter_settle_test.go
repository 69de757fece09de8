package sim

import (
	"fmt"
	"testing"
	"time"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/verdict"
)

func TestAShorterSettleReachesAKeyWithNoFurtherEvent(t *testing.T) {
	t.Parallel()
	const rule = "{name: r, when: asked, forbid: told}]\nsettle: %s\nends: [end" // it closes the list of rules, and opens another
	s := newStage(t, 3, 1)
	s.putForExistingKeys(fmt.Sprintf(rule, "24h"))
	s.ack(s.backup, ev("k", "asked", "a", 1, event.Lost))
	s.putForExistingKeys(fmt.Sprintf(rule, "1s"))
	if s.Run(30 * time.Second); s.countOf("r", verdict.Satisfied) != 1 {
		t.Error("the doubt has not settled")
	}
}
