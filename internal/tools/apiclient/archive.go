package apiclient

import (
	"context"
	"encoding/json"
	"net/http"
	"strconv"

	"rove.example/rove/internal/model/schema"
)

// Roster lists the nodes whose events an archive needs.
func (c *Client) Roster(ctx context.Context) (schema.Roster, error) {
	return call[schema.Roster](ctx, c, http.MethodGet, schema.ArchiveNodesPath, nil)
}

// TracePage returns the next events in one node's trace log.
func (c *Client) TracePage(ctx context.Context, asked schema.TraceCall) (page schema.TracePage, err error) {
	body, err := json.Marshal(asked)
	if err == nil {
		body, err = c.Do(ctx, http.MethodPost, schema.ArchiveEventsPath, body)
	}
	if err == nil {
		err = page.Decode(body)
	}
	return page, err
}

// RulesLog returns the first few changes of the rules after a version.
func (c *Client) RulesLog(ctx context.Context, after uint64) (schema.RulesLog, error) {
	return call[schema.RulesLog](ctx, c, http.MethodGet, schema.ArchiveRulesPath+"?after="+strconv.FormatUint(after, 10), nil)
}
