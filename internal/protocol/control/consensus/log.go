package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/internal/base/codec"
)

// Mark names a log entry.
type Mark struct {
	Term  uint64 `proto:"1"`
	Index uint64 `proto:"2"`
}

// After reports whether a log that ends at m is more up to date than one that ends at o.
func (m Mark) After(o Mark) bool { return m.Term > o.Term || m.Term == o.Term && m.Index > o.Index }

// Log is what a voter stores beside the state: the entries that follow it.
type Log struct {
	Term, Vote, Commit uint64
	Base               Mark // the last entry that the state includes
	Entries            []*pb.Entry
}

// Last is the mark of the log's end.
func (l Log) Last() Mark {
	if len(l.Entries) == 0 {
		return l.Base
	}
	return markOf(l.Entries[len(l.Entries)-1])
}

func markOf(e *pb.Entry) Mark { return Mark{Term: e.GetTerm(), Index: e.GetIndex()} }

// Rebase returns the part of the log that follows a committed entry. Entries
// that do not descend from it can never commit, and are left out.
func (l Log) Rebase(base Mark) Log {
	if base == l.Base {
		return l
	}
	next := Log{Term: l.Term, Vote: l.Vote, Commit: base.Index, Base: base}
	if base.Term > l.Term {
		next.Term, next.Vote = base.Term, 0
	}
	for i, e := range l.Entries {
		if markOf(e) == base {
			next.Entries, next.Commit = l.Entries[i+1:], max(l.Commit, base.Index)
		}
	}
	return next
}

// Payloads returns what the entries carry, committed or not.
func (l Log) Payloads() (payloads [][]byte) {
	for _, e := range l.Entries {
		if data, _ := open(e); len(data) > 0 {
			payloads = append(payloads, data)
		}
	}
	return payloads
}

// open returns an entry's payload, and its change of voters if it has one.
func open(e *pb.Entry) ([]byte, pb.ConfChangeI) {
	var change interface {
		proto.Message
		pb.ConfChangeI
		GetContext() []byte
	}
	switch e.GetType() {
	case pb.EntryNormal:
		return e.GetData(), nil
	case pb.EntryConfChangeV2:
		change = &pb.ConfChangeV2{}
	default:
		change = &pb.ConfChange{}
	}
	if proto.Unmarshal(e.GetData(), change) != nil {
		return nil, nil
	}
	return change.GetContext(), change
}

// StoredLog is a Log as it is saved and sent.
type StoredLog struct {
	Term    uint64        `proto:"1"`
	Vote    uint64        `proto:"2"`
	Commit  uint64        `proto:"3"`
	Base    Mark          `proto:"4"`
	Entries []StoredEntry `proto:"5"`
}

// StoredEntry is an entry whose index follows from its place.
type StoredEntry struct {
	Term          uint64 `proto:"1"`
	ChangesVoters bool   `proto:"2"` // Data is Raft's ConfChange, which holds the payload
	Data          []byte `proto:"3"`
	Joint         bool   `proto:"4"` // Data is a ConfChangeV2
}

// Stored returns the log's other form.
func (l Log) Stored() StoredLog {
	s := StoredLog{Term: l.Term, Vote: l.Vote, Commit: l.Commit, Base: l.Base}
	for _, e := range l.Entries {
		s.Entries = append(s.Entries, StoredEntry{e.GetTerm(), e.GetType() == pb.EntryConfChange, e.GetData(), e.GetType() == pb.EntryConfChangeV2})
	}
	return s
}

// Log undoes Stored.
func (s StoredLog) Log() (Log, error) {
	l := Log{Term: s.Term, Vote: s.Vote, Commit: s.Commit, Base: s.Base}
	for _, e := range s.Entries {
		kind := pb.EntryNormal
		if e.ChangesVoters {
			kind = pb.EntryConfChange
		} else if e.Joint {
			kind = pb.EntryConfChangeV2
		}
		l.Entries = append(l.Entries, &pb.Entry{Index: new(l.Last().Index + 1), Term: &e.Term, Type: &kind, Data: e.Data})
	}
	if l.Commit > l.Last().Index {
		return Log{}, codec.ErrMalformed
	}
	return l, nil
}
