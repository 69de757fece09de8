package shard

import (
	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/base/prefetch"
	"rove.example/rove/internal/protocol/peerproto"
)

// warming is the memory of the warm passes.
type warming struct {
	shards []warmShard
	homes  []*home
}

// warmShard is a shard that is about to be used, and to commit through an index.
type warmShard struct {
	shard  int
	commit uint64
}

// Warm brings what some messages will need into the processor's cache. It changes nothing.
func (s *Set) Warm(messages [][]byte) {
	for _, message := range messages {
		kind := message[0]
		if kind != peerproto.KindCommit && kind != peerproto.KindSummon && kind != peerproto.KindAppend && kind != peerproto.KindAck {
			continue
		}
		r := codec.NewReader(message[1:])
		shard := peerproto.ReadRoute(&r).Shard
		var m peerproto.Append
		switch kind {
		case peerproto.KindAppend:
			m.Read(&r)
			s.disk.ExpectEntries(shard, m.Entries)
		case peerproto.KindCommit, peerproto.KindSummon:
			s.disk.ExpectRead(shard, r.View())
		}
		s.expect(shard, m.Commit)
	}
	s.warm()
}

// warmAnswers is how many answers of a sync are warmed together.
const warmAnswers = 64

// warmAnswers warms the homes that are about to hear of their own sync.
func (s *Set) warmAnswers(answers []unsyncedAck, through disk.Position) {
	for i := range answers {
		if a := &answers[i]; a.at <= through && a.to == s.env.Self() {
			s.expect(a.route.Shard, 0)
		}
	}
	s.warm()
}

func (s *Set) expect(shard int, commit uint64) {
	if leaders := s.env.Leaders(); shard < len(s.seats) && shard < len(leaders) {
		prefetch.Value(&s.seats[shard])
		prefetch.Value(&leaders[shard])
		s.warming.shards = append(s.warming.shards, warmShard{shard, commit})
	}
}

// warm goes from the expected shards to their seats, homes and entries, one step for all at a time.
func (s *Set) warm() {
	w := &s.warming
	for _, e := range w.shards {
		if st := s.seats[e.shard]; st != nil {
			prefetch.Value(st)
			if e.commit > 0 {
				s.disk.ExpectCommit(&st.replica, e.commit)
			}
		}
	}
	for _, e := range w.shards {
		if st := s.seats[e.shard]; st != nil && st.home != nil {
			prefetch.Value(st.home)
			st.replica.PrefetchTail()
			w.homes = append(w.homes, st.home)
		}
	}
	for _, h := range w.homes {
		prefetch.Value(h.timers)
		prefetch.Slice(h.members)
		prefetch.Next(h.waiters)
		prefetch.Slice(h.tours)
	}
	clear(w.homes)
	w.shards, w.homes = w.shards[:0], w.homes[:0]
	s.disk.WarmExpected()
}
