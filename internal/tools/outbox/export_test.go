package outbox

import (
	"context"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// Ask returns a relay's reply to a question.
func Ask(ctx context.Context, url string, held event.Reference) (clientproto.Reply, error) {
	t, err := openTable(url)
	if err != nil {
		return clientproto.Reply{}, err
	}
	defer t.close(ctx)
	standings, err := t.standings(ctx, []event.Reference{held})
	if err != nil {
		return clientproto.Reply{}, err
	}
	reply, _ := standings[0].reply(held)
	return reply, nil
}

// CountPortion returns how many rows of notes a relay reads first, given a portion of bytes.
func CountPortion(ctx context.Context, url string, portion int) (int, error) {
	t, err := openTable(url)
	if err != nil {
		return 0, err
	}
	defer t.close(ctx)
	_, rows, err := t.unstored(ctx, "", portion)
	return len(rows), err
}
