package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"rove.example/rove/internal/model/schema"
)

// recoveringNode answers the first call to recover with a status. If it founds the group, it then has a lost shard until the next call.
func recoveringNode(status int, founds bool, calls *atomic.Int64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && calls.Add(1) == 1 {
			w.WriteHeader(status)
			return
		}
		var state schema.Cluster
		n := calls.Load()
		if founds && n > 0 {
			state.Leader = "n1"
		}
		if n < 2 {
			state.Unavailable, state.Lost = 1, 1
		}
		_ = json.NewEncoder(w).Encode(state)
	}
}

func TestRecoverGoesOnOnlyIfALeaderFollows(t *testing.T) {
	for name, c := range map[string]struct {
		status int
		founds bool
		code   int
		calls  int64
	}{
		"a prompt node":              {http.StatusOK, true, 0, 2},
		"a slow node":                {http.StatusServiceUnavailable, true, 0, 2},
		"a node that founds nothing": {http.StatusServiceUnavailable, false, 2, 1},
		"a refusal":                  {http.StatusForbidden, true, 2, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var calls atomic.Int64
			node := httptest.NewServer(recoveringNode(c.status, c.founds, &calls))
			defer node.Close()
			if code, _, notes := runOnFiles(t, "", "recover", "--yes", "--url", node.URL); code != c.code || calls.Load() != c.calls {
				t.Errorf("it exits with %d after %d calls: %s", code, calls.Load(), strings.TrimSpace(notes))
			}
		})
	}
}
