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

// isAcknowledged reports whether the cluster has all transactions that were read whole.
func (r *reader) isAcknowledged() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.proven || r.Offset >= r.marked.offset
}
