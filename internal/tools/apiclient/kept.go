package apiclient

import (
	"context"

	"rove.example/rove/internal/model/request"
)

// Kept holds the verdicts back from expiry, as a listing does, for a reader that takes them in some other way.
type Kept struct{ listing *Verdicts }

// Keep holds the verdicts that the cluster has now, until Close.
func (c *Client) Keep(ctx context.Context, f request.Filter) (Kept, error) {
	q := Query{Outcomes: f.Outcomes, Filter: f, Follow: true}
	follower, err := c.Verdicts(ctx, q)
	if err != nil {
		return Kept{}, err
	}
	_, err = follower.readLine() // which is the cursor before all verdicts
	follower.Close()
	if err != nil {
		return Kept{}, err
	}
	q.After, q.Follow, q.PastLoss = follower.Cursor(), false, true
	if err := c.hold(ctx, follower.node, q); err != nil {
		return Kept{}, err
	}
	listing, err := c.Verdicts(ctx, q)
	if err != nil {
		return Kept{}, err
	}
	listing.disconnect()
	return Kept{listing}, nil
}

// Check returns nil if none of the verdicts has gone so far.
func (k Kept) Check() error {
	q := k.listing.query
	q.PastLoss = false
	again, err := k.listing.client.Verdicts(k.listing.ctx, q)
	if err == nil {
		again.Close()
	}
	return err
}

// Close lets the verdicts expire.
func (k Kept) Close() { k.listing.Close() }
