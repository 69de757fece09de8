package shard_test

import (
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
	"rove.example/rove/internal/protocol/replication"
	"rove.example/rove/internal/verify/sim"
)

// Two rows of digests are past their retention. One is written again, and the home sheds before that is committed.
func TestSheddingSparesARowThatTheLogHasWrittenAgain(t *testing.T) {
	s := newScene(t, 0)
	h, name := s.hosts[0], nameOf("k")
	set, err := rules.Parse([]byte(scriptRules))
	s.must(err)
	var m monitor.Monitor
	s.must(m.Load(set.Entity(sim.Entity), "k", nil))
	m.CutAt(monitor.CutSizes{Recent: 1})
	for _, e := range []string{"pay:s1", "pay:s2", "pay:s3"} {
		m.Fold(new(h.event([]string{"k", e})), time.Second, s.Pending)
	}
	var c peerproto.Commit
	env.Describe(&c, &m)
	commit := func(rows ...peerproto.Row) {
		now := h.node.Core.Now()
		c.Key, c.Rules, c.Base, c.Version, c.Rows, c.Since, c.HostTime = name, 1, c.Version, c.Version+1, rows, now, now
		h.send(c.Append(nil, s.route()))
	}
	stale := peerproto.Row{Key: monitor.RowKey{monitor.DigestRows, 1}, Bytes: []byte{0}}
	fresh := peerproto.Row{Key: monitor.RowKey{monitor.DigestRows, 2}, Bytes: []byte{0}}
	stored := func(row peerproto.Row) bool {
		return s.leader.Tables(0).Latest(new(replica.PiecesOf(name)).RowPrefix()+string(row.Key[:])).Version != 0
	}
	commit(stale, fresh)
	s.Run(time.Second)
	if !stored(stale) || !stored(fresh) {
		t.Fatal("the rows are not stored")
	}

	s.Net.Dropped = func(_, to *sim.Node, message []byte) bool {
		return to == s.leader && message[0] == peerproto.KindReplication && replication.KindOf(message) == replication.KindAck
	}
	s.JumpClocks(s.Retain + time.Second)
	commit(fresh)
	s.Run(200 * time.Millisecond)
	s.Net.Dropped = nil
	s.Run(time.Second)
	s.must(s.Err())
	if stored(stale) || !stored(fresh) {
		t.Errorf("the stale row is stored: %t, and the fresh one: %t", stored(stale), stored(fresh))
	}
}
