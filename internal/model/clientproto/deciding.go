package clientproto

import (
	"net/http"

	"rove.example/rove/internal/base/codec"
)

const (
	// decidingHeader asks for Deciding frames. A client that does not send it gets none.
	decidingHeader = "Rove-Deciding"
	// beatHeader does the same for Beat frames.
	beatHeader = "Rove-Gap"
	// EveryType stands for all event types in a Deciding frame.
	EveryType = "*"
	// maxDecidingBytes is the size past which a list of types becomes EveryType.
	maxDecidingBytes = 16 << 10
)

// WantsDeciding reports whether a request for a stream asks for Deciding frames.
func WantsDeciding(r *http.Request) bool { return r.Header.Get(decidingHeader) != "" }

// WantsBeat reports whether it asks for Beat frames.
func WantsBeat(r *http.Request) bool { return r.Header.Get(beatHeader) != "" }

// AppendDeciding appends a Deciding frame.
func AppendDeciding(b []byte, types []string) []byte {
	var payload []byte
	for _, name := range types {
		payload = codec.Bytes(payload, name)
	}
	if len(payload) > maxDecidingBytes {
		payload = codec.Bytes(nil, EveryType)
	}
	return AppendFrame(b, Deciding, payload)
}

// TypeSet is the decoded payload of a Deciding frame.
type TypeSet struct {
	every bool
	names map[string]bool
}

// ReadDeciding decodes the payload of a Deciding frame.
func ReadDeciding(payload []byte) (*TypeSet, error) {
	r, names := codec.NewReader(payload), map[string]bool{}
	for r.Len() > 0 && r.Err() == nil {
		names[r.Text()] = true
	}
	return &TypeSet{every: names[EveryType], names: names}, r.Err()
}

// Has reports whether the set has a type. A nil set has none.
func (s *TypeSet) Has(eventType string) bool { return s != nil && (s.every || s.names[eventType]) }
