package replica

import (
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// A cursor is a table's letter and a key in it. The empty cursor is the beginning.
const (
	monitorsLetter   = "m"
	batchesLetter    = "v"
	tombstonesLetter = "x"
)

// AmongPieces reports whether a copy that has come to cursor goes on with a piece.
func AmongPieces(cursor string) bool { return strings.HasPrefix(cursor, monitorsLetter+firstPiece) }

// ReadCopy returns about limit bytes of the tables, for a member that has come to cursor.
func (r *Replica) ReadCopy(cursor string, has, wants cluster.Level, limit int) peerproto.Copy {
	m := peerproto.Copy{At: r.Applied, From: cursor, LastVerdict: r.LastVerdict, Purged: r.Purged}
	skipped := 0 // the bytes that were read and are not sent
	scan := func(letter string, space disk.Space) {
		if m.Next != "" || cursor != "" && cursor[:1] > letter {
			return
		}
		from := ""
		if cursor > letter {
			from = cursor[1:]
		}
		r.disk.Scan(space, from, func(key string, value []byte) bool {
			if len(m.Items) >= limit || skipped >= maxScanBytes {
				m.Next = letter + key
				return false
			}
			if space == r.monitors && wants < cluster.States {
				_, state := splitValue(value)
				value, skipped = value[len(state):], skipped+len(state)
			}
			m.Items = append(append(codec.Uint(m.Items, 1+len(key)), letter...), key...)
			m.Items = codec.Bytes(m.Items, value)
			return true
		})
	}
	scan(monitorsLetter, r.monitors)
	if has < cluster.Keys {
		scan(batchesLetter, r.batches)
		scan(tombstonesLetter, r.tombstones())
	}
	return m
}

// TakeCopy stores one stretch of the home's tables. It takes a stretch only at
// the log index where it was read, so a copy never undoes a newer entry.
func (r *Replica) TakeCopy(epoch uint64, m *peerproto.Copy) error {
	if epoch != r.LogEpoch || r.Has >= r.Wants || m.From != r.Cursor || m.At < r.Applied || m.At > r.End() {
		return ErrOutOfOrder
	}
	for in := codec.NewReader(m.Items); in.Len() > 0; {
		if cursor, value := in.Bytes(), in.Bytes(); len(cursor) < 2 || len(value) == 0 {
			return codec.ErrMalformed
		}
	}
	r.Commit(m.At)
	for in := codec.NewReader(m.Items); in.Len() > 0; {
		cursor, value := in.View(), in.Bytes()
		if cursor[:1] == batchesLetter {
			r.disk.Put(r.batches, cursor[1:], value)
			continue
		}
		if cursor[:1] == tombstonesLetter {
			r.disk.Retire(r.tombstones(), cursor[1:], 0, value)
			continue
		}
		r.disk.Put(r.monitors, cursor[1:], value)
		if rec := readRecord(value); rec.Standing() != Finished {
			r.enter(cursor[1:], rec.Standing())
		}
	}
	r.forgetValues()
	r.LastVerdict, r.Purged, r.Cursor, r.unsaved = m.LastVerdict, m.Purged, own(m.Next), true
	if m.Next == "" {
		r.Has = r.Wants
	}
	return nil
}
