package query

import (
	"encoding/base64"
	"hash/crc32"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

const cursorVersion = 1

// Cursor is a place in the verdicts: one log index for each shard.
type Cursor struct {
	Cluster uint64
	// Since is when the reading began from the start. Verdicts that had expired
	// by then are not owed to the reader.
	Since time.Duration
	After []uint64
}

// present is the cursor text that stands for the end of the verdicts so far.
const present = "now"

// Resolve turns what a reader gave for "after" into a cursor.
func (c *Calls) Resolve(after string, done func(Cursor, error)) {
	if after != present {
		done(ParseCursor(after, c.env.View, c.env.Now))
		return
	}
	c.fence(0, giveUpAfter, func(fences []peerproto.Fenced, complete bool) {
		if !complete {
			done(Cursor{}, request.ErrUnavailable)
			return
		}
		cursor := Cursor{Cluster: c.env.View.Cluster, Since: c.env.Now}
		for _, f := range fences {
			cursor.After = append(cursor.After, f.LastVerdict)
		}
		done(cursor, nil)
	})
}

// ParseCursor reads a cursor of this cluster. The empty text is the start.
func ParseCursor(text string, view *cluster.View, now time.Duration) (Cursor, error) {
	c := Cursor{Cluster: view.Cluster, Since: now, After: make([]uint64, len(view.Shards))}
	if text == "" {
		return c, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := codec.NewReader(b)
	if err != nil || r.Byte() != cursorVersion || r.Fixed32() != crc32.ChecksumIEEE(r.Rest()) || r.Fixed64() != view.Cluster {
		return Cursor{}, request.ErrBadCursor
	}
	c.Since = peerproto.ReadTime(&r)
	for i := range c.After {
		c.After[i] = r.Uint()
	}
	if r.Err() != nil || r.Len() > 0 {
		return Cursor{}, request.ErrBadCursor
	}
	return c, nil
}

// String is the cursor as readers see it.
func (c *Cursor) String() string {
	body := peerproto.AppendTime(codec.Fixed64(nil, c.Cluster), c.Since)
	for _, index := range c.After {
		body = codec.Uint(body, index)
	}
	head := codec.Fixed32([]byte{cursorVersion}, crc32.ChecksumIEEE(body))
	return base64.RawURLEncoding.EncodeToString(append(head, body...))
}
