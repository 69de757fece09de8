package outbox

import (
	"context"
	"errors"
	"slices"
	"time"
	"unicode"

	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/tools/nodestream"
)

const (
	// storeInterval is how often notes are stored. The name is claimed as often, so that a relay that has frozen loses it.
	storeInterval = time.Second
	// askedTickets bounds one query, which holds a lock for each.
	askedTickets = 256
	// A backlog of notes is read in portions that take about portionTime, so that questions get their turn on a slow link.
	portionTime  = 2 * time.Second
	leastPortion = 256 << 10
)

// notary is the loop that tells the cluster which events each transaction had. It has its own connections, so no backlog delays it.
type notary struct {
	worker
	stream *nodestream.Stream[[]string] // of tickets
	// after is the ticket at which a backlog of notes goes on.
	after string
	// portion is the bytes of notes that are read next, if that is over leastPortion.
	portion int
}

// serve runs until ctx ends. Its failures stop no event, so it waits them all out.
func (n *notary) serve(ctx context.Context) {
	defer n.table.close(ctx)
	for ctx.Err() == nil {
		if err := n.serveNode(ctx); ctx.Err() == nil {
			n.warn("events that follow a transaction wait, and may end as inconclusive", "cause", err)
			rest(ctx)
		}
	}
}

func (n *notary) serveNode(ctx context.Context) error {
	stream, err := nodestream.Dial[[]string](ctx, n.nodes)
	if err != nil {
		return err
	}
	n.stream = stream
	defer n.stream.Close()
	tick := time.NewTicker(storeInterval)
	defer tick.Stop()
	for err = n.store(ctx); err == nil; {
		select {
		case questions := <-n.stream.Questions:
			err = n.answer(ctx, questions)
		case answers, ok := <-n.stream.Answers:
			if !ok {
				return n.stream.Failure()
			}
			err = n.settle(ctx, n.stream.Match(answers))
		case <-tick.C:
			err = errors.Join(n.stream.CheckProgress(), n.store(ctx))
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// answer replies to these questions, and to others that wait.
func (n *notary) answer(ctx context.Context, questions []clientproto.Question) error {
	for len(n.stream.Questions) > 0 && len(questions) < window {
		questions = append(questions, <-n.stream.Questions...)
	}
	var tickets []event.Reference
	asked := map[event.Reference][]clientproto.Question{}
	for _, q := range questions {
		ticket, _ := ticketOf(q.Reference)
		if asked[ticket] == nil && isPrintable(ticket.Writer) { // any other could fail the query for all
			tickets = append(tickets, ticket)
		}
		asked[ticket] = append(asked[ticket], q)
	}
	for some := range slices.Chunk(tickets, askedTickets) {
		standings, err := n.table.standings(ctx, some)
		if err != nil {
			return err
		}
		var frames []byte
		for i := range standings {
			for _, q := range asked[some[i]] {
				if reply, ok := standings[i].reply(q.Reference); ok {
					reply.ID = q.ID
					frames = clientproto.AppendFrame(frames, clientproto.Replies, clientproto.AppendReply(nil, &reply))
				}
			}
		}
		if err := n.stream.Write(frames); err != nil {
			return err
		}
	}
	return nil
}

func isPrintable(name string) bool {
	return !slices.ContainsFunc([]byte(name), func(c byte) bool { return c < ' ' || c > unicode.MaxASCII })
}

// store claims the database's names, and sends the notes that are not under way.
func (n *notary) store(ctx context.Context) error {
	portion, began := max(n.portion, leastPortion), time.Now()
	names, rows, err := n.table.unstored(ctx, n.after, portion)
	if err != nil {
		return err
	}
	n.after = ""
	if size := nameBytes(rows) + len(rows)*rowOverhead; size >= portion {
		n.after = rows[len(rows)-1].Ticket
		n.portion = int(min(float64(size)*portionTime.Seconds()/time.Since(began).Seconds(), storedBytes))
	}
	cut := isFull(rows)
	if cut {
		last := rows[len(rows)-1].Ticket
		if whole := slices.IndexFunc(rows, func(r noted) bool { return r.Ticket == last }); whole > 0 {
			rows, cut = rows[:whole], false
		}
		n.after = rows[len(rows)-1].Ticket
	}
	underWay := map[string]bool{}
	for tickets := range n.stream.Unanswered {
		for _, ticket := range tickets {
			underWay[ticket] = true
		}
	}
	var frames []byte
	for _, name := range names {
		frames = clientproto.AppendFrame(frames, clientproto.Writer, []byte(name))
	}
	if len(rows) == 0 { // a node acknowledges no claim, so only this would show that it has frozen
		frames = clientproto.AppendDrops(frames, clientproto.DropCount{})
		n.stream.Add(nil, 1)
	}
	var empty []nodestream.Answer[[]string]
	for _, s := range ship(slices.DeleteFunc(rows, func(r noted) bool { return underWay[r.Ticket] }), cut) {
		if s.items == 0 {
			empty = append(empty, nodestream.Answer[[]string]{Item: s.tickets})
		}
		frames = append(frames, s.frames...)
		n.stream.Add(s.tickets, s.items)
	}
	return errors.Join(n.stream.Write(frames), n.settle(ctx, empty))
}

// settle deletes the notes that the cluster has stored. Others are sent again.
func (n *notary) settle(ctx context.Context, answers []nodestream.Answer[[]string]) error {
	var stored []string
	for _, a := range answers {
		switch a.Result {
		case clientproto.Acked:
			stored = append(stored, a.Item...)
		case clientproto.Refused:
			n.warn("notes wait in rove.notes", "cause", a.Cause)
		default:
		}
	}
	if len(stored) == 0 {
		return nil
	}
	return n.table.markStored(ctx, stored)
}
