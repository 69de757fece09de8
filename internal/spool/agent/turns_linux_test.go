package agent_test

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/spool/ring"
	"rove.example/rove/internal/verify/streamtest"
)

func TestClientsOfADirectoryShareTheirSearches(t *testing.T) {
	const clients = 500
	dir := streamtest.Spool(t)
	defer write(dir, "shop", 1<<20, 1).Close(0)
	var searches atomic.Int64
	search := func(token string) {
		agent.New(t.Context(), slog.Default()).Adopt(dir+"/", token, func(*ring.Identity) ([]drain.Node, error) {
			searches.Add(1)
			return nil, errors.New("only counted")
		})
	}
	search("ours")
	if search("ours"); searches.Load() != 2 {
		t.Fatal("a client relied on a search that began before it asked")
	}
	began := time.Now()
	var all sync.WaitGroup
	for range clients {
		all.Go(func() { search("ours") })
		time.Sleep(100 * time.Microsecond)
	}
	all.Wait()
	// Several may win an interval at once.
	if n, most := searches.Load()-2, 20*(2+int64(time.Since(began)/(250*time.Millisecond))); n < 1 || n > most {
		t.Errorf("%d clients made %d searches, want 1 to %d", clients, n, most)
	}
}
