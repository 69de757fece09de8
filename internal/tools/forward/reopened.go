package forward

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"strconv"
	"time"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/durable"
)

// A stream gives each verdict once, so the forwarder searches for the "*" verdicts that a new cause has opened again.

// searchRests is how many times as long as a search took the forwarder then rests, up to remindInterval. It may read all marks.
const searchRests = 4

// reopenings says which have been delivered.
type reopenings struct {
	path string
	// searched is when the last whole search began, and stored is what the file has. Both are Unix milliseconds.
	searched, stored int64
	sent             map[string]int64 // the time of each since then, by deliveryKey
}

// reopeningsBeside starts from the oldest if the file is missing or damaged, which only repeats some.
func reopeningsBeside(cursorFile string) *reopenings {
	r := &reopenings{path: cursorFile + ".reopened", sent: map[string]int64{}}
	text, _ := os.ReadFile(r.path)
	r.stored, _ = strconv.ParseInt(string(text), 10, 64)
	r.searched = r.stored
	return r
}

// deliveryKey is the same for the repeats of a delivery.
func deliveryKey(v *verdict.Verdict) string {
	if v.Reopened() {
		return fmt.Sprint(v.ID(), "-", v.Resolution.Unpack().UnixMilli)
	}
	return v.ID()
}

func (c *Config) deliverReopened(ctx context.Context, r *reopenings) error {
	if !c.Outcomes.Has(verdict.Inconclusive) {
		return nil
	}
	began, whole := time.Now().UnixMilli(), true
	filter := request.Filter{Rule: verdict.Monitor, Outcomes: 1 << verdict.Inconclusive, Reopened: max(min(r.searched, began)-clockSlack.Milliseconds(), 1)}
	maps.DeleteFunc(r.sent, func(_ string, at int64) bool { return at < filter.Reopened })
	var took time.Duration
	defer func() { sleep(ctx, min(searchRests*took, remindInterval)) }()
	for next, more := "", true; more; {
		asked := time.Now()
		page, err := c.Cluster.Search(ctx, filter, next, request.MaxNewest)
		if apiclient.StatusOf(err) == http.StatusBadRequest && next == "" { // a node of release 13add524, whose cluster reopens nothing
			return nil
		} else if err != nil {
			return err
		}
		took += time.Since(asked)
		news := slices.DeleteFunc(page.Verdicts, func(v verdict.Verdict) bool { return !v.Reopened() || r.sent[deliveryKey(&v)] != 0 })
		if err := c.deliver(ctx, news); err != nil {
			return err
		}
		for i := range news {
			r.sent[deliveryKey(&news[i])] = news[i].Resolution.Unpack().UnixMilli
		}
		next, more, whole = page.Next, page.More, whole && page.ShardsMissing == 0
	}
	if !whole {
		return nil
	}
	if r.searched = began; began-r.stored < remindInterval.Milliseconds() {
		return nil
	}
	r.stored = began
	return durable.Replace(r.path, strconv.AppendInt(nil, began, 10))
}
