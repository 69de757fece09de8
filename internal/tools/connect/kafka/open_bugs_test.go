package kafka

import (
	"context"
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/connect/delivery"
	"rove.example/rove/internal/verify/known"
)

func TestAKeyStaysWholeThroughARebalance(t *testing.T) {
	h := newHistory(t, 1)
	h.restart(nil)
	h.spell.noteBreak("any cause", 0)
	h.stored = h.spell.progress().String()
	reader := translator{Source: &Source{doubtFor: keyLife, starts: map[string][]string{"": {"placed"}}}}
	if reader.mayLackPast(&kgo.Record{}, h.spell, 1, &event.Event{Type: "placed"}) {
		t.Fatal("a key's start is unsure")
	}
	var broken error
	if h.restart(nil); reader.mayLackPast(&kgo.Record{Offset: 1}, h.spell, 1, &event.Event{Type: "paid"}) {
		broken = errors.New("its next event is unsure")
	}
	known.Bug(t, broken, "next event is unsure")
}

func TestANamedRecordLeavesAKeyThatItDoesNotMentionInDoubt(t *testing.T) {
	a := answerer{translator: translator{Source: &Source{}}}
	token := causal.Token{}.With("order", "mentioned", event.ID{Source: "orders.0123abcd/0#1", Seq: 1}, 0)
	var broken error
	if a.forgetUnmapped(&token); len(token.Clock("order", "other").Latest) == 0 {
		broken = errors.New("another key of the partition follows nothing")
	}
	known.Bug(t, broken, "follows nothing")
}

func TestNoMappingAnswersForARecordThatAnotherMayYetRead(t *testing.T) {
	stored := cursor{Offset: 5, shape: shape{Partitions: 1}, Mapping: 1}
	r := readers{Source: &Source{mapping: stored.Mapping}, cluster: oneCursor{text: stored.String()}}
	from, broken := r.alikeFrom(t.Context(), 0)
	if broken == nil && from <= stored.Offset {
		broken = errors.New("an unread record is answered for")
	}
	known.Bug(t, broken, "an unread record")
}

type oneCursor struct {
	delivery.Sink
	text string
}

func (c oneCursor) Cursors(context.Context, schema.CursorsCall) (schema.Cursors, error) {
	return schema.Cursors{Cursors: []cluster.Cursor{{Text: c.text}}}, nil
}
