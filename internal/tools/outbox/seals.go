package outbox

import (
	"bytes"
	"slices"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
)

// noFlow is rove.no_flow, which is among the tokens of an event that SQL wrote with none.
var noFlow = causal.Token{Lossy: true, Refs: []event.ID{event.CauseOf(event.NoFlow)}}.String()

// tie is what the seals of its transaction say of an event.
type tie struct {
	OfSQL, Entered bool
	// Sealed is the token of the event's own seal, or nil.
	Sealed *string
	// Nearby is nil if no flow has been in the transaction. Otherwise it is the token of its first savepoint's seal, or empty.
	Nearby *string
	// Probed says that the flows which have been there ask this database about it.
	Probed bool
	// SinceWritten is the seconds from the write of the event or of the seal before its commit, whichever was later, to the query's start.
	SinceWritten float64
}

// rowColumns selects a row from an o of rove.outbox.
const rowColumns = `o.id, entity, key, source, seq, event, coalesce(transaction, ''), of_sql, entry IS NOT NULL,
	(SELECT coalesce(token, '') FROM rove.seal_of(transaction, entry)),
	(SELECT CASE kind WHEN 'savepoint' THEN token ELSE '' END FROM (
		(SELECT kind, token FROM rove.relay_seals s WHERE s.transaction = o.transaction AND kind = 'savepoint' ORDER BY id LIMIT 1)
		UNION ALL (SELECT kind, token FROM rove.relay_seals s WHERE s.transaction = o.transaction LIMIT 1)) any_seal LIMIT 1),
	EXISTS (SELECT FROM rove.relay_seals s WHERE s.transaction = o.transaction
		AND (kind = 'savepoint' OR starts_with(ticket, (SELECT '?' || rove.name_of(NULL)))) OFFSET 0),
	extract(epoch FROM now() - greatest(o.written,
		(SELECT s.written FROM rove.relay_seals s WHERE s.transaction = o.transaction AND kind = 'commit' ORDER BY id DESC LIMIT 1)))::float8`

// withFlow returns the texts of the tokens that an event follows, given those in its row.
func (t *tie) withFlow(texts []string) []string {
	switch {
	case !t.OfSQL:
	case t.Sealed != nil:
		return append(slices.DeleteFunc(texts, func(text string) bool { return text == noFlow }), *t.Sealed)
	case t.Nearby != nil:
		return append(texts, *t.Nearby, noFlow)
	}
	return texts
}

// isUnsealed reports whether a flow may follow the row's event, and hold nothing that says so.
func (r *row) isUnsealed() bool {
	return r.Sealed == nil && !r.Probed && (r.Entered || bytes.Contains(r.Line, []byte(`"`+tokenSource+noFlow+`"`)))
}
