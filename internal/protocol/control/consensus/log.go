package consensus

import (
	"bytes"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"rove.example/rove/internal/base/codec"
)

// Mark names a log entry.
type Mark struct{ Term, Index uint64 }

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
func open(e *pb.Entry) ([]byte, *pb.ConfChange) {
	if e.GetType() == pb.EntryNormal {
		return e.GetData(), nil
	}
	change := &pb.ConfChange{}
	if proto.Unmarshal(e.GetData(), change) != nil {
		return nil, nil
	}
	return change.GetContext(), change
}

// Append encodes the log.
func (l Log) Append(b []byte) []byte {
	for _, v := range [...]uint64{l.Term, l.Vote, l.Commit, l.Base.Term, l.Base.Index} {
		b = codec.Uint(b, v)
	}
	return codec.AppendList(b, l.Entries, func(b []byte, e *pb.Entry) []byte {
		return codec.Bytes(codec.Uint(codec.Uint(b, e.GetTerm()), uint8(e.GetType())), e.GetData())
	})
}

// ReadLog undoes Append. The result does not alias the input.
func ReadLog(r *codec.Reader) Log {
	l := Log{Term: r.Uint(), Vote: r.Uint(), Commit: r.Uint(), Base: Mark{Term: r.Uint(), Index: r.Uint()}}
	index := l.Base.Index
	l.Entries = codec.ReadList(r, func(r *codec.Reader) *pb.Entry {
		index++
		return &pb.Entry{
			Index: new(index), Term: new(r.Uint()),
			Type: pb.EntryType(r.Below(int(pb.EntryConfChange) + 1)).Enum(), Data: bytes.Clone(r.Bytes()),
		}
	})
	if l.Commit > index {
		r.Fail()
	}
	return l
}
