package sim

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"rove.example/rove/internal/model/request"
)

// stores reports whether a running node's tables have the text, once it has made a checkpoint.
func (n *Node) stores(text string) bool {
	n.Core.PrepareCheckpoint()
	for _, table := range n.disk.live {
		for key, value := range table {
			if strings.Contains(key, text) || bytes.Contains(value, []byte(text)) {
				return true
			}
		}
	}
	return false
}

func TestAnExpiredKeyLeavesTheLogWhileAMemberIsAway(t *testing.T) {
	t.Parallel()
	const key = "a-customers-name"
	timeouts := Timeouts
	timeouts.Pending, timeouts.Retain, timeouts.RetainIdle = 2*time.Second, 5*time.Second, 5*time.Second
	lingers := func(away bool) bool {
		s := stageOn(t, New(Options{Seed: 1, Nodes: 5, Shards: 1, Timeouts: timeouts}))
		if away {
			s.stopForRestart(s.witness)
		}
		s.ack(s.home, ev(key, "a", "s", 1))
		if !s.home.stores(key) {
			t.Fatal("the key was never stored")
		}
		s.Run(4 * s.RetainIdle)
		if m, err := s.lookup(s.home, key); !errors.Is(err, request.ErrNotFound) {
			t.Fatalf("the key has not expired: %+v (%v)", m, err)
		}
		return s.home.stores(key)
	}
	if lingers(false) {
		t.Fatal("the key stays even with all members there")
	}
	if lingers(true) {
		t.Error("an expired key is still in the home's log")
	}
}
