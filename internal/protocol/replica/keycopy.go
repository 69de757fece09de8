package replica

import (
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
)

// A huge key is copied by itself, straight into the tables in use, since hops wait for it.

// A cursor is a table's letter and a key in it. Only the records of earlier releases, which copied all rows so, have the last two.
const (
	monitorsLetter   = "m"
	batchesLetter    = "v"
	tombstonesLetter = "x"
)

func appendItem(b []byte, letter, key string, value []byte) []byte {
	return codec.Bytes(append(append(codec.Uint(b, 1+len(key)), letter...), key...), value)
}

// ReadKeyChunk returns about limit bytes of one monitor: its pieces from cursor on, and then its record.
func (r *Replica) ReadKeyChunk(name, cursor string, limit int) peerproto.KeyChunk {
	m := peerproto.KeyChunk{At: r.Applied(), Key: name}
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

// TakeKeyChunk stores and logs one. The log must be applied through exactly m.At.
func (r *Replica) TakeKeyChunk(m *peerproto.KeyChunk) bool {
	if r.Has >= r.Wants {
		return false
	}
	for in := codec.NewReader(m.Items); in.Len() > 0; {
		if cursor, value := in.Bytes(), in.Bytes(); len(cursor) < 2 || len(value) == 0 {
			return false
		}
	}
	r.disk.AppendWAL(append(r.beginRecord(recordItems), m.Items...))
	r.store(m.Items)
	return true
}

func (r *Replica) store(items []byte) {
	r.wake()
	for in := codec.NewReader(items); in.Len() > 0; {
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
}

// redoOldChunk repeats a record of an earlier release. A copy that those leave unfinished begins again.
func (r *Replica) redoOldChunk(in *codec.Reader) {
	key, next := in.View(), in.View()
	last := key == "" && next == ""
	r.LastVerdict, r.Purged, r.filters, r.unsaved = in.Uint(), in.Uint(), filters{}, true
	r.store(in.Bytes())
	if last { // and no sooner, since the index takes whole tables to have every monitor already
		r.Has = r.Wants
	}
}

// storeCopied keeps a finished monitor from pushing the live ones out of the disk's cache.
func (r *Replica) storeCopied(key string, value []byte) {
	rec := readRecord(value)
	r.reindex(key, &Listing{standing: unchanged}, &rec.Header)
	if rec.Finished() {
		r.disk.Retire(r.monitors, key, 0, value)
		return
	}
	r.disk.Put(r.monitors, key, value)
}
