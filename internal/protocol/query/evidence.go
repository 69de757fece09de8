package query

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/peerproto"
)

// The disks of a restore look like those of a power cut, but a cursor from after the backup tells the two apart.
// It is believed only if this cluster has signed it, so no reader can get keys marked with a cursor of its own making.

func mac(key, text []byte) []byte {
	sum := hmac.New(sha256.New, key)
	sum.Write(text)
	return sum.Sum(nil)
}

// signature ends a cursor, in the form of two more exceptions for the shard that it has named last, whose place is in this history.
// The first has the code in place of a history, and the second undoes it. So a release that signs nothing reads the same places.
func signature(key, body []byte, history uint64) []byte {
	code := binary.LittleEndian.Uint64(mac(key, codec.Fixed64(slices.Clip(body), history)))
	return codec.Uint(append(codec.Uint([]byte{0}, code), 0), history)
}

// signingKeys has one key for each cluster key, and others for each identity. A backup that is being tried out differs from its original only in those.
func (c *Calls) signingKeys() (keys [][]byte) {
	var clusterKeys []string
	if c.ClusterKeys != nil {
		clusterKeys = c.ClusterKeys()
	}
	if len(clusterKeys) == 0 {
		clusterKeys = []string{""}
	}
	for _, key := range clusterKeys {
		text := []byte(key)
		if view := c.env.View; view.Predecessor != 0 {
			text = codec.Fixed64(text, view.Cluster)
		}
		keys = append(keys, mac([]byte(c.env.View.CursorSecret), text))
	}
	return keys
}

// vouchFor is for a cursor whose places this cluster has given out.
func (c *Calls) vouchFor(cursor *Cursor) { cursor.key = c.signingKeys()[0] }

// isWithin reports whether every shard has answered, and has verdicts as far as the cursor claims.
func (c *Cursor) isWithin(barriers []peerproto.BarrierReply) bool {
	return !slices.ContainsFunc(barriers, func(f peerproto.BarrierReply) bool { return f.ID == 0 || c.Places[f.Shard].After > f.LastVerdict })
}

// heedLoss is for a cursor that has come further than the cluster did from the history with this number. Unless a declared restore accounts
// for that, every shard that has left the history with no reset gets one: a cursor shows only lost verdicts, and others may have lost events.
func (c *Calls) heedLoss(cursor *Cursor, history uint64) {
	if cursor.key != nil && !c.env.View.RestoredSince(history) {
		c.WentBack(history)
	}
}
