package apiclient

import (
	"context"
	"net/http"
	"strconv"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
)

// Search lists up to limit of the verdicts that match a filter. page is empty for the newest, or the Next of an earlier answer.
func (c *Client) Search(ctx context.Context, f request.Filter, page string, limit int) (schema.Found, error) {
	query := f.Parameters()
	query.Set("page", page)
	query.Set("limit", strconv.Itoa(limit))
	return call[schema.Found](ctx, c, http.MethodGet, verdictsPath+"/search?"+query.Encode(), nil)
}

// Summary counts the verdicts that match a filter. minutes is the length of a group by minute, or 0 for one.
func (c *Client) Summary(ctx context.Context, f request.Filter, by request.Grouping, minutes int) (schema.Summary, error) {
	query := f.Parameters()
	query.Set("limit", strconv.Itoa(schema.MaxGroups))
	if query.Set("group_by", by.String()); minutes != 0 {
		query.Set("minutes", strconv.Itoa(minutes))
	}
	return call[schema.Summary](ctx, c, http.MethodGet, verdictsPath+"/summary?"+query.Encode(), nil)
}
