package client

import (
	"context"
	"strings"
)

// scanner runs a query with any arguments, and returns its one value. The Query of [QueryOf] leaves one at a context's scannerKey.
type scanner func(ctx context.Context, sql string, arguments ...any) (string, error)

type scannerKey struct{}

// pgxText is an argument that pgx takes, and that database/sql refuses for other drivers.
type pgxText struct{}

func (pgxText) String() string { return "" }

// hasTicket reports whether queries still run in the ticket's transaction.
// That is assumed of a driver that can't safely be asked, such as lib/pq, whose commit fails if it is not so.
//
// The program may have left rows open. A further query then breaks the connection, unless pgx sends it by the simple protocol, as it does an empty one.
func (scan scanner) hasTicket(ctx context.Context, ticket string) bool {
	if scan == nil {
		return true
	}
	says := func(err error, text string) bool { return err != nil && strings.Contains(err.Error(), text) }
	if _, err := scan(ctx, "", pgxText{}); !says(err, "unused argument") { // which only that protocol says, before it sends anything
		return says(err, "sql: converting argument")
	}
	if _, err := scan(ctx, ""); !says(err, "no rows") {
		return false
	}
	answer, _ := scan(ctx, `SELECT coalesce($1 = ANY (regexp_split_to_array(current_setting('rove.flow', true), '[ :]')), false)::text`, ticket)
	return answer == "true"
}
