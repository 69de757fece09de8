package clientproto

import "rove.example/rove/internal/base/codec"

// DropCount is the payload of a Drops frame.
type DropCount struct {
	// New is how many events were dropped since the last count that was acknowledged.
	New uint64
	// Total is how many the Process has ever dropped, by which a node knows a repeat. A client may leave both out.
	Total   uint64
	Process string
}

// AppendDrops appends a Drops frame.
func AppendDrops(b []byte, c DropCount) []byte {
	return AppendFrame(b, Drops, codec.Bytes(codec.Uint(codec.Uint(nil, c.New), c.Total), c.Process))
}

// ReadDrops reads the payload of a Drops frame. The Process aliases it.
func ReadDrops(payload []byte) (DropCount, error) {
	r := codec.NewReader(payload)
	c := DropCount{New: r.Uint()}
	if r.Len() > 0 {
		c.Total, c.Process = r.Uint(), r.View()
	}
	return c, r.Err()
}
