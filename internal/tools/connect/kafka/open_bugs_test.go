package kafka

import (
	"errors"
	"testing"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/connect/mapping"
	"rove.example/rove/internal/verify/known"
)

func TestANamedRecordLeavesAKeyThatItDoesNotMentionInDoubt(t *testing.T) {
	a := answerer{translator: translator{Source: &Source{mapping: &mapping.Mapping{}}}}
	token := causal.Token{}.With("order", "mentioned", event.ID{Source: "orders.0123abcd/0#1", Seq: 1}, 0)
	var broken error
	if a.forgetUnmapped(&token); len(token.Clock("order", "other").Latest) == 0 {
		broken = errors.New("another key of the partition follows nothing")
	}
	known.Bug(t, broken, "follows nothing")
}
