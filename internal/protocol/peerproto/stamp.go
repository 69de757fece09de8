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
	releasedStamp = 0xff // has no History, Reign or Origins
	plainStamp    = 0xfe
	adoptedStamp  = 0xfd // has Origins
)

// Stamp is what a home stores before the verdicts of one commit. Those of format 1 have none.
type Stamp struct {
	Rules uint64        // the latest version that the monitor had taken
	At    time.Duration // cluster time
	Wall  int64         // Unix milliseconds, by which verdicts are searched
	// History and Reign are those in which the batch was logged.
	History HistoryTag
	Reign   replication.Ballot
	// Origins is where it stood in logs that were lost, if it has been handed over.
	Origins Spots
}

// Append encodes the stamp.
func (s Stamp) Append(b []byte) []byte {
	if s.Origins == "" {
		b = append(b, plainStamp)
	} else {
		b = codec.Bytes(append(b, adoptedStamp), string(s.Origins))
	}
	b = s.Reign.Append(codec.Uint(b, uint32(s.History)))
	return codec.Uint(AppendTime(codec.Uint(b, s.Rules), s.At), uint64(max(s.Wall, 0)))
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
	if r.Len() == 0 || r.Rest()[0] < adoptedStamp {
		return false
	}
	mark := r.Byte()
	if mark == adoptedStamp {
		s.Origins = Spots(r.View())
	}
	if mark != releasedStamp {
		s.History, s.Reign = HistoryTag(r.Uint()), replication.ReadBallot(r)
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
