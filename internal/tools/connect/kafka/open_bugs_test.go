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

func TestANewSpellLooksForStartsAsFarBackAsTheBreak(t *testing.T) {
	log := &askedLog{}
	p := newPartition(log, func(int64, string, int64) {})
	p.noteBreak("any cause", 0)
	p.next = startsWithin + 1
	reader := translator{Source: &Source{doubtFor: keyLife, starts: map[string][]string{"": {"placed"}}}}
	broken := reader.recallStarts(t.Context(), p)
	if broken == nil && log.asked > 0 {
		broken = errors.New("the first start is not read again")
	}
	known.Bug(t, broken, "not read again")
}

// askedLog is empty, and notes from where it was read.
type askedLog struct {
	playedLog
	asked int64
}

func (l *askedLog) from(_ context.Context, offset int64) ([]*kgo.Record, error) {
	l.asked = offset
	return nil, nil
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
