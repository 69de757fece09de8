package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"rove.example/rove/internal/tools/connect/delivery"
)

// The invariant is that a transaction which the server can't send is a break, and never a stop.

// refusal is an error with which the server has ended the stream.
type refusal struct{ *pgconn.PgError }

func (e refusal) Unwrap() error { return e.PgError }

// isOfData reports whether the transaction's values are the cause, so that every try would end alike.
func (e refusal) isOfData() bool {
	const badData, overLimit, internal = "22", "54000", "XX000"
	return strings.HasPrefix(e.Code, badData) || e.Code == overLimit || e.Code == internal && strings.HasPrefix(e.Message, "invalid memory alloc request size")
}

// passRefusal takes the error that ends a reader. If no reader could get past it, it advances the slot, which the next one takes for a break.
func (r *reader) passRefusal(ctx context.Context, failure error) error {
	refused, ok := errors.AsType[refusal](failure)
	if !ok {
		return failure
	}
	now, err := r.look(ctx)
	var past int64
	var cause string
	switch {
	case err != nil:
		return failure
	case refused.Code == undefinedObject && now.census.settings != "":
		past, cause = now.end, "the slot had changes from a time with no such publication"
	case refused.isOfData() && r.begin != nil:
		past, cause = int64(r.begin.FinalLSN)+1, fmt.Sprintf("the server can't send the transaction at %s", r.begin.FinalLSN)
	case refused.isOfData(): // a row filter has failed before the transaction's first row was sent
		if past, err = r.findRefused(ctx, refused, now); err != nil || past == 0 {
			return errors.Join(failure, err)
		}
		cause = fmt.Sprintf("the server can't send the transaction before %s", pglogrepl.LSN(past))
	default:
		return failure
	}
	err = r.flush(ctx)
	for err == nil && !r.isAcknowledged() {
		if !delivery.Rest(ctx, drainInterval) {
			err = ctx.Err()
		}
	}
	if err == nil { // which may have to read much log
		err = r.db.wait(ctx, "SELECT pg_replication_slot_advance($1, $2::text::pg_lsn)", r.slot, pglogrepl.LSN(past).String())
	}
	if err == nil {
		r.skipped = fmt.Sprintf("%s: %v", cause, failure)
	}
	return errors.Join(fmt.Errorf("%s: %w", cause, failure), err)
}

// findRefused returns a position within the commit that the server can't send, or 0 if it can send all now.
// The error names no commit, so this looks for the least position up to which the slot can't be read.
func (r *reader) findRefused(ctx context.Context, refused refusal, now sighting) (int64, error) {
	const pageHeader = 24 // which may lie before the commit's record, and is shorter than that
	readable, unreadable := now.confirmed, now.end+1
	for unreadable-readable > 1 {
		middle := readable + (unreadable-readable)/2
		err := r.db.wait(ctx, "SELECT count(*) FROM pg_logical_slot_peek_binary_changes($1, $2::text::pg_lsn, NULL, 'proto_version', '1', 'publication_names', $3)",
			r.slot, pglogrepl.LSN(middle).String(), quote(r.publication))
		switch {
		case err == nil:
			readable = middle
		case hasCode(err, refused.Code):
			unreadable = middle
		default:
			return 0, err
		}
	}
	if unreadable > now.end {
		return 0, nil
	}
	return unreadable + pageHeader, nil
}

// isAcknowledged reports whether the cluster has all transactions that were read whole.
func (r *reader) isAcknowledged() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.proven || r.Offset >= r.marked.offset
}
