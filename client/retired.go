package client

import "sync/atomic"

// A stripe's retiredKeys has up to three stages. With all its stripes a client
// takes 2 MiB for them up to 800,000 keys, 8 MiB up to 3.3 million, and then 26 MiB.
const (
	retiredStages = 3
	// firstStageWords is the size of the first. Each further one is three times as large.
	firstStageWords = 1 << 14
	// bitsForAKey makes a full stage claim one new key in 500.
	bitsForAKey = 20
)

// retiredKeys is a Bloom filter of the keys that have had an earlier source. It may claim too many, never too few.
//
// A monitor that may have lost events can't judge one that resumes an earlier source, so a new key should not say that it does.
type retiredKeys struct {
	stages [retiredStages]atomic.Pointer[retiredStage] // each is nil until it has a key
}

type retiredStage struct {
	words []atomic.Uint64
	keys  atomic.Int64
}

// placeOf returns the word of a key, and its six bits there.
func (s *retiredStage) placeOf(key keyHash) (word *atomic.Uint64, bits uint64) {
	for i, mixed := 0, uint64(key)*0x9e3779b97f4a7c15; i < 6; i, mixed = i+1, mixed<<6 {
		bits |= 1 << (mixed >> 58)
	}
	return &s.words[uint64(uint32(key))*uint64(len(s.words))>>32], bits
}

func (r *retiredKeys) add(key keyHash) {
	if r.mayHave(key) {
		return
	}
	for i, words := 0, firstStageWords; ; i, words = i+1, 3*words {
		if r.stages[i].Load() == nil {
			r.stages[i].CompareAndSwap(nil, &retiredStage{words: make([]atomic.Uint64, words)})
		}
		if s := r.stages[i].Load(); s.keys.Load()*bitsForAKey < int64(words)*64 || i == retiredStages-1 {
			word, bits := s.placeOf(key)
			word.Or(bits)
			s.keys.Add(1)
			return
		}
	}
}

func (r *retiredKeys) mayHave(key keyHash) bool {
	for i := range r.stages {
		s := r.stages[i].Load()
		if s == nil {
			break
		}
		if word, bits := s.placeOf(key); word.Load()&bits == bits {
			return true
		}
	}
	return false
}
