package kafka

import (
	"testing"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/connect/mapping"
)

func TestANamedRecordOrdersOnlyTheKeysThatItMentions(t *testing.T) {
	a := answerer{translator: translator{Source: &Source{mapping: &mapping.Mapping{}}}}
	token := causal.Token{}.With("order", "mentioned", event.ID{Source: "orders.0123abcd/0#1", Seq: 1}, 0)
	a.forgetUnmapped(&token)
	if own, other := token.Clock("order", "mentioned").Latest, token.Clock("order", "other").Latest; len(own) == 0 || len(other) > 0 {
		t.Errorf("its key follows %v, and another of its partition %v", own, other)
	}
}
