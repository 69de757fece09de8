package shard

import (
	"testing"
	"time"

	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

func TestASmallStateIsLoggedWholeOnceItMayHaveLeftTheCaches(t *testing.T) {
	const now = time.Minute
	for _, c := range []struct {
		name                   string
		idle, checkpointBefore time.Duration
		size                   int
		whole                  bool
	}{
		{"a busy key", time.Second, 2 * time.Second, 100, false},
		{"two checkpoints later", 3 * time.Second, 2 * time.Second, 100, true},
		{"a large state", 3 * time.Second, 2 * time.Second, wholeStateBytes, false},
		{"a quiet node", asleepAfter, now, 100, true},
	} {
		h := home{seat: &seat{set: &Set{savedAt: [...]time.Duration{now, now - c.checkpointBefore}}}, env: &env.Env{Now: now}}
		old := replica.Record{Header: replica.Header{Touched: now - c.idle}, State: make([]byte, c.size)}
		keep, data := h.changeToLog(&peerproto.Commit{Keep: c.size, Data: []byte{1}}, &old)
		if (keep == 0) != c.whole || keep+len(data) != c.size+1 {
			t.Errorf("%s: the entry keeps %d bytes and adds %d", c.name, keep, len(data))
		}
	}
}
