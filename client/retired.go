package client

import "sync/atomic"

// retiredWords is the size of a stripe's retiredKeys: 128 KiB, and 2 MiB for a client with all its stripes.
const retiredWords = 1 << 14

// retiredKeys is a Bloom filter of the keys that have had an earlier source. It may claim too many, never too few.
//
// A monitor that may have lost events can't judge one that resumes an earlier source, so a new key should not say that it does.
type retiredKeys struct {
	words atomic.Pointer[[retiredWords]atomic.Uint64] // nil until it has a key
}

// placeOf returns the word of a key, and its three bits there.
func placeOf(key keyHash) (word int, bits uint64) {
	return int(key % retiredWords), 1<<(key>>14&63) | 1<<(key>>20&63) | 1<<(key>>26&63)
}

func (r *retiredKeys) add(key keyHash) {
	if r.words.Load() == nil {
		r.words.CompareAndSwap(nil, new([retiredWords]atomic.Uint64))
	}
	word, bits := placeOf(key)
	r.words.Load()[word].Or(bits)
}

func (r *retiredKeys) mayHave(key keyHash) bool {
	word, bits := placeOf(key)
	words := r.words.Load()
	return words != nil && words[word].Load()&bits == bits
}
