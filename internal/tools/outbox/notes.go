package outbox

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
)

// A ticket names a client library's transaction, and is the source of a reference. Its note has the transaction's events.

// The marks of a ticket's holders. A row of rove.notes has the lowest for which it is sure, or 0.
const (
	markEnded     = 2 // the commit failed, which it can do and yet take effect
	markCommitted = 3
)

const (
	// askedRows is the most rows of a note that is given as a reply. A larger one is read once it is stored.
	askedRows = 100
	// storedRows and storedBytes bound what is stored at a time, and so a note. A larger one makes every key unsure.
	storedRows  = 200_000
	storedBytes = 32 << 20
	// rowOverhead is about what a row takes on its way from the database, beside its entity and key.
	rowOverhead = 128
	// notedSeals bounds the seals that become notes in one go, unless their events or a question come first.
	notedSeals = 20_000
	// pieceBytes bounds the names in one stored note, whose text has them twice.
	pieceBytes = clientproto.MaxNoteBytes / 4
)

// noted is a row of rove.notes. One with no entity is a reference, or with no source stands for an empty note.
type noted struct {
	Ticket, Entity, Key, Source string
	Seq, Mark                   uint64
}

func (n *noted) size() int { return len(n.Entity) + len(n.Key) + len(n.Source) + 16 }

func (n *noted) token() causal.Token {
	id := event.ID{Source: n.Source, Seq: n.Seq}
	switch {
	case n.Source == "":
		return causal.Token{}
	case n.Entity == "":
		return causal.Refer(id)
	}
	return causal.Token{}.With(n.Entity, n.Key, id, 0)
}

// standing is what the database knows of a ticket.
type standing struct {
	// Elsewhere says that only the cluster can have its note: it was stored, or the transaction ran in another database.
	Elsewhere bool
	Rows      []noted
	open      bool
	// prepared says that some transaction awaits the second phase of its commit. Its session has left it, and an entry holds no lock.
	prepared bool
}

// standings looks tickets up. The locks are tried first, so that one that is free has all its rows.
func (t *table) standings(ctx context.Context, tickets []event.Reference) ([]standing, error) {
	sources, writers, calls := columns(tickets)
	var free []struct{ Free, Prepared bool }
	var all []standing
	err := t.run(ctx,
		into(&free, `
			SELECT pg_try_advisory_xact_lock(rove.lock_of(ticket)), EXISTS (SELECT FROM pg_prepared_xacts WHERE database = current_database())
			FROM unnest($1::text[]) ticket`, sources),
		execute(`SELECT rove.note_seals(ARRAY(
			SELECT DISTINCT transaction FROM rove.relay_seals WHERE call = ANY(ARRAY(SELECT rove.call_of(unnest($1::text[])))) AND NOT noted))`, sources),
		unlock,
		into(&all, `
			SELECT pg_is_in_recovery() OR split_part(q.writer, '/', 1) NOT IN (SELECT unnest(rove.names())) OR strpos(q.writer, '#') > 0
					OR EXISTS (SELECT FROM rove.relay_stored s WHERE s.writer = q.writer AND block = call / 1024 AND get_bit(calls, (call % 1024)::int) = 1),
				(SELECT coalesce(json_agg(n), '[]') FROM (
					SELECT entity, key, source, seq, mark FROM rove.relay_notes WHERE ticket = q.ticket LIMIT $4) n)
			FROM unnest($1::text[], $2::text[], $3::bigint[]) WITH ORDINALITY AS q(ticket, writer, call, place) ORDER BY place`,
			sources, writers, calls, askedRows+1))
	if err != nil {
		return nil, err
	}
	for i := range all {
		all[i].open, all[i].prepared = !free[i].Free, free[i].Prepared
	}
	return all, nil
}

// ticketOf returns the ticket that a question is about. The libraries of 4e200e32 and 5a0151f3 have probes whose writer is
// TICKET~CALL~CLIENT. Such a one also gives the gate: the note in which the client says whether it has seen the commit.
func ticketOf(r event.Reference) (ticket, gate event.Reference) {
	if names := strings.SplitN(r.Writer, "~", 3); len(names) == 3 {
		if call, err := strconv.ParseUint(names[1], 10, 63); err == nil {
			return event.Reference{Writer: names[0], Call: call}, event.Reference{Writer: names[2], Call: r.Call, Mark: event.Unread}
		}
	}
	return event.Reference{Writer: r.Writer, Call: r.Call}, event.Reference{}
}

// probed answers such a probe. The client is asked only once the commit shows here, so it knows by then whether that was its own.
// A probe with another mark than Unread is of a transaction that takes its lock only with its first event.
func (s *standing) probed(gate event.ID, mark uint64) clientproto.Reply {
	token := causal.Refer(gate)
	switch {
	case len(s.Rows) > askedRows || len(pieces(s.Rows)) > 1 || s.Elsewhere:
	case len(s.Rows) > 0:
		token = causal.Token{}
		for _, r := range s.Rows {
			token = token.With(r.Entity, r.Key, gate, 0)
		}
	case s.open || mark != event.Unread:
		return clientproto.Reply{State: clientproto.SoFar}
	default:
		return clientproto.Reply{State: clientproto.Final}
	}
	text, _ := token.Fit(clientproto.MaxNoteBytes)
	return clientproto.Reply{State: clientproto.Final, Parts: []clientproto.Part{{Mark: event.Unread, Token: text}}}
}

// reply answers a holder of the ticket, unless the node must ask again.
func (s *standing) reply(held event.Reference) (_ clientproto.Reply, ok bool) {
	switch _, gate := ticketOf(held); {
	case gate.Writer != "":
		return s.probed(gate.ID(), held.Mark), true
	case len(s.Rows) > 0:
		return clientproto.Reply{State: clientproto.Final, Parts: partsOf(s.Rows)}, len(s.Rows) <= askedRows && len(pieces(s.Rows)) == 1
	case s.Elsewhere:
		return clientproto.Reply{State: clientproto.Unknown}, true
	case strings.HasSuffix(held.Writer, "~"): // a probe, whose transaction is sealed or has not committed
		if held.Mark == markEnded && !s.prepared {
			return clientproto.Reply{State: clientproto.Final}, true
		}
		return clientproto.Reply{State: clientproto.SoFar}, true
	case held.Mark == markCommitted:
		return clientproto.Reply{State: clientproto.Final}, !s.open
	}
	return clientproto.Reply{State: clientproto.SoFar}, !s.open // a deferred trigger may yet write the first event
}

// lockOfWriter is left out in rove.stored, so that a process's tickets share rows whatever their locks.
var lockOfWriter = regexp.MustCompile(`@\d+`)

func columns(tickets []event.Reference) (sources, writers []string, calls []int64) {
	for _, t := range tickets {
		sources, calls = append(sources, t.ID().Source), append(calls, int64(t.Call))
		writers = append(writers, lockOfWriter.ReplaceAllString(t.Writer, ""))
	}
	return sources, writers, calls
}

// unstored returns the database's names, and the rows of the tickets after one, in order. It begins no ticket past a portion of bytes.
// If the rows are full, the last ticket may lack some.
func (t *table) unstored(ctx context.Context, after string, portion int) (_ []string, rows []noted, err error) {
	var names []struct{ All []string }
	noteSeals := execute(`SELECT rove.note_seals(ARRAY(SELECT transaction FROM rove.relay_seals WHERE NOT noted ORDER BY id LIMIT $1))`, notedSeals)
	// The planner knows no LIMIT behind a view's barrier, and would often sort the whole backlog.
	err = t.run(ctx, into(&names, `SELECT rove.names()`), noteSeals, unlock, execute(`SET LOCAL enable_sort = off`), into(&rows, `
		SELECT ticket, entity, key, source, seq, mark FROM (
			SELECT *, sum(octet_length(entity) + octet_length(key)) OVER (ORDER BY ticket ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS before
			FROM rove.relay_notes WHERE ticket > $1 AND ticket <= (
				SELECT max(ticket) FROM (
					SELECT ticket, sum(octet_length(entity) + octet_length(key) + $5::int) OVER (ORDER BY ticket ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS before
					FROM rove.relay_notes WHERE ticket > $1 ORDER BY ticket LIMIT $4::int / $5::int + 1
				) portion WHERE coalesce(before, 0) < $4::int)
			ORDER BY ticket LIMIT $2
		) batch WHERE coalesce(before, 0) < $3 ORDER BY ticket`, after, storedRows, storedBytes, portion, rowOverhead))
	if err != nil {
		return nil, nil, err
	}
	return names[0].All, rows, nil
}

// isFull reports whether unstored may have left rows out. A character takes up to four times as many bytes in the database.
func isFull(rows []noted) bool { return len(rows) == storedRows || nameBytes(rows) >= storedBytes/4 }

func nameBytes(rows []noted) (size int) {
	for i := range rows {
		size += len(rows[i].Entity) + len(rows[i].Key)
	}
	return size
}

// markStored deletes the tickets' rows, and sets their bits in the same transaction.
func (t *table) markStored(ctx context.Context, tickets []string) error {
	var valid []event.Reference
	for _, ticket := range tickets {
		if r, ok := event.ReferenceOf(event.ID{Source: ticket}); ok {
			valid = append(valid, r)
		}
	}
	_, writers, calls := columns(valid)
	return t.run(ctx, execute(`
		INSERT INTO rove.relay_stored AS s
		SELECT writer, call / 1024, bit_or(set_bit(0::bit(1024), (call % 1024)::int, 1)) FROM unnest($1::text[], $2::bigint[]) AS t(writer, call)
		GROUP BY 1, 2 ORDER BY 1, 2 ON CONFLICT (writer, block) DO UPDATE SET calls = s.calls | excluded.calls`, writers, calls),
		execute(`DELETE FROM rove.relay_notes WHERE ticket = ANY($1::text[])`, tickets))
}

var unknownEvents = []clientproto.Part{{Token: causal.Token{Lossy: true}.String()}}

// partsOf returns the note that has these events.
func partsOf(rows []noted) (parts []clientproto.Part) {
	size := 0
	for _, mark := range [...]uint64{0, markEnded, markCommitted} {
		var events []causal.Token
		for _, r := range rows {
			if r.Mark == mark || r.Mark == markEnded && mark == markCommitted {
				events = append(events, r.token())
			}
		}
		if text := causal.Join(events...).String(); text != "" {
			parts, size = append(parts, clientproto.Part{Mark: mark, Token: text}), size+len(text)
		}
	}
	if size > clientproto.MaxNoteBytes { // one enormous key
		return unknownEvents
	}
	return parts
}

// pieces cuts rows into runs that each fit a note.
func pieces(rows []noted) (all [][]noted) {
	for len(rows) > 0 {
		n, size := 1, rows[0].size()
		for ; n < len(rows) && size+rows[n].size() <= pieceBytes; n++ {
			size += rows[n].size()
		}
		all, rows = append(all, rows[:n]), rows[n:]
	}
	return all
}

// shipment is the frames that store some tickets' notes.
type shipment struct {
	tickets []string
	frames  []byte
	items   int
}

// ship returns a shipment for each writer's tickets. If cut is set, the rows are only some of one ticket's.
func ship(rows []noted, cut bool) (all []shipment) {
	var s shipment
	var writer string
	var notes []clientproto.Note
	size := 0
	flush := func() {
		if len(notes) > 0 {
			s.frames, s.items = clientproto.AppendNotes(s.frames, writer, notes), s.items+1
			all, s, notes, size = append(all, s), shipment{}, nil, 0
		}
	}
	for len(rows) > 0 {
		n := slices.IndexFunc(rows, func(r noted) bool { return r.Ticket != rows[0].Ticket })
		if n < 0 {
			n = len(rows)
		}
		own := rows[:n]
		rows = rows[n:]
		ticket, ok := event.ReferenceOf(event.ID{Source: own[0].Ticket})
		if !ok { // no client library has made it
			all = append(all, shipment{tickets: []string{own[0].Ticket}})
			continue
		}
		if ticket.Writer != writer || len(notes) == 1000 || size > batchBytes {
			flush()
		}
		note := clientproto.Note{First: ticket.Call, Count: 1, Parts: unknownEvents}
		if !cut {
			note.Parts = s.partsOf(ticket, own)
		}
		for _, part := range note.Parts {
			size += len(part.Token)
		}
		writer, notes, s.tickets = ticket.Writer, append(notes, note), append(s.tickets, own[0].Ticket)
	}
	flush()
	return all
}

// partsOf returns a ticket's note. If its rows need several, it adds those to the shipment, and refers to them.
// The cluster keeps the first copy of each piece, so every relay must cut the same ones.
func (s *shipment) partsOf(ticket event.Reference, rows []noted) (parts []clientproto.Part) {
	slices.SortFunc(rows, func(a, b noted) int { return cmp.Or(strings.Compare(a.Source, b.Source), cmp.Compare(a.Seq, b.Seq)) })
	all := pieces(rows)
	if len(all) == 1 {
		return partsOf(rows)
	}
	writer := fmt.Sprint(ticket.Writer, "##", ticket.Call) // a relay of 4e200e32 cuts in any order, and uses one #
	for call, piece := range all {
		s.frames = clientproto.AppendNotes(s.frames, writer, []clientproto.Note{{First: uint64(call), Count: 1, Parts: partsOf(piece)}})
		s.items++
	}
	for _, mark := range [...]uint64{markEnded, markCommitted} {
		references := make([]event.ID, len(all))
		for call := range all {
			references[call] = event.Reference{Writer: writer, Call: uint64(call), Mark: mark}.ID()
		}
		parts = append(parts, clientproto.Part{Mark: mark, Token: causal.Refer(references...).String()})
	}
	return parts
}
