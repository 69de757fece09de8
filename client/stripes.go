package client

import (
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// A client has a key table for every stripeKeys keys that it remembers, up to maxStripes.
const stripeKeys, maxStripes = 2048, 16

// keyStripes spreads keys over tables with a lock each, so that a stalled holder of one delays few calls.
// Each table counts its own generations, which is enough since a key never changes tables.
// A stripe's lock may be taken under the client's, and never the other way round.
type keyStripes []stripe

type stripe struct {
	mu spinMutex
	keyTable
}

func newKeyStripes(process string, keys int) keyStripes {
	stripes := make(keyStripes, min(max(keys/stripeKeys, 1), maxStripes))
	for i := range stripes {
		stripes[i].init(process, (keys+i)/len(stripes))
	}
	return stripes
}

func (s keyStripes) of(key keyHash) *stripe { return &s[int(uint16(key>>32))*len(s)>>16] }

func (s keyStripes) next(entity string, key keyHash, past []ID, now time.Duration) place {
	t := s.of(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.next(entity, key, past, now)
}

func (s keyStripes) setRetain(g *clientproto.Greeting) {
	for i := range s {
		s[i].mu.Lock()
		s[i].greeting = *g
		s[i].mu.Unlock()
	}
}

// release ignores nil.
func (s keyStripes) release(k *keyState) {
	if k != nil {
		t := s.of(k.key)
		t.mu.Lock()
		defer t.mu.Unlock()
		t.release(k)
	}
}

func (s keyStripes) evicted() (sum uint64) {
	for i := range s {
		s[i].mu.Lock()
		sum += s[i].evicted
		s[i].mu.Unlock()
	}
	return sum
}
