package peerproto

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
)

// Stray is a monitor in tables that a reset has given up, with some of its verdicts.
type Stray struct {
	Key            string
	Version, Rules uint64
	RulesDigest    uint32
	Flags          Flags
	Touched        time.Duration
	Deadline       time.Duration
	Batches        [][]byte    // as they were stored, the oldest first
	State          []byte      // if the leader may go on from it
	Eras           uint64      // of its header, if it has that state
	Parts          []StrayPart // all the pieces and rows beside that state
}

// StrayPart is a piece or a row as it was stored. Its key lacks the prefix of its monitor.
type StrayPart struct {
	Key          string
	Header, Data []byte
}

// Strays offers them to a shard's leader. It answers with a KindAdopted and the ID, once it has committed what it lacked.
type Strays struct {
	ID       uint64
	Monitors []Stray
}

// Append encodes the message.
func (m *Strays) Append(b []byte, to Route) []byte {
	b = codec.AppendList(codec.Fixed64(to.Append(b, KindStrays), m.ID), m.Monitors, func(b []byte, s Stray) []byte {
		b = codec.Fixed64(codec.Bytes(b, s.Key), s.Version)
		b = AppendTime(append(codec.Uint(codec.Uint(b, s.Rules), s.RulesDigest), byte(s.Flags)), s.Touched)
		return codec.AppendList(AppendTime(b, s.Deadline), s.Batches, codec.Bytes)
	})
	if slices.ContainsFunc(m.Monitors, func(s Stray) bool { return len(s.State) > 0 }) { // format 4 has none
		for _, s := range m.Monitors {
			b = codec.AppendList(codec.Uint(codec.Bytes(b, s.State), s.Eras), s.Parts, func(b []byte, p StrayPart) []byte {
				return codec.Bytes(codec.Bytes(codec.Bytes(b, p.Key), p.Header), p.Data)
			})
		}
	}
	return b
}

// Read decodes the fields.
func (m *Strays) Read(r *codec.Reader) {
	m.ID = r.Fixed64()
	m.Monitors = codec.ReadList(r, func(r *codec.Reader) Stray {
		return Stray{r.View(), r.Fixed64(), r.Uint(), uint32(r.Uint()), Flags(r.Byte()), ReadTime(r), ReadTime(r), codec.ReadList(r, (*codec.Reader).Bytes), nil, 0, nil}
	})
	if r.Len() > 0 {
		for i := range m.Monitors {
			m.Monitors[i].State, m.Monitors[i].Eras = r.Bytes(), r.Uint()
			m.Monitors[i].Parts = codec.ReadList(r, func(r *codec.Reader) StrayPart { return StrayPart{r.View(), r.Bytes(), r.Bytes()} })
		}
	}
}
