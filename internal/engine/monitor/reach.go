package monitor

import (
	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/codec"
)

// Reach says how far each source had come in a monitor. It has hashes for names, which may be long.
type Reach []byte

// Reach leaves out a source whose name is not at hand. The result is the caller's to keep.
func (m *Monitor) Reach() (r Reach) {
	for _, s := range m.history.sources {
		if s.top > 0 && s.name != "" {
			r = codec.Uint(codec.Fixed64(r, xxhash.Sum64String(s.name)), s.top)
		}
	}
	return r
}

// Beyond counts the sources that had come further than the given highest seqs.
func (r Reach) Beyond(highest map[string]uint64) (sources uint64) {
	byHash := make(map[uint64]uint64, len(highest))
	for name, seq := range highest {
		byHash[xxhash.Sum64String(name)] = seq
	}
	for in := codec.NewReader(r); in.Len() > 0 && in.Err() == nil; {
		if hash, top := in.Fixed64(), in.Uint(); top > byHash[hash] {
			sources++
		}
	}
	return sources
}
