package peerproto

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/protocol/replication"
)

// One of these marks begins a stamp. No verdict begins with any, since they are no outcomes.
const (
	shortStamp = 0xff
	plainStamp = 0xfe // of formats 4 and 5, where a number and a ballot come first
	strayStamp = 0xfd // which has a list before those
)

// Stamp is what a home stores before the verdicts of one commit. Those of format 1 have none.
type Stamp struct {
	Rules uint64        // the latest version that the monitor had taken
	At    time.Duration // cluster time
	Wall  int64         // Unix milliseconds, by which verdicts are searched
}

// Append encodes the stamp.
func (s Stamp) Append(b []byte) []byte {
	return codec.Uint(AppendTime(codec.Uint(append(b, shortStamp), s.Rules), s.At), uint64(max(s.Wall, 0)))
}

// StampOf returns the stamp that encoded verdicts begin with, if any. It aliases them.
func StampOf(encoded []byte) (s Stamp, ok bool) {
	r := codec.NewReader(encoded)
	ok = s.read(&r)
	return s, ok
}

// CutStamp is StampOf, and returns what follows the stamp.
func CutStamp(encoded []byte) (s Stamp, verdicts []byte) {
	r := codec.NewReader(encoded)
	s.read(&r)
	return s, r.Rest()
}

func (s *Stamp) read(r *codec.Reader) bool {
	if r.Len() == 0 || r.Rest()[0] < strayStamp {
		return false
	}
	mark := r.Byte()
	if mark == strayStamp {
		r.Bytes()
	}
	if mark != shortStamp {
		r.Uint()
		replication.ReadBallot(r)
	}
	s.Rules, s.At, s.Wall = r.Uint(), ReadTime(r), int64(r.Uint())
	return true
}

// Verdicts yields the encoded verdicts of the monitor with this name. They alias both arguments.
func Verdicts(name string, encoded []byte) func(yield func(verdict.Verdict) bool) {
	return func(yield func(verdict.Verdict) bool) {
		entity, key := cluster.SplitKey(name)
		var stamp Stamp
		for r := codec.NewReader(encoded); r.Len() > 0; {
			stamp.read(&r)
			v := verdict.ReadBinary(&r, entity, key)
			v.RulesVersion, v.UnixMilli = stamp.Rules, stamp.Wall
			if r.Err() != nil || !yield(v) {
				return
			}
		}
	}
}
