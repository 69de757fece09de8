package forward

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"math"
	"os"
	"sync"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/durable"
)

// A key may be forgotten under any retention that it has had, so the forwarder keeps a record of those.

// maxEras bounds the record. The oldest then says only that any key may have been forgotten.
const maxEras = 256

// era is a time with the same retentions, which ends at Until in Unix milliseconds. Of has them by entity, and under "" the others'.
type era struct {
	Until int64            `json:"until"`
	Of    map[string]int64 `json:"retain_ms"`
}

type retentions struct {
	Eras []era `json:"eras"`
	// Rules is their version at the last era's end.
	Rules uint64 `json:"rules_version"`

	mu   sync.Mutex
	path string
}

// retentionsBeside begins anew if the file is missing or damaged.
func retentionsBeside(cursorFile string) *retentions {
	r := &retentions{path: cursorFile + ".retentions"}
	text, _ := os.ReadFile(r.path)
	_ = json.Unmarshal(text, r)
	return r
}

// look asks the cluster for its present ones.
func (r *retentions) look(ctx context.Context, client *apiclient.Client) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	cluster, err := client.Cluster(ctx)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.note(&cluster, time.Now().UnixMilli())
	text, _ := json.Marshal(r) // which has only strings and numbers
	return durable.Replace(r.path, text)
}

func (r *retentions) note(cluster *schema.Cluster, now int64) {
	present := era{now, map[string]int64{"": cluster.RetainMS}}
	maps.Copy(present.Of, cluster.RetainMSOf)
	if last := len(r.Eras) - 1; last >= 0 {
		unwatched := now-r.Eras[last].Until > 2*remindInterval.Milliseconds()
		if r.Eras[last].Until = now; unwatched && cluster.RulesVersion > r.Rules+1 { // one put may have lowered a retention, and the next raised it
			r.Eras = append(r.Eras, era{Until: now})
		} else if maps.Equal(r.Eras[last].Of, present.Of) {
			r.Eras = r.Eras[:last]
		}
	}
	if r.Eras, r.Rules = append(r.Eras, present), cluster.RulesVersion; len(r.Eras) > maxEras {
		r.Eras = r.Eras[len(r.Eras)-maxEras:]
		r.Eras[0].Of = nil
	}
}

// shortestSince returns the shortest that an entity has had from a time up to the last look.
func (r *retentions) shortestSince(entity string, unixMilli int64) int64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	shortest := int64(math.MaxInt64)
	for i, e := range r.Eras {
		if e.Until >= unixMilli-clockSlack.Milliseconds() || i == len(r.Eras)-1 {
			shortest = min(shortest, cmp.Or(e.Of[entity], e.Of[""]))
		}
	}
	return shortest
}
