package apiclient

import (
	"context"
	"net/http"
	"sync"
	"time"
)

const (
	holdPath = "/v1/verdicts/hold"
	// holdEvery is well within the 10 s for which a hold lasts.
	holdEvery = 1500 * time.Millisecond
	// A reader that waits for the network for less than keepingUp of that time may have verdicts queued up for it.
	keepingUp = holdEvery / 4
)

// holder keeps verdicts from expiring while they wait between a node and a slow reader. The node takes them for read.
type holder struct {
	mu           sync.Mutex
	cursor       string // the reader's latest
	waited       time.Duration
	waitingSince time.Time // zero unless it waits for the network now
}

func (h *holder) noteCursor(cursor string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.cursor = cursor
}

// noteWaiting is told when the reader begins and ends to wait for the network.
func (h *holder) noteWaiting(waiting bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.settle(waiting)
}

func (h *holder) settle(waiting bool) {
	now := time.Now()
	if !h.waitingSince.IsZero() {
		h.waited += now.Sub(h.waitingSince)
	}
	h.waitingSince = time.Time{}
	if waiting {
		h.waitingSince = now
	}
}

// review returns the reader's cursor, and whether it has been slow since the last review.
func (h *holder) review() (cursor string, slow bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.settle(!h.waitingSince.IsZero())
	slow, h.waited = h.waited < keepingUp, 0
	return h.cursor, slow
}

// run holds verdicts whenever the reader is behind, until ctx ends. It goes round the nodes, since one that is cut off takes a hold too.
func (h *holder) run(ctx context.Context, c *Client, q Query) {
	ticker := time.NewTicker(holdEvery)
	defer ticker.Stop()
	node, stored := int(c.current.Load()), ""
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		var behind bool
		if q.After, behind = h.review(); q.Stored != nil {
			latest, before := q.After, stored
			stored = q.Stored()
			q.After, behind = stored, behind || stored == before && stored != latest
		}
		for tries := 0; behind && q.After != "" && q.After != "now" && tries < len(c.urls); tries++ {
			behind = c.hold(ctx, node, q) != nil
			node = (node + 1) % len(c.urls)
		}
	}
}

func (c *Client) hold(ctx context.Context, node int, q Query) error {
	ctx, cancel := context.WithTimeout(ctx, holdEvery)
	defer cancel()
	response, err := c.open(ctx, node, http.MethodPost, holdPath, []byte(q.parameters().Encode()))
	if err != nil {
		return err
	}
	return response.Body.Close()
}
