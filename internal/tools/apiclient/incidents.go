package apiclient

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/url"

	"rove.example/rove/internal/model/schema"
)

// Resolve tries each node at most once. It waits for as long as that node shows life, since the call may read many verdicts.
func (c *Client) Resolve(ctx context.Context, asked schema.Resolve) (schema.Resolved, error) {
	const path = verdictsPath + "/resolve"
	body, _ := json.Marshal(asked) // texts can't fail
	answer, err := c.tryEach(ctx, path, func(node int) ([]byte, error) {
		watched, stop := c.untilSilent(ctx, node)
		defer stop()
		resp, err := c.open(watched, node, http.MethodPost, path, body)
		if err != nil {
			return nil, err
		}
		defer resp.Body.Close()
		return io.ReadAll(resp.Body)
	})
	if err != nil {
		return schema.Resolved{}, err
	}
	return decode[schema.Resolved](http.MethodPost, path, answer)
}

// Token returns one that follows all of a key's events.
func (c *Client) Token(ctx context.Context, entity, key string) (schema.Token, error) {
	return call[schema.Token](ctx, c, http.MethodGet, "/v1/token?"+url.Values{"entity": {entity}, "key": {key}}.Encode(), nil)
}
