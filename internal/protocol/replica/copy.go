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
func AmongPieces(cursor string) bool { return strings.HasPrefix(cursor, monitorsLetter+FirstPiece) }

// ReadChunk returns about limit bytes of the tables, for a member that has come to cursor. It leaves out the monitors that were copied ahead.
// What it reads and leaves out counts half, so a chunk takes about as long to read for any member.
func (r *Replica) ReadChunk(cursor string, has, wants cluster.Level, ahead map[string]bool, limit int) peerproto.Chunk {
	m := peerproto.Chunk{At: r.Applied(), From: cursor, LastVerdict: r.LastVerdict, Purged: r.Purged}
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
			if len(m.Items)+skipped/2 >= limit {
				m.Next = letter + key
				return false
			}
			if space == r.monitors && ahead[key] {
				skipped += len(value)
				return true
			}
			if space == r.monitors && wants < cluster.States {
				_, state := splitValue(value)
				value, skipped = value[len(state):], skipped+len(state)
			}
			m.Items = appendItem(m.Items, letter, key, value)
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

func appendItem(b []byte, letter, key string, value []byte) []byte {
	return codec.Bytes(append(append(codec.Uint(b, 1+len(key)), letter...), key...), value)
}

// ReadKeyChunk is ReadChunk for one monitor: its pieces from cursor on, and then its record.
func (r *Replica) ReadKeyChunk(name, cursor string, limit int) peerproto.Chunk {
	m := peerproto.Chunk{At: r.Applied(), Key: name, From: cursor, LastVerdict: r.LastVerdict, Purged: r.Purged}
	keys := PiecesOf(name)
	first := own(keys.Key(0))
	r.disk.Scan(r.monitors, max(first, strings.TrimPrefix(cursor, monitorsLetter)), func(key string, value []byte) bool {
		switch {
		case !strings.HasPrefix(key, first[:len(first)-4]):
			return false
		case len(m.Items) >= limit:
			m.Next = monitorsLetter + key
			return false
		}
		m.Items = appendItem(m.Items, monitorsLetter, key, value)
		return true
	})
	if value := r.disk.Get(r.monitors, name); m.Next == "" && value != nil {
		m.Items = appendItem(m.Items, monitorsLetter, name, value)
	}
	return m
}

// TakeChunk stores and logs part of the leader's tables, if it is the next. The log must be applied through exactly m.At.
func (r *Replica) TakeChunk(m *peerproto.Chunk) bool {
	if r.Has >= r.Wants || m.Key == "" && m.From != r.Cursor {
		return false
	}
	for in := codec.NewReader(m.Items); in.Len() > 0; {
		if cursor, value := in.Bytes(), in.Bytes(); len(cursor) < 2 || len(value) == 0 {
			return false
		}
	}
	r.logChunk(m)
	r.store(m)
	return true
}

func (r *Replica) store(m *peerproto.Chunk) {
	for in := codec.NewReader(m.Items); in.Len() > 0; {
		cursor, value := in.View(), in.Bytes()
		switch cursor[:1] {
		case batchesLetter:
			r.disk.Retire(r.batches, cursor[1:], 0, value)
		case tombstonesLetter:
			r.disk.Retire(r.tombstones(), cursor[1:], 0, value)
		default:
			r.storeCopied(cursor[1:], value)
		}
	}
	r.Truncated()
	r.filters = filters{}
	r.LastVerdict, r.Purged, r.unsaved = m.LastVerdict, m.Purged, true
	if m.Key != "" {
		return
	}
	r.Cursor = own(m.Next)
	if m.Next == "" {
		r.Has = r.Wants
	}
}

// storeCopied keeps a finished monitor from pushing the live ones out of the disk's cache.
func (r *Replica) storeCopied(key string, value []byte) {
	rec := readRecord(value)
	if rec.Standing() == Finished {
		r.disk.Retire(r.monitors, key, 0, value)
		return
	}
	r.disk.Put(r.monitors, key, value)
	r.enter(key, rec.Standing())
}
