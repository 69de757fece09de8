package apiclient

import (
	"context"
	"net/http"

	"rove.example/rove/internal/api/schema"
)

// Explain says why one key's verdicts are what they are. An unknown key gives an *Error with status 404.
func (c *Client) Explain(ctx context.Context, entity, key string) (schema.Explanation, error) {
	return call[schema.Explanation](ctx, c, http.MethodGet, monitorPath(entity, key)+"/explanation", nil)
}
