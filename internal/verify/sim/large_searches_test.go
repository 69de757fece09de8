package sim

import (
	"fmt"
	"strings"
	"testing"

	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/core"
)

func TestASearchAmongLargeVerdictsHasShortPagesAndMissesNone(t *testing.T) {
	t.Parallel()
	const keys, keyBytes = 50, 60_000
	s := newStage(t, 3, 4)
	s.violate(strings.Repeat("k", keyBytes), keys)
	s.violate("small", keys)
	seen, listed := map[string]bool{}, 0
	for page := (request.Found{}); listed == 0 || page.Last.Index != 0; {
		done := false
		s.home.Do(func(c *core.Core) {
			c.Calls().Search(request.Filter{Outcomes: 1 << verdict.Violated}, page.Last, request.MaxNewest, func(f request.Found) { page, done = f, true })
		})
		s.await(clientTimeout, "the search ends", func() bool { return done })
		bytes := 0
		for _, v := range page.Verdicts {
			seen[fmt.Sprint(v.Key, v.Rule)], listed, bytes = true, listed+1, bytes+len(v.Key)
		}
		if bytes == 0 || bytes > 2<<20+keyBytes || page.Missing > 0 {
			t.Fatalf("a page has %d bytes of keys, and lacks %d shards", bytes, page.Missing)
		}
	}
	if listed != 4*keys || len(seen) != listed {
		t.Errorf("the pages have %d verdicts, of which %d differ", listed, len(seen))
	}
}
