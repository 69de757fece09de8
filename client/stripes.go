package client

import (
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// A client has a key table for every stripeKeys keys that it remembers, up to maxStripes.
const stripeKeys, maxStripes = 2048, 16

// keyStripes spreads keys over tables, each with a ring and a filter of its own.
// Each table counts its own generations, which is enough since a key never changes tables.
// A table's locks may be taken under the client's, and never the other way round.
type keyStripes []keyTable

// newKeyStripes remembers so many keys.
func newKeyStripes(process string, keys int) keyStripes {
	stripes := make(keyStripes, min(max(keys/stripeKeys, 1), maxStripes))
	buckets := min(keys/len(stripes), maxBuckets)
	for i := range stripes {
		stripes[i].init(process, (keys+i)/len(stripes), buckets)
	}
	return stripes
}

func (s keyStripes) of(key keyHash) *keyTable { return &s[int(uint16(key>>32))*len(s)>>16] }

func (s keyStripes) next(entity string, key keyHash, past []ID, now time.Duration) place {
	return s.of(key).next(entity, key, past, now)
}

func (s keyStripes) setRetain(g *clientproto.Greeting) {
	own := new(*g)
	for i := range s {
		s[i].greeting.Store(own)
	}
}

// release ignores nil.
func (s keyStripes) release(k *keyState) {
	if k != nil {
		s.of(k.key).release(k)
	}
}

func (s keyStripes) evicted() (sum uint64) {
	for i := range s {
		sum += s[i].evicted.Load()
	}
	return sum
}
