package clientproto

import (
	"bytes"
	"fmt"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
)

// AppendFilter appends a SplitFilter frame, or a Filter frame. An empty entity stands for any.
func AppendFilter(b []byte, kind Kind, entity string, filter []byte) []byte {
	start := len(b)
	b = append(codec.Bytes(Begin(b, kind), entity), filter...)
	End(b[start:])
	return b
}

// ReadFilter decodes the payload of a SplitFilter or Filter frame. The result does not alias it.
func ReadFilter(kind Kind, payload []byte) (dropfilter.Report, error) {
	r := codec.NewReader(payload)
	entity, f := r.Text(), bytes.Clone(r.Rest())
	switch {
	case r.Err() != nil || len(entity) > event.MaxBytes:
	case kind == SplitFilter && dropfilter.Filter(f).Valid():
		return dropfilter.SplitReport(entity, f), nil
	case kind == Filter && bytes.Equal(f, dropfilter.Everything):
		return dropfilter.WholeReport(entity, f), nil
	}
	return dropfilter.Report{}, fmt.Errorf("a drop filter of %d bytes: %w", len(f), codec.ErrMalformed)
}
