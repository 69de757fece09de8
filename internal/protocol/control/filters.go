package control

import (
	"slices"
	"time"
)

// Every voter saves the whole state with each change, and clients that overflow report a new filter as soon as their last is
// answered. So changes with filters are filterByteTime apart for each byte of those in the state, up to longestFilterGap.
const filterByteTime, longestFilterGap = time.Microsecond, time.Second

// heldFilters are the requests that wait at the leader for its next change with filters.
type heldFilters struct {
	waiting    []request
	releasedAt time.Duration
}

func (c *Control) filterGap() time.Duration {
	return min(time.Duration(c.state.DropBytes())*filterByteTime, longestFilterGap)
}

// takeRequest is for a node that leads.
func (c *Control) takeRequest(r request) {
	f := &c.filters
	switch {
	case r.Op != opDrops:
		c.leader.onRequest(r)
	case len(f.waiting) < maxRequests && !slices.ContainsFunc(f.waiting, func(o request) bool { return o.ID == r.ID }):
		f.waiting = append(f.waiting, r)
		c.releaseFilters()
	}
}

func (c *Control) releaseFilters() {
	f := &c.filters
	switch {
	case c.leader == nil:
		f.waiting = nil
	case len(f.waiting) > 0 && c.now-f.releasedAt >= c.filterGap():
		for _, r := range f.waiting {
			c.leader.onRequest(r)
		}
		f.waiting, f.releasedAt = nil, c.now
	}
}

// retryAfter is how long a request goes unanswered before it is sent again.
func (c *Control) retryAfter(r *request) time.Duration {
	if r.Op == opDrops {
		return callRetry + c.filterGap()
	}
	return callRetry
}
