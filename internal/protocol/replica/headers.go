package replica

import "rove.example/rove/internal/base/codec"

// Headers is a compact queue of monitors without their states. The zero value is empty.
type Headers struct{ encoded []byte }

// Empty reports whether none is left.
func (q *Headers) Empty() bool { return len(q.encoded) == 0 }

// Push adds a copy of a monitor's key and header.
func (q *Headers) Push(key string, h *Header) {
	var header, value [MaxHeaderBytes + 1]byte
	q.encoded = codec.Bytes(codec.Bytes(q.encoded, key), appendValue(value[:0], nil, h.Append(header[:0])))
}

// Pop removes the oldest. Its key holds on to the queue's memory.
func (q *Headers) Pop() (key string, rec Record) {
	in := codec.NewReader(q.encoded)
	key, rec = in.View(), readRecord(in.Bytes())
	q.encoded = in.Rest()
	if len(q.encoded) == 0 {
		q.encoded = nil
	}
	return key, rec
}
