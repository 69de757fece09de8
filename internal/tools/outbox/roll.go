package outbox

import (
	"context"

	"rove.example/rove/internal/model/clientproto"
)

// roll is a node's call for all that the outbox had, which ends with a row. Any relay of the database may deliver those.
type roll struct {
	number  uint64
	lastRow int64
}

// introduce names the database on a new stream, so that doubt waits for its rows.
func (r *relay) introduce(ctx context.Context) error {
	var log []struct{ Prefix string }
	if err := r.table.run(ctx, into(&log, `SELECT rove.log()`)); err != nil || !r.link.Conn.Ages {
		return err
	}
	return r.link.Write(clientproto.AppendFrame(nil, clientproto.Sender, []byte("?"+log[0].Prefix)))
}

// answerRoll is due after each step. Rows that wait for their entity's rules can be no part of any verdict.
// A standby, to which a pooler may lead at any time, can't tell what the outbox has.
func (r *relay) answerRoll(ctx context.Context) error {
	l := r.link
	if l.roll == nil {
		select {
		case number := <-l.Rolls:
			l.roll = &roll{number: number, lastRow: -1}
		default:
			return nil
		}
	}
	var found []struct {
		LastRow int64
		Waits   bool
	}
	err := r.table.run(ctx, into(&found, `
		SELECT last, pg_is_in_recovery() OR EXISTS (SELECT FROM rove.outbox WHERE id <= last AND refused IS NULL AND entity NOT IN (SELECT unnest($2::text[])))
		FROM (SELECT coalesce(nullif($1::bigint, -1), (SELECT max(id) FROM rove.outbox), 0) AS last) roll`, l.roll.lastRow, r.ruleless.names()))
	if err != nil {
		return err
	}
	if l.roll.lastRow = found[0].LastRow; found[0].Waits {
		return nil
	}
	heard := clientproto.AppendNumber(nil, clientproto.Heard, l.roll.number)
	l.roll = nil
	return l.Write(heard)
}
