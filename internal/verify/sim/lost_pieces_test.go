package sim

import (
	"testing"
	"time"

	"rove.example/rove/internal/engine/monitor"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// losePiece has the witness recover all of two large keys but one piece of "k". It returns once the witness is a holder.
func losePiece(t *testing.T) *largeKeys {
	l := &largeKeys{stage: newStage(t, 5, 1), keys: []string{"k", "whole"}}
	l.rounds(l.others[0], 10)
	l.ack(l.others[0], ev("other", "a", "s", 1))
	keys := replica.PiecesOf(string(cluster.AppendKey(nil, Entity, "k")))
	l.strandHolders()
	l.Run(3 * time.Second)
	l.backup.Start()
	for _, table := range l.backup.disk.live {
		delete(table, keys.Key(1))
	}
	l.await(l.Pending+markWithin, "the witness is a holder", func() bool { return l.View().Shards[0].Members[0].Has == cluster.States })
	return l
}

func TestAMonitorThatLostAPieceIsMarkedUnasked(t *testing.T) {
	t.Parallel()
	l := losePiece(t)
	l.Run(time.Second)
	l.wantVerdicts("k * inconclusive state_lost")
	l.wantMonitor(l.others[0], "whole", request.Live, l.seq)
}

// The search begins only after the new home's first commit, so the requests come before it.
func TestNoHopBuildsOnALostPiece(t *testing.T) {
	t.Parallel()
	l := losePiece(t)
	var found request.Monitor
	l.witness.Lookup(Entity, "k", func(m request.Monitor, _ error) { found = m })
	l.ack(l.witness, ev("k", "x", "t", 1))
	l.wantMonitor(l.others[0], "k", request.Inconclusive, 1)
	if l.Run(time.Second); found.Status != request.Inconclusive {
		t.Errorf("the first lookup gave %q", found.Status)
	}
}

// The first home after the recovery stops before its marks reach anybody.
func TestTheNextHomeMarksALostPiece(t *testing.T) {
	t.Parallel()
	l := losePiece(t)
	l.drop(func(from, _ *Node, kind peerproto.Kind) bool { return from == l.witness && kind == kindAppend })
	l.Run(100 * ms)
	l.witness.PowerOff()
	l.Net.Dropped = nil
	l.witness.Start()
	l.Run(2 * time.Second)
	l.wantVerdicts("k * inconclusive state_lost")
}

// The second holder goes while its successor has been sent the states, and only some of the pieces.
func TestASecondFailureDuringTheCopyOfPieces(t *testing.T) {
	t.Parallel()
	l := newLargeKeys(t, monitor.Pieces, "k")
	l.WatchDisks()
	chunks := 0
	l.drop(func(_, _ *Node, kind peerproto.Kind) bool {
		if kind == peerproto.KindChunk {
			chunks++
		}
		return kind == peerproto.KindChunk && chunks > 3
	})
	destroy(l.backup)
	l.await(time.Minute, "a copy is under way", func() bool { return chunks > 3 })
	destroy(l.home)
	l.Net.Dropped = nil
	l.Run(l.Pending + markWithin)
	l.wantVerdicts("k * inconclusive state_lost")
	l.ack(l.others[0], ev("k", "x", "t", 1))
}

// The second holder's disk goes after each number of chunks in turn, and both come back empty. Nothing reads the key before its mark is due.
func TestALargeKeyIsWholeOrMarkedWhereverItsCopyEnds(t *testing.T) {
	t.Parallel()
	marks := 0
	for passed, copied := 0, false; !copied; passed += 1 + passed/2 {
		l, chunks := newLargeKeys(t, monitor.Pieces, "k"), 0
		l.drop(func(_, _ *Node, kind peerproto.Kind) bool {
			if kind == peerproto.KindChunk {
				chunks++
			}
			return kind == peerproto.KindChunk && chunks > passed
		})
		destroy(l.backup)
		l.backup.Start()
		l.await(time.Minute, "the copy stops or ends", func() bool { return chunks > passed || chunks > 0 && l.Healthy() })
		copied = chunks <= passed
		destroy(l.home)
		l.home.Start()
		l.Net.Dropped = nil
		l.Run(l.Pending + markWithin)
		if unasked, _ := l.ReadAll(); len(unasked) > 0 && !copied { // the world keeps the error
			l.wantVerdicts("k * inconclusive state_lost")
			marks++
			continue
		}
		l.searchAll(l.others[0])
		l.wantVerdicts("k enough violated", "k in-order violated")
	}
	if marks < 3 {
		t.Errorf("only %d copies were cut short", marks)
	}
}
