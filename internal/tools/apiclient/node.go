package apiclient

import (
	"context"
	"net/http"
)

// MoveTo has the next call go to the node with some place among the URLs.
func (c *Client) MoveTo(node int) { c.current.Store(int32(node)) }

// ReadyAt is Ready for one such node.
func (c *Client) ReadyAt(ctx context.Context, node int) error {
	_, err := c.doAt(ctx, node, http.MethodGet, "/readyz", nil)
	return err
}
