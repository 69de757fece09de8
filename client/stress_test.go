package client_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/streamtest"
)

// The buffers are small, so that events of all sizes go through slabs, pools, notices and the filter while streams break.
func TestEveryEventArrivesWholeOrIsReportedAsDropped(t *testing.T) {
	t.Parallel()
	node := streamtest.Start(t, 1)
	node.SetPolicy(func(e *event.Event) clientproto.Result {
		if e.Type == "refused" {
			return clientproto.Refused
		} else if rand.N(50) == 0 {
			return clientproto.Retry
		}
		return clientproto.Acked
	})
	c := start(t, client.Options{Keys: 64, Window: 300, BufferBytes: 1 << 20, DropBytes: 64 << 10}, node)
	type identity struct {
		key string
		client.ID
	}
	type emitted struct {
		attrs   string
		dropped bool
	}
	const writers, each = 16, 1000
	var all sync.Map
	var wg sync.WaitGroup
	for range writers {
		wg.Go(func() {
			for i := range each {
				key, eventType := fmt.Sprint("P", rand.N(5000)), []string{"refused", "scanned"}[min(rand.N(100), 1)]
				note := fmt.Sprint(rand.Int(), strings.Repeat("x", rand.N(1<<rand.N(13))), strings.Repeat(`"`, rand.N(2)*100))
				_, receipt := c.EmitAfter(client.Token{}, "parcel", key, eventType, client.String("note", note))
				if _, twice := all.Swap(identity{key, receipt.ID}, emitted{fmt.Sprintf(`{"note":%q}`, note), receipt.Dropped || eventType == "refused"}); twice {
					t.Errorf("%s got %v twice", key, receipt.ID)
				}
				if stats := c.Stats(); stats.Buffered > stats.Emitted || stats.Filtered > stats.Dropped {
					t.Errorf("%+v", stats)
				}
				if i%200 == 199 {
					node.SetDown(false)
					time.Sleep(rand.N(100 * time.Millisecond))
				}
			}
		})
	}
	wg.Wait()
	flush(c)
	arrived := map[identity]event.Event{}
	for _, e := range node.Events() {
		arrived[identity{e.Key, e.ID}] = e
	}
	counted, suspects := node.Drops()
	dropped := uint64(0)
	for k, v := range all.Range {
		id, want := k.(identity), v.(emitted)
		if got := arrived[id]; want.dropped {
			if dropped++; !got.Dropped && !suspects("parcel", id.key) {
				t.Fatalf("the node was not told that %v was dropped", id)
			}
		} else if string(got.Attrs) != want.attrs {
			t.Fatalf("%v arrived as %+v", id, got)
		}
	}
	stats := c.Stats()
	if stats.Dropped != dropped || counted < dropped || stats.Acked != writers*each-dropped || stats.Buffered != 0 || stats.BufferedBytes != 0 {
		t.Errorf("%d were dropped, and the node counted %d; %+v", dropped, counted, stats)
	}
}
