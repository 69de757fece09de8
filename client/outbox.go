package client

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf8"

	"rove.example/rove/internal/model/causal"
)

// Query runs SQL that has one parameter, and returns the one value that it selects. Both are text.
// It is all that the client needs of a PostgreSQL driver. [SQL] makes one from package database/sql.
type Query func(ctx context.Context, sql, parameter string) (string, error)

// rowsMayBeOpen is a context's key. While the program has rows open, a prepared statement breaks pgx's connection.
// It refuses a text with no parameters unharmed, so an empty one goes first.
type rowsMayBeOpen struct{}

// QueryOf returns the Query that calls a driver's method for reading one row, such as pgx's QueryRow.
func QueryOf[Row interface{ Scan(...any) error }](queryRow func(context.Context, string, ...any) Row) Query {
	return func(ctx context.Context, sql, parameter string) (result string, err error) {
		if ctx.Value(rowsMayBeOpen{}) != nil {
			if err := queryRow(ctx, "").Scan(); err != nil && !strings.HasSuffix(err.Error(), "no rows in result set") {
				return "", err
			}
		}
		err = queryRow(ctx, sql, parameter).Scan(&result)
		return result, err
	}
}

// callSQL runs one of the outbox's functions, which take and return JSON.
func callSQL[T any](ctx context.Context, query Query, function string, argument any) (result T, err error) {
	parameter, err := json.Marshal(argument)
	if err != nil {
		return result, err
	}
	text, err := query(ctx, "SELECT rove."+function+"($1)", string(parameter))
	if err == nil {
		err = json.Unmarshal([]byte(text), &result)
	}
	if err != nil {
		return result, fmt.Errorf("calling rove.%s: %w", function, err)
	}
	return result, nil
}

// checkText refuses what JSON can't carry. Its bytes would be replaced, so that two keys could become one.
func checkText(keys []Key, texts ...string) error {
	for _, k := range keys {
		texts = append(texts, k.Entity, k.Key)
	}
	for _, text := range texts {
		if !utf8.ValidString(text) {
			return fmt.Errorf("rove: %.60q is not UTF-8", text)
		}
	}
	return nil
}

// storedEvent names an event that was written in a transaction.
type storedEvent struct {
	Key
	ID
}

// tokenAfter returns the token that follows the events.
func tokenAfter(events []storedEvent) Token {
	tokens := make([]causal.Token, len(events))
	for i, e := range events {
		tokens[i] = causal.Token{}.With(e.Entity, e.Key.Key, e.ID, 0)
	}
	return tokenOf(causal.Join(tokens...))
}

// Follow makes ctx's flow follow the events that transactions have committed for the keys.
// Call it after reading their rows, if what was read leads to an event outside a transaction,
// or to an answer. Like Emit, it returns ctx itself if ctx has a flow.
func (c *Client) Follow(ctx context.Context, db Query, keys ...Key) (context.Context, error) {
	ctx, f := ensureFlow(ctx)
	if c == nil || len(keys) == 0 {
		return ctx, nil
	}
	if err := checkText(keys); err != nil {
		return ctx, err
	}
	latest, err := callSQL[[]storedEvent](ctx, db, "latest", keys)
	f.join(tokenAfter(latest))
	return ctx, err
}
