package shard

import (
	"errors"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/env"
	"rove.example/rove/internal/protocol/peerproto"
	"rove.example/rove/internal/protocol/replica"
)

// unsyncedAck is an answer that may be given once the journal is synced through `at`.
type unsyncedAck struct {
	at    disk.Position
	to    cluster.NodeID
	route peerproto.Route
	kind  peerproto.Kind
	ack   peerproto.Ack

	bundled int // for KindBundleAck: the count; route and ack.Index name the bundle
}

// obey handles a message from the first member of the current epoch.
func (s *Set) obey(st *seat, home cluster.NodeID, kind peerproto.Kind, r *codec.Reader, message []byte) {
	out := &s.env.Out
	switch kind {
	case peerproto.KindAppend, peerproto.KindCopy:
		switch err := st.replica.Redo(kind, st.Epoch, r); {
		case err == nil:
			s.store(st, home, kind, message)
		case errors.Is(err, replica.ErrAhead):
			s.env.Log.Error("refusing a home that lacks committed data", "shard", st.Shard, "epoch", st.Epoch, "home", home)
		case kind == peerproto.KindCopy && st.replica.LogEpoch == st.Epoch:
			s.store(st, home, kind, s.commitRecord(st)) // say where the copy stands
		}
	case peerproto.KindProbe:
		position := st.replica.Position()
		out.Send(home, position.Append(out.Scratch(), st.Route))
	case peerproto.KindFetch:
		var m peerproto.States
		m.Read(r)
		// An answer does not wait for other bulk, since states are given up if their donor stays silent.
		if cargo := (env.Cargo{Kind: peerproto.KindStates, ID: m.Serial}); r.Err() == nil && !s.env.OnItsWay(home, cargo) {
			m.Items = st.replica.Find(m.Items, maxFetchBytes)
			s.env.Ship(home, cargo, m.Bytes(), func(b []byte) []byte { return m.Append(b, st.Route, peerproto.KindStates) })
		}
	}
}

// commitRecord is a journal record that says only how far the log is committed.
func (s *Set) commitRecord(st *seat) []byte {
	m := peerproto.Append{Prev: st.replica.Applied, Commit: st.replica.Applied}
	return m.Append(s.env.Out.Scratch(), st.Route)
}

// store journals a message that the replica has taken, and answers it after the sync.
func (s *Set) store(st *seat, home cluster.NodeID, kind peerproto.Kind, message []byte) {
	answer := unsyncedAck{
		at: s.disk.Journal(message), to: home, route: st.Route, kind: peerproto.KindAck,
		ack: peerproto.Ack{Index: st.replica.End(), Has: st.replica.Has, Cursor: st.replica.Cursor},
	}
	if kind == peerproto.KindCopy {
		answer.kind = peerproto.KindCopied
	}
	s.unsynced = append(s.unsynced, answer)
}

// Synced gives the answers that waited for the journal to reach a position.
func (s *Set) Synced(through disk.Position) {
	n := 0
	for ; n < len(s.unsynced) && s.unsynced[n].at <= through; n++ {
		if n%warmAnswers == 0 {
			s.warmAnswers(s.unsynced[n:min(n+warmAnswers, len(s.unsynced))], through)
		}
		a := &s.unsynced[n]
		if a.kind == peerproto.KindBundleAck {
			ack := peerproto.BundleAck{First: peerproto.Place{Route: a.route, Index: a.ack.Index}, Count: a.bundled}
			s.env.Out.Send(a.to, ack.Append(s.env.Out.Scratch()))
		} else if a.to != s.env.Self() {
			s.env.Out.Send(a.to, a.ack.Append(s.env.Out.Scratch(), a.route, a.kind))
		} else if st := s.seats[a.route.Shard]; st != nil && st.home != nil && st.Epoch == a.route.Epoch {
			st.home.acked(a.to, a.kind, &a.ack)
		}
	}
	s.unsynced = slices.Delete(s.unsynced, 0, n)
	s.CommitAgreed()
}
