package clientproto

import (
	"bytes"
	"fmt"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/dropfilter"
)

// AppendFilter appends a Filter frame. An empty entity stands for any.
func AppendFilter(b []byte, entity string, f dropfilter.Filter) []byte {
	start := len(b)
	b = append(codec.Bytes(Begin(b, Filter), entity), f...)
	End(b[start:])
	return b
}

// ReadFilter decodes the payload of a Filter or FirstFilter frame. The results do not alias it.
func ReadFilter(kind Kind, payload []byte) (entity string, f dropfilter.Filter, err error) {
	r := codec.NewReader(payload)
	if kind == Filter {
		entity = r.Text()
	}
	f = bytes.Clone(r.Rest())
	if r.Err() != nil || !f.Valid() || (kind == FirstFilter) != (len(f) == dropfilter.FirstSize) {
		return "", nil, fmt.Errorf("a drop filter of %d bytes: %w", len(f), codec.ErrMalformed)
	}
	return entity, f, nil
}
