package peerproto

import (
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/verdict"
)

// stampMark begins a stamp. No verdict begins with it, since it is no outcome.
const stampMark = 0xff

// Stamp is what a home stores before the verdicts of one commit. Those of format 1 have none.
type Stamp struct {
	Rules uint64        // the latest version that the monitor had taken
	At    time.Duration // cluster time, by which verdicts are listed
	Wall  int64         // Unix milliseconds, for display
}

// Append encodes the stamp.
func (s Stamp) Append(b []byte) []byte {
	return codec.Uint(AppendTime(codec.Uint(append(b, stampMark), s.Rules), s.At), uint64(max(s.Wall, 0)))
}

// StampOf returns the stamp that encoded verdicts begin with, if any.
func StampOf(encoded []byte) (s Stamp, ok bool) {
	r := codec.NewReader(encoded)
	ok = s.read(&r)
	return s, ok
}

func (s *Stamp) read(r *codec.Reader) bool {
	if r.Len() == 0 || r.Rest()[0] != stampMark {
		return false
	}
	r.Byte()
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
